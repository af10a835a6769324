package mtc

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"
)

// issueIn returns a standalone certificate of a draft, as the only entry of a log.
func issueIn(t testing.TB, d Draft, caID string, signatureSize int) (entry, der []byte) {
	t.Helper()
	_, five := issue(t, time.Unix(1e9, 0), 0b111110, "a.test")
	c, _ := ParseCertificate(five)
	subject, _ := AppendSubject(nil, c.PublicKey, c.Names)
	entry = d.NewTemplate(caID, c.NotBefore, c.NotAfter).AppendEntry(nil, subject, c.Validators)
	c, err := CertificateOf(entry, c.PublicKey, 0)
	if err == nil {
		c, err = c.WithPath(Subtree{0, 1, LeafHash(entry)}, nil)
	}
	if err == nil {
		der, err = c.WithSignatures([]SubtreeSignature{{[]byte{1}, make([]byte, signatureSize)}, {[]byte{2}, make([]byte, signatureSize)}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return entry, der
}

func TestDraft9(t *testing.T) {
	const name = "301431123010" + "06082b06010505071903" + "0d0481fd5901" // the example of the trust anchor IDs draft
	if got := hex.EncodeToString(Draft9.IssuerName("32473.1")); got != name {
		t.Errorf("the issuer is %s, want %s", got, name)
	}
	for _, caID := range []string{"32473.1", "0.0", "127.128.16383.16384.2147483647"} {
		entry, der := issueIn(t, Draft9, caID, 40_000) // more than draft 5 has room for
		c, err := ParseCertificate(der)
		if err != nil || c.Draft != Draft9 || c.CAID != caID || len(c.Signatures) != 2 || !bytes.Equal(c.AppendEntry(nil), entry) {
			t.Errorf("CA %s: parsed as %+v, %v", caID, c, err)
		}
	}
}

func TestACertificateIsOfOneDraft(t *testing.T) {
	for _, drafts := range [][2]Draft{{Draft5, Draft9}, {Draft9, Draft5}} {
		_, der := issueIn(t, drafts[0], "32473.1", 9)
		c, _ := ParseCertificate(der)
		c.Draft = drafts[1]
		mixed, _ := c.marshal()
		if _, err := ParseCertificate(mixed); err == nil || !strings.Contains(err.Error(), "its issuer of draft") {
			t.Errorf("an entry of draft %d with the proof of draft %d: %v", drafts[0], drafts[1], err)
		}
	}
}

func FuzzTextID(f *testing.F) {
	for _, id := range []string{"", "\x81\xfd\x59\x01", "\x80\x01\x01", "\x01\x81", "\x01\x88\x80\x80\x80\x00"} {
		f.Add([]byte(id))
	}
	f.Fuzz(func(t *testing.T, id []byte) {
		if text, ok := textID(id); ok && CheckID(text) == nil && !bytes.Equal(BinaryID(text), id) {
			t.Errorf("%x and %x are both %s", id, BinaryID(text), text)
		}
	})
}

func TestProperties(t *testing.T) {
	for want, got := range map[string][]byte{
		"001d" + "0000000481fd5901" + "00010011000f0e" + "81fd5981fd59" + "0101" + "0202" + "0080" + "0080":           StandaloneProperties("32473.1"),
		"0022" + "0000000881fd590101018100" + "0001001200100f" + "81fd5981fd59" + "0101" + "0202" + "0101" + "810080": CompactProperties("32473.1", 127),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestExpiringLandmarkList(t *testing.T) {
	notAfter := func(batch uint64) time.Time { return time.Unix(int64(1000+batch), 0) }
	for _, c := range []struct {
		newest, before uint64
		batches        []Subtree
		want           string
	}{
		{1, 0, []Subtree{{Start: 256, End: 257}, {Start: 512, End: 512}}, "2\n512 1001\n257 1000\n0 0\n"},
		{9, 5, []Subtree{{Start: 256, End: 257}, {Start: 512, End: 512}}, "10\n512 1009\n257 1008\n5 1007\n"},
		{9, 5, []Subtree{{Start: 5, End: 5}, {Start: 256, End: 300}}, "10\n300 1009\n5 0\n"},
	} {
		if got := string(ExpiringLandmarkList(c.newest, c.before, c.batches, notAfter)); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

package mtc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// issue returns an entry and its certificate, as the second of a batch of three.
func issue(t testing.TB, notBefore time.Time, validators uint64, names ...string) (entry, der []byte) {
	t.Helper()
	spki, err := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		t.Fatal(err)
	}
	subject, err := AppendSubject(nil, spki, names)
	if err != nil {
		t.Fatal(err)
	}
	entry = NewTemplate("32473.1", notBefore, notBefore.Add(time.Hour)).AppendEntry(nil, subject, validators)
	tree := NewTree([]Hash{{1}, LeafHash(entry), {3}})
	der, err = NewCertificate(entry, spki, 257, Subtree{256, 259, tree.Root()}, tree.Proof(1))
	if err != nil {
		t.Fatal(err)
	}
	return entry, der
}

func TestCertificateAgreesWithX509(t *testing.T) {
	var lists [][]string
	for n := 1; n <= maxNameSize; n++ { // through each change in the size of a DER length
		lists = append(lists, []string{strings.Repeat("a", n)})
	}
	lists = append(lists, slices.Repeat(lists[maxNameSize-1], MaxNames))
	for i, names := range lists {
		notBefore := time.Date(1970+i, 12, 31, 23, 30, 0, 0, time.UTC) // through both forms of time
		validators := uint64(1) << (1 + i%63)
		entry, der := issue(t, notBefore, validators, names...)

		std, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		c, err := ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(std.DNSNames, names) || !std.NotBefore.Equal(notBefore) || std.SerialNumber.Uint64() != Serial(257) ||
			std.KeyUsage != x509.KeyUsageDigitalSignature || len(std.UnhandledCriticalExtensions) > 0 {
			t.Fatalf("case %d: crypto/x509 reads %+v", i, std)
		}
		if !slices.Equal(c.Names, names) || !c.NotBefore.Equal(notBefore) || !c.NotAfter.Equal(std.NotAfter) ||
			c.Validators != validators || c.Index != 257 || !bytes.Equal(c.AppendEntry(nil), entry) {
			t.Fatalf("case %d: parsed as %+v", i, c)
		}
	}
}

// BoringSSL's test certificates are kept outside the repository.
func TestCertificatesMadeByOthers(t *testing.T) {
	const head = "+g71+77yhXVIT2NWwsHWnTz8TFyJ6yT9TLDGOW+Vi6k="
	for _, c := range []struct {
		file       string
		start, end uint64
		head       string
		leads      bool
	}{
		{"mtc-leaf.pem", 8, 13, head, true},
		{"mtc-leaf-b.pem", 8, 16, "sj2WUzCsih+fREf46unoF/8kyGr6tEpL/hlzn9D9994=", true},
		{"mtc-leaf-c.pem", 16, 24, "bGiRKKU8PI5RTxSYgzL2nGvnUE4d/l09y6JaLCbqgy8=", true},
		{"mtc-leaf-bitflip.pem", 8, 13, head, false},
		{"mtc-leaf-unused-bit.pem", 8, 13, head, false},
	} {
		data, err := os.ReadFile("../../shared/vectors/" + c.file)
		if errors.Is(err, fs.ErrNotExist) {
			t.Skip(err)
		}
		block, _ := pem.Decode(data)
		if block == nil {
			t.Fatalf("%s: no PEM block: %v", c.file, err)
		}
		var got Subtree
		parsed, err := ParseCertificate(block.Bytes)
		if err == nil {
			got, err = parsed.Head()
		}
		leads := err == nil && got.Start == c.start && got.End == c.end && base64.StdEncoding.EncodeToString(got.Hash[:]) == c.head
		if leads != c.leads {
			t.Errorf("%s leads to %v, with error %v", c.file, got, err)
		}
	}
}

// No two certificates may say the same: one that parses is the one encoding.
func FuzzParseCertificate(f *testing.F) {
	_, der := issue(f, time.Unix(1e9, 0), 0b111110, "a.test", "*.b.test")
	f.Add(der)
	_, der = issueIn(f, Draft9, "32473.1", 9)
	f.Add(der)
	f.Fuzz(func(t *testing.T, der []byte) {
		c, err := ParseCertificate(der)
		if err != nil {
			return
		}
		if again, err := c.marshal(); err != nil || !bytes.Equal(again, der) {
			t.Fatalf("encodes as %x, with error %v", again, err)
		}
		if head, err := c.Head(); err == nil && (c.Index < head.Start || c.Index >= head.End) {
			t.Fatalf("index %d is proved in %v", c.Index, head)
		}
	})
}

func FuzzParseEntry(f *testing.F) {
	entry, _ := issue(f, time.Unix(1e9, 0), 0b111110, "a.test", "*.b.test")
	f.Add(entry)
	entry, _ = issueIn(f, Draft9, "32473.1", 9)
	f.Add(entry)
	f.Add([]byte(NullEntry))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if e, err := ParseEntry(entry); err == nil && !e.Null {
			if again := (&Certificate{Entry: *e}).AppendEntry(nil); !bytes.Equal(again, entry) {
				t.Fatalf("encodes as %x", again)
			}
		}
	})
}

// A parser gives what ParseEntry does, whatever came before in the same memory.
func FuzzEntryParser(f *testing.F) {
	one, _ := issue(f, time.Unix(1e9, 0), 0b111110, "a.test", "*.b.test")
	sibling, _ := issue(f, time.Unix(1e9, 0), 0b1111100, "c.test")
	later, _ := issue(f, time.Unix(2e9, 0), 0b111110, "a.test")
	seeds := [][]byte{one, sibling, later, later[:len(later)-1], later[:60], []byte(NullEntry)}
	for _, first := range seeds {
		for _, second := range seeds {
			f.Add(first, second)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var parser EntryParser
		memory := make([]byte, 0, len(first)+len(second))
		for _, entry := range [][]byte{first, second, first} {
			got, err := parser.Parse(append(memory, entry...))
			if want, wantErr := ParseEntry(entry); (err == nil) != (wantErr == nil) || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, %v; want %+v, %v", got, err, want, wantErr)
			}
		}
	})
}

// readTime accepts a time exactly if cryptobyte reads it and writes it back the same.
func FuzzReadTime(f *testing.F) {
	for _, seed := range []string{"270101000000Z", "491231235959Z", "500101000000Z", "280229000000Z", "270229000000Z",
		"270001000000Z", "270101240000Z", "270101000060Z", "2701010000Z", "2701010000+01", "20500101000000Z", "20490101000000Z"} {
		f.Add(seed, len(seed) < 15)
	}
	f.Fuzz(func(t *testing.T, text string, utc bool) {
		tag, read := asn1.GeneralizedTime, (*cryptobyte.String).ReadASN1GeneralizedTime
		if utc {
			tag, read = asn1.UTCTime, (*cryptobyte.String).ReadASN1UTCTime
		}
		der := append(appendHeader(nil, tag, len(text)), text...)
		var got, want time.Time
		ours, theirs, again := cryptobyte.String(der), cryptobyte.String(der), cryptobyte.NewBuilder(nil)
		valid := read(&theirs, &want)
		addTime(again, want)
		canonical, _ := again.Bytes()
		valid = valid && bytes.Equal(canonical, der)
		if ok := readTime(&ours, &got); ok != valid || ok && !got.Equal(want) {
			t.Fatalf("read %v (%t), want %v (%t)", got, ok, want, valid)
		}
	})
}

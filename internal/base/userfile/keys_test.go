package userfile

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cloudflare/circl/sign/schemes"
)

func TestEveryKeyOfAFileIsUsedOrRefused(t *testing.T) {
	var keys []crypto.Signer
	var want [][]byte
	for i := range 5 {
		keys = append(keys, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
		want = append(want, must(SPKI(keys[i])))
	}
	certificate := func(key, issuer crypto.Signer, isCA bool) string {
		template := &x509.Certificate{IsCA: isCA, BasicConstraintsValid: true}
		return armour("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), issuer)))
	}
	private := string(must(EncodePrivateKey(keys[0])))
	request := armour("CERTIFICATE REQUEST", must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, keys[2])))
	chain := certificate(keys[3], keys[4], false) + certificate(keys[4], keys[4], true)
	selfSigned := certificate(keys[0], keys[0], true) + certificate(keys[1], keys[1], false) + certificate(keys[2], keys[2], true)
	if got, err := PublicKeys([]byte(selfSigned)); err != nil || !slices.EqualFunc(got, want[:3], bytes.Equal) {
		t.Errorf("three self-signed certificates are no chain, and give %d keys: %v", len(got), err)
	}
	compressed := slices.Concat([]byte{0x30, 57}, want[0][2:23], []byte{3, 34, 0, 2 | want[0][90]&1}, want[0][27:59])
	all := private + armour("PUBLIC KEY", want[1]) + request + chain + private
	for form, text := range saved(all) {
		if got, err := PublicKeys([]byte(text)); err != nil || !slices.EqualFunc(got, want[:4], bytes.Equal) {
			t.Errorf("%s: got %d keys, want all but the CA's: %v", form, len(got), err)
		}
	}
	if got, err := PublicKey([]byte(chain)); err != nil || !bytes.Equal(got, want[3]) {
		t.Errorf("a chain's key is not its leaf's: %v", err)
	}

	public := func(text string) error { _, err := PublicKeys([]byte(text)); return err }
	_, several := PublicKey([]byte(all))
	_, twoKeys := PrivateKey([]byte(private + string(must(EncodePrivateKey(keys[1])))))
	_, twoRequests := CSR([]byte(request + request))
	for want, err := range map[string]error{
		"4 different keys":              several,
		"2 PRIVATE KEY blocks":          twoKeys,
		"2 CERTIFICATE REQUEST blocks":  twoRequests,
		"block 2: the key is encrypted": public(private + armour("ENCRYPTED PRIVATE KEY", []byte{1})),
		"compressed":                    public(armour("PUBLIC KEY", compressed)),
		"cut short":                     public(private + request[:100]),
		"no BEGIN line":                 public(private + request[1:]),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestMLDSAKeys(t *testing.T) {
	for _, name := range []string{"ML-DSA-44", "ML-DSA-65", "ML-DSA-87"} {
		public, private := schemes.ByName(name).DeriveKey(make([]byte, 32))
		spki, err := PublicKey(must(EncodePrivateKey(private)))
		if err != nil || !bytes.HasSuffix(spki, must(public.MarshalBinary())) {
			t.Errorf("%s: another key, or %v", name, err)
		}
	}
}

func TestAFileFullOfKeysIsReadInLinearTime(t *testing.T) {
	spki := must(x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize)))
	used := func() time.Duration { // of the processor, whatever else the machine does
		var usage syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	read := func(count int) time.Duration {
		var text strings.Builder
		for i := range count {
			binary.BigEndian.PutUint32(spki[len(spki)-4:], uint32(i))
			text.WriteString(armour("PUBLIC KEY", spki))
		}
		began := used()
		if got := len(must(PublicKeys([]byte(text.String())))); got != count {
			t.Errorf("%d keys of %d", got, count)
		}
		return used() - began
	}
	if few, all := read(5000), read(100_000); all > 4*20*few {
		t.Errorf("5,000 keys take %v, and 20 times as many %v", few, all)
	}
}

func TestAFileOfKeysMayHaveAnySize(t *testing.T) {
	var file bytes.Buffer
	count := 0
	for ; file.Len() < 2*MaxSize+1000; count++ {
		public, _, _ := ed25519.GenerateKey(nil)
		spki, _ := x509.MarshalPKIXPublicKey(public)
		file.WriteString(strings.Repeat(" ", 1<<20) + "\n")
		file.Write(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: spki}))
	}
	path := filepath.Join(t.TempDir(), "keys.pem")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	if keys, err := LoadPublicKeys(path); err != nil || len(keys) != count {
		t.Errorf("got %d keys of %d: %v", len(keys), count, err)
	}
	if _, err := LoadPublicKeys("/dev/zero"); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("of an endless file: %v", err)
	}
}

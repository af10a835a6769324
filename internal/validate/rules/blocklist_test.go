package rules

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/revocation"
)

func loadText(t *testing.T, text string) (Blocklist, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadBlocklist(path)
}

func TestBlocklist(t *testing.T) {
	weak, _ := rsa.GenerateKey(rand.Reader, 2048)
	leaked, _, _ := ed25519.GenerateKey(nil)
	good, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	var short *ecdsa.PrivateKey // its x has a leading zero
	for point := []byte{4, 1}; point[1] != 0; point, _ = short.PublicKey.Bytes() {
		short, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	point, _ := short.PublicKey.Bytes()
	x := new(big.Int).SetBytes(point[1:33])

	list, err := loadText(t, fmt.Sprintf("# comment\n%x\r\n\n%X\n%x", sha256.Sum256(weak.N.Bytes()), sha256.Sum256(x.Bytes()), sha256.Sum256(leaked)))
	expect(t, "loading", err, "")
	for what, c := range map[string]struct {
		key  any
		want string
	}{
		"RSA":              {&weak.PublicKey, "weak or leaked"},
		"another exponent": {&rsa.PublicKey{N: weak.N, E: 65539}, "weak or leaked"},
		"P-256":            {&short.PublicKey, "weak or leaked"},
		"Ed25519":          {leaked, "weak or leaked"},
		"not listed":       {&good.PublicKey, ""},
	} {
		spki, err := x509.MarshalPKIXPublicKey(c.key)
		expect(t, what, err, "")
		expect(t, what, list.Check(spki), c.want)
	}

	for text, want := range map[string]string{"\n00ff\n": "line 2", strings.Repeat("x", 64): "line 1", strings.Repeat("0", 1<<20): "too long"} {
		_, err := loadText(t, text)
		expect(t, want, err, want)
	}
	_, err = LoadBlocklist(filepath.Join(t.TempDir(), "missing"))
	expect(t, "a missing file", err, "missing")
}

func TestBlocklistTakesKeyHashes(t *testing.T) {
	a, b := ecdsaKey(elliptic.P256()), ecdsaKey(elliptic.P384())
	for how, text := range asSaved(fmt.Sprintf("# leaked\n%x  # in March\n%x\n", sha256.Sum256(a), sha256.Sum256(b))) {
		list, err := loadText(t, text)
		expect(t, how, err, "")
		expect(t, how, list.Check(a), "weak or leaked")
		expect(t, how, list.Check(b), "weak or leaked")
	}
}

func TestAKeyHashBarsItsKeyInAnotherForm(t *testing.T) {
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	usual, _ := x509.MarshalPKIXPublicKey(&key.PublicKey)
	unusual, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: key.N, E: 65539})
	point := ecdsaKey(elliptic.P256())
	list, err := loadText(t, fmt.Sprintf("%x\n%x\n", sha256.Sum256(usual), sha256.Sum256(point)))
	expect(t, "loading", err, "")
	expect(t, "another exponent", list.Check(unusual), "weak or leaked")
	expect(t, "the negated point", list.Check(revocation.Twin(point)), "weak or leaked")
}

func FuzzBlocklist(f *testing.F) {
	f.Add(strings.Repeat("ab", 32)+"\n", []byte("\x30\x18\x30\x13"+algorithmP256+"\x03\x01\x00"))
	f.Fuzz(func(t *testing.T, text string, spki []byte) {
		list, err := loadText(t, fmt.Sprintf("%s\n%x", text, Fingerprint(spki)))
		if err == nil && list.Check(spki) == nil {
			t.Error("a listed key passed")
		}
	})
}

func TestAKeyHashBarsOnlyItsOwnExponent(t *testing.T) {
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	usual, _ := x509.MarshalPKIXPublicKey(&key.PublicKey)
	unusual, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: key.N, E: 65539})
	list, err := loadText(t, fmt.Sprintf("%x\n", sha256.Sum256(unusual)))
	expect(t, "loading", err, "")
	if list.Check(unusual) == nil || list.Check(usual) != nil {
		t.Error("the hash does not bar exactly its own exponent: update the limits in docs/design/threat-model.md")
	}
}

func TestAKeyHashWithACustomaryExponentBarsItsUsualForm(t *testing.T) {
	key, _ := rsa.GenerateKey(rand.Reader, 2048)
	usual, _ := x509.MarshalPKIXPublicKey(&key.PublicKey)
	for _, e := range []int{3, 17, 35, 37, 257} {
		listed, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: key.N, E: e})
		list, err := loadText(t, fmt.Sprintf("%x\n", sha256.Sum256(listed)))
		if expect(t, "loading", err, ""); list.Check(usual) == nil {
			t.Errorf("a hash with the exponent %d leaves the usual form free", e)
		}
	}
}

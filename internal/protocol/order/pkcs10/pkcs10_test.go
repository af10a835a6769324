package pkcs10

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"reflect"
	"testing"

	circl "github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func usualRequests() (all [][]byte) {
	for _, key := range []crypto.Signer{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 2048))} {
		for _, name := range []string{"", "a.example", "*.a.example"} {
			template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}, DNSNames: []string{"a.example", "*.a.example"}}
			all = append(all, must(x509.CreateCertificateRequest(rand.Reader, template, key)))
		}
	}
	_, key := circl.NewKeyFromSeed(new([circl.SeedSize]byte))
	return append(all, must(base64.RawURLEncoding.DecodeString(must(acmeclient.CSR(key, "a.example"))["csr"])))
}

// agree demands that crypto/x509 find all that parseUsual does, and no more.
func agree(t testing.TB, der []byte) {
	got := parseUsual(der)
	if got == nil {
		return
	}
	want, err := x509.ParseCertificateRequest(der)
	if err != nil {
		t.Fatalf("accepted %x: %v", der, err)
	}
	if want.Attributes = nil; !reflect.DeepEqual(got, want) { //nolint:staticcheck // It is the field that Parse leaves out.
		t.Fatalf("for %x:\ngot  %+v\nwant %+v", der, got, want)
	}
}

func TestItAgreesWithTheStandardLibraryWhateverByteChanges(t *testing.T) {
	for _, der := range usualRequests() {
		if parseUsual(der) == nil {
			t.Errorf("%x is not read as usual", der)
		}
		agree(t, der)
		agree(t, append(bytes.Clone(der), 0))
		for i, c := range der {
			agree(t, der[:i])
			for _, other := range []byte{0, 0xff, '@', c + 1, c - 1, c ^ 0x20, c ^ 0x80} {
				der[i] = other
				agree(t, der)
			}
			der[i] = c
		}
	}
}

func TestASecondExtensionIsNotLost(t *testing.T) {
	template := &x509.CertificateRequest{DNSNames: []string{"a.example"}, ExtraExtensions: []pkix.Extension{{Id: []int{2, 5, 29, 19}, Value: []byte{0x30, 0}}}}
	der := must(x509.CreateCertificateRequest(rand.Reader, template, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	if got := must(Parse(der)).Extensions; len(got) != 2 {
		t.Errorf("got the extensions %v", got)
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	for _, der := range usualRequests() {
		f.Add(der)
	}
	f.Fuzz(func(t *testing.T, der []byte) { agree(t, der) })
}

func BenchmarkParse(b *testing.B) {
	der := usualRequests()[1]
	for name, parse := range map[string]func([]byte) (*x509.CertificateRequest, error){"own": Parse, "x509": x509.ParseCertificateRequest} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(parse(der))
			}
		})
	}
}

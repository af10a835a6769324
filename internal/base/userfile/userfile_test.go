package userfile

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func armour(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// saved returns a text in the ways that people save it.
func saved(text string) map[string]string {
	return map[string]string{
		"clean":           text,
		"CRLF":            strings.ReplaceAll(text, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(text, "\n", "\r"),
		"indented":        "  " + strings.ReplaceAll(text, "\n", " \n\t"),
		"blank lines":     strings.ReplaceAll(text, "\n", "\n\n"),
		"no last newline": strings.TrimSpace(text),
		"text around":     "# from the web team\n" + text + "# thanks\n",
		"byte order mark": "\ufeff" + text,
		"UTF-16":          must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
	}
}

func TestKeysAndRequestsAsSaved(t *testing.T) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	pkcs8, sec1 := must(x509.MarshalPKCS8PrivateKey(key)), must(x509.MarshalECPrivateKey(key))
	request := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key))
	leaf, issuer := []byte("\x30\x01a"), []byte("\x30\x01b")
	bundle := armour("EC PARAMETERS", []byte{1}) + armour("EC PRIVATE KEY", sec1) + armour("NEW CERTIFICATE REQUEST", request) +
		armour("CERTIFICATE", leaf) + armour("CERTIFICATE", issuer)

	check := func(form, keyFile, requestFile, certificateFile string) {
		if got, err := PrivateKey([]byte(keyFile)); err != nil || !key.Equal(got) {
			t.Errorf("%s: another key, or %v", form, err)
		}
		if got, err := CSR([]byte(requestFile)); err != nil || !bytes.Equal(got.Raw, request) {
			t.Errorf("%s: another request, or %v", form, err)
		}
		if got, err := Certificate([]byte(certificateFile)); err != nil || !bytes.Equal(got, leaf) {
			t.Errorf("%s: another certificate, or %v", form, err)
		}
	}
	check("DER", string(pkcs8), string(request), string(leaf))
	for form, text := range saved(bundle) {
		check(form, text, text, text)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	leaf := armour("CERTIFICATE", []byte("\x30\x01a"))
	key := func(text string) error { _, err := PrivateKey([]byte(text)); return err }
	names := func(text string) error { _, err := Names([]byte(text)); return err }
	_, damaged := Certificate([]byte(strings.Replace(leaf, "MAFh", "MA*h", 1) + leaf))
	for want, err := range map[string]error{
		"damaged":       damaged,
		"encrypted":     key(armour("ENCRYPTED PRIVATE KEY", []byte{1})),
		`"CERTIFICATE"`: key(leaf),
		"found neither": key(""),
		"line 2":        names("a.test\nhttps://b.test/\n"),
		"empty label":   names("a..test"),
		"not UTF-8":     names("b\xfccher.test"),
		"no names":      names("# none\n"),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNamesAsSaved(t *testing.T) {
	want := []string{"*.a.test", "a.test", "xn--bcher-kva.test"}
	for form, text := range saved("A.Test.\nBücher.test, *.a.test # all\na.test\n") {
		if got, err := Names([]byte(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, with error %v", form, got, err)
		}
	}
}

func FuzzNames(f *testing.F) {
	f.Add([]byte("A.Test.\nBücher.test, *.a.test # all\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		names, err := Names(data)
		if err != nil {
			return
		}
		if again, err := Names([]byte(strings.Join(names, "\n"))); err != nil || !slices.Equal(again, names) {
			t.Fatalf("%q is read again as %q, with error %v", names, again, err)
		}
	})
}

func FuzzFindBlock(f *testing.F) {
	f.Add([]byte("text\r\n" + armour("PRIVATE KEY", []byte{1}) + armour("CERTIFICATE", []byte{2})))
	f.Fuzz(func(t *testing.T, data []byte) {
		blocks, _ := Blocks(data, "CERTIFICATE")
		for _, block := range blocks {
			if !bytes.Equal(block.Bytes, data) && !strings.HasSuffix(block.Type, "CERTIFICATE") {
				t.Fatalf("found a %q", block.Type)
			}
		}
	})
}

func FuzzKeysAndRequests(f *testing.F) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	csr, _ := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"a.test"}}, key)
	f.Add(private)
	f.Add([]byte(armour("CERTIFICATE REQUEST", csr)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if signer, err := PrivateKey(data); err == nil && signer.Public() == nil {
			t.Error("a private key has no public key")
		}
		if csr, err := CSR(data); err == nil && len(csr.RawSubjectPublicKeyInfo) == 0 {
			t.Error("a request has no key")
		}
		if spki, err := PublicKey(data); err == nil && len(spki) == 0 {
			t.Error("a public key is empty")
		}
	})
}

func TestAStrayCharacterInANameIsShown(t *testing.T) {
	for typed, want := range map[string]string{"a.test;": "';'", `"a.test"`: `'"'`, "a_b.test": "'_'"} {
		if _, err := Name(typed); err == nil || !strings.Contains(err.Error(), "cannot have "+want) {
			t.Errorf("%s: %v", typed, err)
		}
	}
}

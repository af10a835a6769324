package acme

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func TestAFinalizeThatNoCheckingWorkerPassesIsCheckedHere(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		owner, passes, key := w.owner(), false, newKey()
		w.operator(1).server.Checked = func(_, _ []byte, names []string) []byte {
			if !passes || names[0] != "a.test" {
				return nil
			}
			return must(x509.MarshalPKIXPublicKey(key.Public()))
		}
		csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"a.test"}}, key))
		csr[len(csr)-10] ^= 1
		spoilt := map[string]string{"csr": base64.RawURLEncoding.EncodeToString(csr)}

		o, thief := w.ready(owner, "a.test"), &acmeclient.Account{Client: owner.Client, URL: owner.URL}
		thief.Key = newKey()
		w.refused(thief.Finalize(w.ctx, copyOf(o), newKey()), 400, typeMalformed, "not signed")
		w.refused(errorOf(owner.Post(w.ctx, o.Finalize, spoilt, nil)), 400, typeBadCSR, "not signed by its own key")
		w.ok(owner.Finalize(w.ctx, o, newKey()))

		passes = true
		w.refused(errorOf(owner.Post(w.ctx, w.ready(owner, "b.test").Finalize, spoilt, nil)), 400, typeBadCSR, "names of the order")
		w.ok(errorOf(owner.Post(w.ctx, w.ready(owner, "a.test").Finalize, spoilt, nil)))
	})
}

func TestACSRThatCannotBeCheckedIsNotCalledUnsigned(t *testing.T) {
	good := must(x509.ParseCertificateRequest(must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, newKey()))))
	for name, change := range map[string]func(*x509.CertificateRequest){
		"key":       func(csr *x509.CertificateRequest) { csr.PublicKeyAlgorithm = x509.UnknownPublicKeyAlgorithm },
		"signature": func(csr *x509.CertificateRequest) { csr.SignatureAlgorithm = x509.UnknownSignatureAlgorithm },
		"hash":      func(csr *x509.CertificateRequest) { csr.SignatureAlgorithm = x509.MD5WithRSA },
	} {
		csr := *good
		change(&csr)
		if err := verifyCSR(&csr); err == nil || !strings.Contains(err.Error(), "not supported") || strings.Contains(err.Error(), "not signed") {
			t.Errorf("with an unknown %s: %v", name, err)
		}
	}
}

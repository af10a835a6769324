package checking

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/validate"
)

func TestWorkerChecksBothSignaturesOfAFinalize(t *testing.T) {
	c := newCore(t)
	subject, names := newKey(), []string{"a.test"}
	csr := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: names}, subject))
	spoilt := slices.Clone(csr)
	spoilt[len(spoilt)-10] ^= 1
	passes := func(signer ed25519.PrivateKey, csr []byte) bool {
		encode := base64.RawURLEncoding.EncodeToString
		header, payload := encode([]byte(`{"alg":"EdDSA","url":"u","kid":"k"}`)), encode(fmt.Appendf(nil, `{"csr":%q}`, encode(csr)))
		signature := encode(ed25519.Sign(signer, []byte(header+"."+payload)))
		key := c.VerifyFinalize(fmt.Appendf(nil, `{"protected":%q,"payload":%q,"signature":%q}`, header, payload, signature), spki(c.account), names)
		if key != nil && !slices.Equal(key, spki(subject)) {
			t.Errorf("it has the key %x", key)
		}
		return key != nil
	}
	if passes(c.account, csr) {
		t.Error("it passed with no worker")
	}
	c.hire("w", c.address)
	c.await("a good call passes", func() bool { return passes(c.account, csr) })
	if passes(newKey(), csr) || passes(c.account, spoilt) || passes(c.account, nil) {
		t.Error("a call passed with a wrong signature, or with no CSR")
	}
	if names = []string{"b.test"}; passes(c.account, csr) {
		t.Error("a call passed for other names")
	}
}

func TestWorkerTestsAnAccountsKey(t *testing.T) {
	c := newCore(t)
	good := must(x509.MarshalPKIXPublicKey(must(rsa.GenerateKey(rand.Reader, 2048)).Public()))
	prime := must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: must(rand.Prime(rand.Reader, 2048)), E: 65537}))
	stop := c.hire("w", c.address)
	if c.validator.CheckKey(prime) == nil {
		t.Error("a prime passed")
	}
	stop()
	c.await("it has gone", func() bool { return c.validator.Sockets() == 0 })

	asked := make(chan []byte, 1)
	c.lie(&report{Room: &validate.Room{Sockets: 1}}, func(t *task) *report {
		asked <- t.Step.AccountKey
		return &report{ID: t.ID, Result: new(validate.Result)}
	})
	c.await("another is hired", func() bool { return c.validator.Sockets() > 0 })
	if err := c.validator.CheckKey(good); err != nil {
		t.Error(err)
	}
	c.await("it is asked about the key", func() bool { return len(asked) > 0 && slices.Equal(<-asked, good) })
	if err := c.validator.CheckKey(good); err != nil || len(asked) > 0 {
		t.Errorf("it was asked %d more times about a key that it had passed: %v", len(asked), err)
	}
}

// Anyone with an order can send finalize calls of the largest size, and need not sign them.
func TestFloodOfFinalizeCallsBreaksNoLink(t *testing.T) {
	c := newCore(t)
	resume := make(chan struct{})
	var sent atomic.Int64
	ended := c.lie(&report{Room: &validate.Room{Sockets: 1}}, func(t *task) *report {
		<-resume // It reads more slowly than the calls come.
		sent.Add(int64(len(t.Finalize.Body)))
		return &report{ID: t.ID, Proofs: []string{"a key"}}
	})
	c.await("it is hired", func() bool { return c.validator.Sockets() > 0 })
	var calls sync.WaitGroup
	body := make([]byte, jws.MaxSize)
	for range 4000 {
		calls.Go(func() { c.VerifyFinalize(body, nil, nil) })
	}
	calls.Wait()
	close(resume)
	if c.await("it answers again, or is gone", func() bool { return len(ended) > 0 || c.VerifyFinalize(body, nil, nil) != nil }); len(ended) > 0 {
		t.Errorf("its link broke: %v", <-ended)
	}
	// A slow machine cannot queue enough to break it.
	if sent.Load() > 10<<20 {
		t.Errorf("it was sent %d bytes", sent.Load())
	}
}

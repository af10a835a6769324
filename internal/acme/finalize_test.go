package acme

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cloudflare/circl/sign"
	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"github.com/cloudflare/circl/sign/mldsa/mldsa65"
	"github.com/cloudflare/circl/sign/mldsa/mldsa87"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

func TestRacingFinalizeCallsMakeOneRequest(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		var (
			calls sync.WaitGroup
			won   atomic.Int32
		)
		for range 8 {
			calls.Go(func() {
				if err := a.Finalize(w.ctx, copyOf(o), newKey()); err == nil {
					won.Add(1)
				} else {
					w.refused(err, 403, typeOrderNotReady, "another key")
				}
			})
		}
		if calls.Wait(); won.Load() != 1 || len(w.requests) != 1 {
			t.Errorf("%d calls succeeded, and the order became %d requests", won.Load(), len(w.requests))
		}
	})
}

func TestDoorThatForgotTheKeyTakesNoOther(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		old := w.backUp(1)
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.restartFrom(1, old)
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady, "another key")
	})
}

// mldsaCSR returns a CSR that has a name only as its common name, and its key.
func mldsaCSR(scheme sign.Scheme, oid int, name string) (der, spki []byte) {
	public, private := scheme.DeriveKey(make([]byte, scheme.SeedSize()))
	bits := func(b []byte) asn1.BitString { return asn1.BitString{Bytes: b, BitLength: 8 * len(b)} }
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, oid}}
	spki = must(asn1.Marshal([]any{algorithm, bits(must(public.MarshalBinary()))}))
	attributes := asn1.RawValue{Class: asn1.ClassContextSpecific, IsCompound: true}
	tbs := must(asn1.Marshal([]any{0, pkix.Name{CommonName: name}.ToRDNSequence(), asn1.RawValue{FullBytes: spki}, attributes}))
	return must(asn1.Marshal([]any{asn1.RawValue{FullBytes: tbs}, algorithm, bits(scheme.Sign(private, tbs, nil))})), spki
}

func TestMLDSASubjectKeys(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		for i, scheme := range []sign.Scheme{mldsa44.Scheme(), mldsa65.Scheme(), mldsa87.Scheme()} {
			o := w.ready(a, "a.test")
			der, key := mldsaCSR(scheme, 17+i, "a.test")
			finalize := func() error {
				return errorOf(a.Post(w.ctx, o.Finalize, map[string]string{"csr": base64.RawURLEncoding.EncodeToString(der)}, o))
			}
			der[len(der)-200] ^= 1
			w.refused(finalize(), 400, typeBadCSR, "its own key")
			der[len(der)-200] ^= 1
			w.ok(finalize())
			if w.validators(o.Request) != w.policy.Members() || !bytes.Equal(w.requests[o.Request].Key, key) {
				t.Errorf("%s: validated by %v, or with another key", scheme.Name(), w.validators(o.Request))
			}
		}
	})
}

func TestStandaloneFormIsTheAlternate(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		must(a.Collect(w.ctx, o))
		if links := must(a.Post(w.ctx, o.Certificate, nil, nil)).Header.Values("Link"); !slices.Contains(links, link(o.Certificate+pathStandalone, "alternate")) {
			t.Fatalf("the links are %v", links)
		}
		block, _ := pem.Decode(must(a.Post(w.ctx, o.Certificate+pathStandalone, nil, nil)).Body)
		w.ok(window.VerifyStandalone(w.policy, must(mtc.ParseCertificate(block.Bytes))))
	})
}

// certbot gives up at any 5xx, and at a second badNonce.
func TestPollsRideOutARestart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		signed := must(a.Sign(w.ctx, o.URL, nil))
		for n := 2; n <= 4; n++ {
			w.stop(n) // so that the door cannot recover
		}
		w.restartFrom(1, w.dirs[1])
		w.asCertbot()
		time.AfterFunc(45*time.Second, func() { w.start(2) })
		if resp := must(a.Send(w.ctx, http.MethodPost, o.URL, signed)); !bytes.Contains(resp.Body, []byte(statusProcessing)) {
			t.Errorf("got %s", resp.Body)
		}
	})
}

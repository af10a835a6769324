package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

// issued returns a certificate, and a wish to revoke it.
func (w *world) issued(t *testing.T) (*mtc.Certificate, client.Revocation) {
	r := w.acknowledged(t)
	w.RunBatch(t.Context(), everyone)
	wish := client.Revocation{Certificate: w.certificateOf(t, r), Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	cert, err := mtc.ParseCertificate(wish.Certificate)
	if err != nil {
		t.Fatal(err)
	}
	return cert, wish
}

func TestARevocationTakesNoOperatorsWord(t *testing.T) {
	simulate(t, "for its entries", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		honest := w.net.Handlers[3]
		w.set(answering(http.StatusOK, `{"indexes": [1]}`), 1, 2)
		w.set(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			time.Sleep(time.Second)
			honest.ServeHTTP(out, in)
		}), 3, 4, 5, 6, 7)
		r, err := w.client.NewRevocation(t.Context(), wish)
		if err != nil || !slices.Equal(slices.Collect(r.Revocation.List.Ranges()), []revocation.Range{revocation.One(cert.Index)}) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
	simulate(t, "that it is done", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		r, err := w.client.NewRevocation(t.Context(), wish)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := w.Submit(t.Context(), []*request.Request{r}); err != nil {
			t.Fatal(err)
		}
		var batch uint64
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			*s = api.Status{State: api.Revoked, Batch: &batch}
			return nil
		}}), 1, 2, 3, 4, 5, 6, 7)
		for _, listed := range []uint64{cert.Index + 1, cert.Index} {
			w.TakeBack(revocation.New([]revocation.Range{revocation.One(listed)}, nil))
			w.RunBatch(t.Context(), everyone)
			batch++
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			outcome := w.client.Wait(ctx, r)[0]
			if cancel(); (outcome.Err == nil) != (listed == cert.Index) {
				t.Errorf("with %d listed, the revocation of %d comes to %+v", listed, cert.Index, outcome)
			}
		}
	})
}

func TestWaitEndsIfTheCertificateIsRevoked(t *testing.T) {
	simulate(t, "before it is collected", func(t *testing.T, w *world) {
		r := w.acknowledged(t)
		w.RunBatch(t.Context(), everyone)
		w.TakeBack(revocation.New([]revocation.Range{revocation.One(w.Store.Latest().Head().Start)}, nil))
		w.RunBatch(t.Context(), everyone)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if outcome := w.client.Wait(ctx, r)[0]; !errors.Is(outcome.Err, verify.ErrRevoked) {
			t.Errorf("got %+v", outcome)
		}
	})
}

package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func TestOneDoorSpoilsNoOrder(t *testing.T) {
	for name, spoil := range map[string]func(old, own []byte) []byte{
		"by replaying the last certificate": func(old, _ []byte) []byte { return old },
		"by padding the new one": func(_, own []byte) []byte {
			c, _ := mtc.ParseCertificate(own)
			padded, _ := c.WithSignatures(append(c.Signatures, mtc.SubtreeSignature{Cosigner: mtc.BinaryID("32473.2570"), Signature: make([]byte, 30_000)}))
			return padded
		},
	} {
		instantly(t, name, func(t *testing.T, w *world) {
			order := w.order(t, "a.test", new(board), new(int))
			old, _ := w.client.Obtain(t.Context(), order)
			first, _ := mtc.ParseCertificate(old)
			order.Request, _ = w.client.NewRequest(order.Account.Public(), first.PublicKey, order.Request.Method, "a.test")
			logtest.Must(t, request.Sign(w.Policy, order.Account, order.Request))
			order.Operator, order.After = 1, first.Index
			w.set(w.Serve(liar{w.Issuer, func(s *api.Status) error {
				s.Inclusion, s.Certificate = nil, spoil(old, s.Certificate)
				return nil
			}}), 1)
			if der, err := w.client.Obtain(t.Context(), order); err != nil || bytes.Equal(der, old) || len(der) > 20_000 {
				t.Errorf("got the old one, or %d bytes: %v", len(der), err)
			}
		})
	}
	refusing := func(kind string) http.Handler {
		return answering(http.StatusOK, `{"results":[{"problem":{"type":"`+kind+`"}}]}`)
	}
	instantly(t, "by refusing it for another reason", func(t *testing.T, w *world) {
		w.set(refusing("malformed"), 1)
		w.set(refusing("badPublicKey"), 2, 3, 4, 5, 6, 7)
		err := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0].Err
		if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || len(refusal.Problems) != 3 || refusal.Problems[1] != nil {
			t.Errorf("got %v", err)
		}
	})
	instantly(t, "by calling it pending for good", func(t *testing.T, w *world) {
		w.set(answering(http.StatusOK, `{"results":[{"status":{"state":"pending","retry_after":1}}]}`), 1)
		w.set(refusing(api.TypeExpired), 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := w.client.Submit(ctx, 1, w.Requests("a.test")...)[0].Err; !errors.Is(err, api.ErrExpired) {
			t.Errorf("got %v", err)
		}
	})
}

package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/revocation"
)

func TestWhatAnotherHasJustRevokedIsAwaitedInASignedList(t *testing.T) {
	simulate(t, "in the open batch", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		refusing := http.NewServeMux()
		refusing.Handle("/", w.net.Handlers[1])
		refusing.Handle("POST "+api.PathRequests, answering(http.StatusOK, `{"results":[{"problem":{"type":"alreadyRevoked","detail":"it is"}}]}`))
		w.set(refusing, 1, 2, 3, 4, 5, 6, 7)
		w.TakeBack(revocation.New([]revocation.Range{revocation.One(cert.Index)}, nil))
		told := false
		wish.Acknowledged = func(client.Ack) { told = true }
		revoke := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := w.client.Revoke(ctx, wish)
			return err
		}
		if err := revoke(); !errors.Is(err, context.DeadlineExceeded) || !told {
			t.Errorf("before the close it ends with %v, and has said why it waits: %t", err, told)
		}
		w.RunBatch(t.Context(), everyone)
		if err := revoke(); !errors.Is(err, client.ErrAlreadyRevoked) {
			t.Errorf("after the close it ends with %v", err)
		}
	})
}

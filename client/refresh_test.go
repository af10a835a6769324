package client_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

func TestAResumedOrderBringsNoRevokedCertificate(t *testing.T) {
	instantly(t, "from a door that still has its slice", func(t *testing.T, w *world) {
		r := w.acknowledged(t)
		before, _ := w.Status(t.Context(), r.ID(w.Policy))
		w.TakeBack(revocation.New([]revocation.Range{revocation.One(before[0].Entries[0].Index)}, nil))
		w.RunBatch(t.Context(), 0)
		w.set(w.Serve(liar{w.Issuer, func(s *api.Status) error { *s = *before[0]; return nil }}), 1, 2, 3, 4, 5, 6, 7)
		if got := w.client.Wait(t.Context(), r)[0]; !errors.Is(got.Err, verify.ErrRevoked) {
			t.Errorf("got %d bytes, and %v", len(got.Certificate), got.Err)
		}
	})
}

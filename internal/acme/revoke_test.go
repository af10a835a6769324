package acme

import (
	"bytes"
	"encoding/base64"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// A revoker gives one answer to everything.
type revoker struct {
	verdict request.Verdict
	renewAt time.Time
	listed  []byte // a compromised key
}

func (r *revoker) Origin(index uint64) (*api.Origin, error) {
	return &api.Origin{Indexes: []uint64{index}}, nil
}
func (r *revoker) Screen(*request.Request) request.Verdict { return r.verdict }
func (r *revoker) RenewEarly(uint64) (time.Time, bool)     { return r.renewAt, !r.renewAt.IsZero() }

func (r *revoker) ScreenKey(spki []byte) request.Verdict {
	if bytes.Equal(spki, r.listed) {
		return request.Refusal(request.BadPublicKey, 0, "the key has been revoked as compromised")
	}
	return request.Verdict{}
}

func TestRevocation(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		certificate := base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])
		revoke := func(reason int) error {
			return errorOf(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": certificate, "reason": reason}, nil))
		}
		w.refused(revoke(6), 400, typeBadRevocationReason, "superseded")
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.refused(revoke(0), 403, typeUnauthorized, "not yours")
		w.revoker.verdict = request.Refusal(request.AlreadyRevoked, 0, "")
		w.refused(revoke(0), 400, typeAlreadyRevoked)
		w.revoker.verdict = request.Verdict{Problem: request.ServerInternal, Detail: "fetching"}
		w.refused(revoke(0), 503, typeServerInternal, "fetching")

		// An account's word that the key is compromised does not list it.
		w.revoker.verdict, w.refusals = request.Verdict{}, 2
		w.ok(revoke(1))
		revocations := 0
		for _, r := range w.requests {
			if r.Revocation != nil && r.Revocation.List.Count() == 1 && len(r.Revocation.List.Keys()) == 0 {
				revocations++
			}
		}
		if revocations != 1 {
			t.Errorf("%d revocations of the certificate alone were submitted", revocations)
		}
	})
}

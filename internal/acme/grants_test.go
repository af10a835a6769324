package acme

import (
	"crypto/rand"
	"crypto/rsa"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

func TestGrantsThatAreMadeTogetherAreJudgedApart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := must(w.client(1).Register(w.ctx, must(rsa.GenerateKey(rand.Reader, 2048))))
		r := w.requests[w.finalized(a, "a.test").Request]
		rival := *r
		rival.Key = spki(newKey())
		candidate := func(r *request.Request, passed bool) verdict.Candidate {
			return verdict.Candidate{Parcel: seal.Ref{Door: 1}, Item: seal.Item{Request: r, ID: r.ID(w.policy), Stamp: r.Batch}, KeysPassed: passed}
		}
		kinds := []verdict.Candidate{candidate(r, true), candidate(&rival, true), candidate(r, false)}
		want := []request.Problem{request.Verdict{}.Problem, request.ServerInternal, request.BadPublicKey}
		var candidates []verdict.Candidate
		for i := range 100 { // more than one turn at the machine
			candidates = append(candidates, kinds[i%len(kinds)])
		}
		w.unfit.Store(true)
		for i, v := range w.operator(2).Desk.GrantAll(candidates) {
			if v.Problem != want[i%len(want)] {
				t.Fatalf("candidate %d gets %+v", i, v)
			}
		}
	})
}

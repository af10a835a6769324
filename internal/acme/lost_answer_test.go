package acme

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

func TestAnAnswerThatEveryResolverLosesIsNotTheCAsFault(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, lost := w.owner(), request.Refusal(request.ServerInternal, 0, verdict.LostAnswer)
		w.sitesShow(w.policy.Members(), lost, 0)
		w.refused(a.Validate(w.ctx, must(a.NewOrder(w.ctx, "a.test")), request.DNS01), 400, request.DNS.String(), verdict.LostEverywhere)
		w.sitesShow(operators(2, 3, 4), lost, 0)
		w.refused(a.Validate(w.ctx, must(a.NewOrder(w.ctx, "b.test")), request.DNS01), 500, typeServerInternal, verdict.LostAnswer)
	})
}

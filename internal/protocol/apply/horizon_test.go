package apply_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/policy"
)

func TestHistoryCoversEachRequestsOwnLifetime(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Lifetime: 3}, 7)
	for batch := range uint64(40) {
		if lifetime, ok := map[uint64]uint64{8: 7, 18: 3, 20: 5}[batch]; ok {
			var err error
			if p, err = p.Amend(policytest.Amendment(p, func(next *policy.Policy) { next.Lifetime = lifetime }), batch); err != nil {
				t.Fatal(err)
			}
		}
		want := uint64(0)
		for want+p.At(want).Lifetime+1 < batch {
			want++
		}
		if got := apply.FirstKept(p, batch); got != want {
			t.Errorf("with batch %d, the first batch kept is %d, want %d", batch, got, want)
		}
	}
}

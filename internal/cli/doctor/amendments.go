package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// amendments brings the policy up to date from the operator's own log, and holds the
// keys to it. It reports whether the operator has a seat and the keys for it.
func (e *exam) amendments(ctx context.Context) bool {
	dir := datadir.Layout(e.config.Data).Log
	if recalled := mirror.Recall(ctx, dir, e.Policy, e.CheckPledges); recalled != e.Policy {
		e.note(Warn, "amendments", "neither the policy file nor the log has all that the keys have served under", "the operator fetches them when it starts")
		e.Policy = recalled
	}
	e.Policy = logstore.ReadPolicy(dir, e.Policy)
	newest := e.Policy
	if err := e.CheckPledges(newest); err != nil {
		e.note(Fail, "keys", err, "")
		return false
	}
	e.inForce = newest.At(newest.OpenBatch(time.Now()))
	if newest.Revision() > 0 {
		e.ok("amendments", "%d, the last in force from batch %d", newest.Revision(), newest.First())
	}
	if e.inForce.Operator(e.Number) == nil {
		e.inForce = newest // a newcomer goes by the policy that admits it
	}
	if e.inForce.Operator(e.Number) == nil {
		e.note(Fail, "keys", fmt.Sprintf("an amendment has removed operator %d", e.Number), "stop the operator, and destroy its keys")
		return false
	}
	for _, p := range []*policy.Policy{e.inForce, newest} {
		if p.Operator(e.Number) != nil && e.keysUnder(p) == nil {
			e.note(Fail, "keys", fmt.Sprintf("from batch %d the policy has other keys for this operator", p.First()),
				"name the key file that the amendment lists in next_keys, and restart")
			return false
		}
	}
	return true
}

// keysUnder returns the operator's keys that p lists, or nil if it has none.
func (e *exam) keysUnder(p *policy.Policy) *keys.Keys {
	me, all := p.Operator(e.Number), e.AllKeys()
	i := slices.IndexFunc(all, func(k *keys.Keys) bool {
		return me.PeerKey.Equal(k.Public().PeerKey) && me.CosignKey.Equal(k.Public().CosignKey)
	})
	if i < 0 {
		return nil
	}
	return all[i]
}

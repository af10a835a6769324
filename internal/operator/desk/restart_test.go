package desk

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
)

func TestARestartKeepsTheRoomForSmallDomainsKeys(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		with := o.with
		with.Rations = ration.Open(nil)
		with.Rations.Turn(o.policy, 0, 1<<40)
		// list restarts the door, and has a domain list keys until the door refuses one.
		list := func(domain string, most int) (keys int) {
			d, c := New(o, with), ration.ClaimOf(revoking(domain, mtc.Hash{}))
			d.allowance.Left, c.Payer, c.Name, c.Weight = wholeShare, domain, domain, 100
			for ; keys < most; keys++ {
				if _, err := d.Charge(c); err != nil {
					break
				}
				if !with.Rations.Take(1, c.Cost) {
					t.Fatalf("after %d keys of %s, the door takes one that the operators refuse", keys, domain)
				}
			}
			return keys
		}
		before, after, small := list("provider.test", endless), list("provider.test", endless), list("small.test", 1)
		if before < 7000 || after > 3 || small != 1 {
			t.Errorf("a provider lists %d keys, and %d after a restart; a small domain lists %d", before, after, small)
		}
	})
}

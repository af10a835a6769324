package ordertest

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Describe puts a message in words. It names an order by the start of its ID.
func Describe(p *policy.Policy, message order.Message) string {
	switch m := message.(type) {
	case order.Ask:
		if m.IsBrief() {
			return fmt.Sprintf("try %v for name %d of order %.6v", m.Method, m.Name, m.Order)
		}
		return fmt.Sprintf("try %v for %s, of order %.6v", m.Method, m.Terms.Names[m.Name], m.Terms.Hash(p))
	case order.Answer:
		found := "passed, and here is my pass"
		if !m.Tried && m.Pass != (order.Pass{}) {
			return fmt.Sprintf("here is your pass for order %.6v", m.Authz.Order)
		} else if !m.Tried {
			found = "I cannot tell"
		} else if !m.Verdict.Yes() {
			found = "failed: " + m.Verdict.Detail
		}
		return fmt.Sprintf("name %d of order %.6v: %s", m.Authz.Name, m.Authz.Order, found)
	case order.Seek:
		return fmt.Sprintf("was order %.6v finalized?", m.Order)
	case order.Found:
		if m.KeyHash == (mtc.Hash{}) {
			return fmt.Sprintf("order %.6v is not finalized here", m.Order)
		}
		return fmt.Sprintf("order %.6v has key %.6v", m.Order, m.KeyHash)
	case order.Witness:
		return fmt.Sprintf("I saw order %.6v finalized by its account", m.Order)
	case order.Ping:
		return "ping"
	}
	return "pong"
}

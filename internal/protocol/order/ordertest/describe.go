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
		if !m.Tried {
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
		text := fmt.Sprintf("order %.6v has key %.6v", m.Order, m.KeyHash)
		if m.Stamped {
			text += fmt.Sprintf(" and stamp %d", m.Stamp)
		}
		return text
	case order.Announce:
		if m.Ask > 0 {
			return "store my commit number"
		}
		return "here is my commit number"
	case order.Stored:
		return "your commit number is stored"
	case order.Recall:
		return "which commit numbers do you have?"
	case order.Recalled:
		return fmt.Sprintf("here are the commit numbers of %d doors", len(m.Highest))
	case order.Postponed:
		return fmt.Sprintf("name %d waits for its host", m.Authz.Name)
	case order.Mark:
		return fmt.Sprintf("mark %d", m.Number)
	case order.Marked:
		return fmt.Sprintf("that is all up to mark %d", m.Number)
	}
	return fmt.Sprintf("%T", message)
}

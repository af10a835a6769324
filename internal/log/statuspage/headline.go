package statuspage

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/day"
)

// A headline says whether certificates are being issued, and why not.
type headline struct {
	state
	Why       []string
	Elsewhere []link
}

func (now *situation) headline() *headline {
	p, spare := now.policy, now.spare
	waited := now.time.Sub(p.Close(now.published))
	h := new(headline)
	switch {
	case now.forked:
		h.state = state{"bad", "The log has forked"}
		h.Why = []string{"A quorum has signed a window that conflicts with those shown here, so too many operators are faulty. Rely on none of it."}
	case now.heard == 0:
		h.state = state{"bad", "No operator answers"}
		h.Why = []string{"Either issuance has stopped, or this mirror cannot reach the operators.", "None has answered for " + now.age(now.since)}
	case now.halts.Stop(p):
		h.state = state{"bad", "Issuance is halted"}
		h.Why = append(now.faults(), "Certificates that are already issued stay valid. Revocation, renewal information and the log go on.")
	case spare < 0:
		h.state, h.Why = state{"bad", "Issuance has stopped"}, now.whyStopped()
	case now.stall > 0:
		h.state = state{"bad", "Issuance has stalled"}
		h.Why = append([]string{fmt.Sprintf("Enough operators are up, and yet requests have waited %s to be signed.", about(now.stall))}, now.faults()...)
	case api.Late(p, now.published, now.time):
		h.state = state{"bad", fmt.Sprintf("Batch %d is late", now.published)}
		h.Why = append([]string{fmt.Sprintf("It closed %s ago, and is not published.", about(waited))}, now.faults()...)
	case now.full:
		h.state = state{"bad", fmt.Sprintf("Batch %d is full", now.published)}
		h.Why = append([]string{"New certificates wait until it closes, at " + utc(p.Close(now.published)) + "."}, now.faults()...)
	case now.those(up).Len() < p.Quorum:
		h.state = state{"bad", "Issuance is at risk"}
		h.Why = append([]string{fmt.Sprintf("It takes %d operators, and only %d have nothing broken.", p.Quorum, now.those(up).Len())}, now.faults()...)
	case now.those(up).Len() < p.Seats() || now.unlinked != 0:
		h.state = state{"wait", "Issuing, with no operator to spare"}
		last := "If one more is lost, issuance stops."
		if spare > 0 {
			h.Text, last = "Issuing, with "+plural(uint64(spare), "operator", "operators")+" to spare", fmt.Sprintf("%d more can be lost.", spare)
		}
		if empty := p.Seats() - len(p.Operators); empty > 0 {
			last = "The consortium has " + plural(uint64(empty), "empty seat", "empty seats") + ". " + last
		}
		h.Why = append(now.faults(), last)
	default:
		h.state = state{"good", "Issuing normally"}
		h.Why = []string{fmt.Sprintf("All %d operators are up. It takes %d, so %d can be lost.", len(p.Operators), p.Quorum, spare)}
	}
	if now.behind() && now.time.Sub(p.Close(now.held)) > day.Overdue(p) {
		if h.Class != "bad" {
			h.state, h.Why = state{"wait", now.self() + " is behind"}, append([]string{h.Text + "."}, h.Why...)
		}
		h.Why, h.Elsewhere = append([]string{now.lag()}, h.Why...), now.elsewhere("")
	}
	return h
}

func (now *situation) whyStopped() []string {
	p, running := now.policy, now.those(up, impaired, cutOff).Len()
	why := []string{fmt.Sprintf("It takes %d of the %d operators, and only %d can take part.", p.Quorum, len(p.Operators), running)}
	if running >= p.Quorum {
		why = []string{fmt.Sprintf("It takes %d of the %d operators, and no %d can reach each other.", p.Quorum, len(p.Operators), p.Quorum)}
	}
	since := slices.MinFunc([]time.Time{now.since, p.Close(now.published), now.time.Add(-now.apart)}, time.Time.Compare)
	why = append(slices.Concat(why, now.whyHalted(), now.name(unreachable, recovering, failing)), "It has been stopped for "+now.age(since))
	if now.own != nil && now.heard == 1 && running <= 1 {
		why = append(why, "If the fault is in this operator's own network, the others may be issuing without it.")
	}
	return append(why, "Certificates that are already issued stay valid.", needsReceipt)
}

// age ends a sentence on how long something has lasted.
func (now *situation) age(since time.Time) string {
	return fmt.Sprintf("at least %s, since %s.", about(now.time.Sub(since)), utc(since))
}

func (now *situation) whyHalted() (sentences []string) {
	for number := range now.halts.Operators().All() {
		sentences = append(sentences, fmt.Sprintf("Operator %d has halted, and says: %.200q.", number, now.halts[number]))
	}
	return sentences
}

func (now *situation) faults() []string {
	sentences := append(now.whyHalted(), now.name(unreachable, cutOff, recovering, failing, impaired)...)
	if now.unlinked != 0 {
		sentences = append(sentences, fmt.Sprintf("Links between operators are down, at %v.", now.unlinked))
	}
	return sentences
}

// name says which operators are in each of the conditions.
func (now *situation) name(conditions ...condition) (sentences []string) {
	for _, c := range conditions {
		if those := now.those(c); those.Len() == 1 {
			sentences = append(sentences, fmt.Sprintf("Operator %v is %s.", those, c))
		} else if those.Len() > 1 {
			sentences = append(sentences, fmt.Sprintf("Operators %v are %s.", those, c))
		}
		for number := range now.those(c).All() {
			if reason := now.reasons[number]; reason != "" {
				sentences = append(sentences, fmt.Sprintf("Operator %d says: %.160s.", number, reason))
			}
		}
	}
	return sentences
}

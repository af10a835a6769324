package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/policy"
)

// Halts has the reasons of the operators that have halted, by number. Such an operator
// endorses no new certificate, and does all else. Each reason is its operator's own word.
type Halts map[int]string

// Add notes an operator's reason, unless that is "".
func (h Halts) Add(operator int, reason string) {
	if reason != "" {
		h[operator] = reason
	}
}

// Operators returns those that have halted.
func (h Halts) Operators() (all policy.Set) {
	for operator := range h {
		all = all.With(operator)
	}
	return all
}

// Stop reports whether the halts alone leave less than a quorum.
func (h Halts) Stop(p *policy.Policy) bool { return (p.Members() &^ h.Operators()).Len() < p.Quorum }

// String says who has halted and why, in one line that is safe to print.
func (h Halts) String() string {
	giving := map[string]policy.Set{}
	for operator, reason := range h {
		giving[reason] = giving[reason].With(operator)
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(giving)) {
		who := "operators %v have halted: %.200q"
		if giving[reason].Len() == 1 {
			who = "operator %v has halted: %.200q"
		}
		parts = append(parts, fmt.Sprintf(who, giving[reason], reason))
	}
	return strings.Join(parts, "; ")
}

// Halts returns those that the operator knows of, with its own.
func (h *Health) Halts() Halts {
	all := Halts{}
	for _, peer := range h.Peers {
		if peer.Operator >= 1 && peer.Operator <= policy.MaxOperator {
			all.Add(peer.Operator, peer.Halted)
		}
	}
	all.Add(h.Operator, h.Halted)
	return all
}

// Issuing returns the operators that are taking part and have not halted, as this one sees it.
func (h *Health) Issuing() policy.Set { return h.Active() &^ h.Halts().Operators() }

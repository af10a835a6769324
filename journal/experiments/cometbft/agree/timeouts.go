package agree

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Timeouts are how long a round waits.
type Timeouts struct {
	// From its start: for a proposal, for what the proposal names, and at least
	// for a quorum of prevotes that agree.
	Proposal, Data, Prevotes time.Duration
	// From a quorum of votes that differ, for the rest of them.
	Votes time.Duration
}

// TimeoutsOf returns the timeouts of a round. Those of a hasty one are just long
// enough across continents. If the round after those fails too, the network must
// be slow, and they grow without bound.
func TimeoutsOf(p *policy.Policy, round int) Timeouts {
	const ms = time.Millisecond
	if hasty(p, round) {
		return Timeouts{Proposal: 400 * ms, Data: 600 * ms, Prevotes: 600 * ms, Votes: 100 * ms}
	}
	unit := time.Duration(max(1, 2*(round-p.Faults()))) * 250 * ms
	return Timeouts{Proposal: 3 * unit, Data: 3 * unit, Votes: unit}
}

// hasty reports whether a round is left at the first sign that it has failed.
// Faulty leaders can explain the failure of f rounds, and waiting only rewards
// them. Safety never depends on when a round is left, and the paper's argument
// for liveness holds for all the later ones.
func hasty(p *policy.Policy, round int) bool { return round < p.Faults() }

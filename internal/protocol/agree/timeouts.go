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

// maxUnit bounds what a dead or mute leader costs after many failed rounds. It need allow only for
// the trip of a vote, since parcels go on being fetched from round to round.
const maxUnit = 30 * time.Second

// TimeoutsOf returns the timeouts of a round. A round has syncs in it, so even a hasty one allows for
// slow disks, and for four steps as they have lately been. If the round after those fails too,
// the network must be slow, and they grow.
func TimeoutsOf(p *policy.Policy, round int, step time.Duration) Timeouts {
	unit := max(p.Tick(), 500*time.Millisecond, 4*step) * time.Duration(1+max(0, round-p.Faults()))
	unit = min(unit, maxUnit)
	return Timeouts{Proposal: unit * 3 / 4, Data: unit, Prevotes: unit, Votes: unit / 4}
}

// hasty reports whether a round is left at the first sign that it has failed.
// Faulty leaders can explain the failure of f rounds, and waiting only rewards
// them. Safety never depends on when a round is left, and the paper's argument
// for liveness holds for all the later ones.
func hasty(p *policy.Policy, round int) bool { return round < p.Faults() }

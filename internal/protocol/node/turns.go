package node

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// usualTimeout is the longest that a validator waits for a site, by default.
	usualTimeout = 30 * time.Second
	// followTime is enough for a scout to check a prompt site, and then for its followers to.
	followTime = 3 * time.Second
)

// turns shares each parcel's checks among the operators. Nothing but speed and
// cost depends on their agreeing.
//
// The parcel's name puts the team in an order. The first f+1 are its scouts, and
// check it at once. The others follow at the first yes, so junk costs the
// consortium f+1 checks and no more: that many noes settle it. Two liars among the
// scouts still leave an honest yes, and if no scout speaks the others go in time
// anyway. Those beyond the quorum put the parcel behind the rest of its batch.
// When CPU is short they then mostly find it decided.
type turns struct {
	*env
	peers  *peers
	signer *signer

	absent   policy.Set // those who have lately been down
	forkers  policy.Set // of the live lanes: a cut may lack their verdicts
	pardonAt time.Time
}

// A turn is an operator's part in checking one parcel.
type turn int

const (
	scout turn = iota
	follow
	reserve
)

// team returns those who can be expected to give verdicts and to sign the next window.
func (t *turns) team() policy.Set { return t.signer.team() &^ t.absent }

// enough reports whether an entry with these validators would verify at once. A yes
// from one that has died since, or has forked its lane, is worth nothing.
func (t *turns) enough(validators policy.Set) bool {
	return (validators & t.team() &^ t.forkers).Len() >= t.Policy.Quorum
}

// callRoll reports whether the team has changed. An operator leaves it at once,
// and comes back only now and then, since each change costs a review of all checks.
func (t *turns) callRoll() (changed bool) {
	absent := t.peers.absent()
	if t.now.Before(t.pardonAt) {
		absent |= t.absent
	} else {
		t.pardonAt = t.now.Add(min(t.Policy.Period/16, 10*time.Second))
	}
	changed, t.absent = absent != t.absent, absent
	return changed
}

func (t *turns) turnAt(p *parcel) turn {
	team := t.team()
	place := slices.Index(slices.Collect(team.All()), t.Self)
	if place < 0 {
		return follow
	}
	switch place = (place + int(binary.BigEndian.Uint16(p.Name[:]))) % team.Len(); {
	case place <= t.Policy.Faults():
		return scout
	case place < t.Policy.Quorum:
		return follow
	}
	return reserve
}

// headStart returns how long the scouts have for a parcel of a batch: time to get
// through what they have promised, and then to find a site silent. One of them
// is honest, so a good request rarely waits for it to run out.
func (t *turns) headStart(batch uint64, idle bool) time.Duration {
	period := t.Policy.Period
	timeout, untilClose := min(usualTimeout, period/2), t.Policy.Close(batch).Sub(t.clock)
	if untilClose < min(period/16, followTime) && idle {
		return 0 // A prompt site should not miss the close for it.
	}
	start := 3 * timeout
	if !idle {
		start += line.HoldSpan(period)
	}
	return min(start, untilClose+period/4)
}

package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
)

// An overview is the page's front.
type overview struct {
	State     state
	Countdown countdown
	// Refresh is the seconds until the page reloads itself, or 0 for never.
	Refresh int

	// The rest is empty before the first batch.
	Newest      *summary
	First       uint64
	LiveEntries uint64
	Slots       int // the charts' width, in batches
	Size, Delay chart
	Operators   []operatorRow
}

// A state is a headline, and the class that colours it.
type state struct{ Class, Text string }

// A countdown is an animation of one period's length, which is Elapsed seconds
// in. It repeats, as the closes do, so it stays right without a reload.
type countdown struct {
	Close   time.Time
	Length  int
	Elapsed float64
}

func (s *server) overview(now time.Time, health *api.Health, live bool) *overview {
	p, latest := s.policy, s.store.Latest()
	closes := p.Close(p.OpenBatch(now))
	left := closes.Sub(now)
	length := max(p.Period, left.Truncate(time.Second)+time.Second) // longer before the start
	o := &overview{Countdown: countdown{Close: closes, Length: int(length.Seconds()), Elapsed: (length - left).Seconds()}}
	if live {
		o.Refresh = int(min(left+2*time.Second, 30*time.Second).Seconds())
	}
	if latest == nil {
		o.State = stateOf(p, 0, now)
		return o
	}

	batches := s.history.of(latest)
	o.State = stateOf(p, latest.Number+1, now)
	o.Newest, o.First = &batches[len(batches)-1], latest.First()
	o.Slots = len(batches)
	for _, b := range batches {
		o.LiveEntries += b.Size
	}
	o.Size, o.Delay = sizeChart(p, batches), delayChart(batches)
	for _, op := range p.Operators {
		o.Operators = append(o.Operators, newOperatorRow(op, batches, health))
	}
	return o
}

// stateOf says how the next batch to be published stands against its deadline.
func stateOf(p *policy.Policy, next uint64, now time.Time) state {
	waited := now.Sub(p.Close(next))
	switch {
	case waited < 0:
		return state{"good", "Up to date"}
	case waited <= min(api.Deadline, p.Period):
		return state{"wait", fmt.Sprintf("Waiting for batch %d", next)}
	}
	return state{"bad", fmt.Sprintf("Late: batch %d closed %v ago", next, waited.Round(time.Second))}
}

// warnings lists what every viewer should know. health is nil at a mirror.
func (s *server) warnings(health *api.Health) (warnings []string) {
	if suffixes := s.policy.TestSuffixes; len(suffixes) > 0 {
		warnings = append(warnings, "A test consortium: it certifies names under ."+strings.Join(suffixes, ", .")+".")
	}
	progress := s.store.Progress()
	if progress.Forks > 0 {
		warnings = append(warnings, "The log has forked: a quorum has signed a window that conflicts with those shown here.")
	}
	if progress.Gaps > 0 {
		warnings = append(warnings, "This copy of the log still lacks "+plural(progress.Gaps, "batch", "batches")+".")
	}
	if health == nil {
		return warnings
	}
	if len(health.Allowances) > 0 {
		warnings = append(warnings, "Settings meant only for tests are on: "+strings.Join(health.Allowances, "; ")+".")
	}
	if health.Failing != "" {
		warnings = append(warnings, "This operator's "+health.Failing+" is failing.")
	}
	if health.Recovering {
		warnings = append(warnings, "This operator is recovering, and takes no part in issuance yet.")
	}
	if health.Evidence > 0 {
		warnings = append(warnings, "This operator holds proof that an operator has lied: see "+api.PathEvidence+".")
	}
	return warnings
}

// An operatorRow is one operator's part in the live batches.
type operatorRow struct {
	policy.Operator
	Link              state // as this operator sees it; empty at a mirror
	Signed, Validated strip
}

func newOperatorRow(op policy.Operator, batches []summary, health *api.Health) operatorRow {
	return operatorRow{
		Operator: op,
		Link:     linkOf(op.Number, health),
		Signed: newStrip(batches, func(b *summary) (part, whole int) {
			if b.signers.Has(op.Number) {
				part = 1
			}
			return part, min(b.signers.Len(), 1)
		}),
		Validated: newStrip(batches, func(b *summary) (part, whole int) { return b.validated[op.Number], b.sampled }),
	}
}

func linkOf(operator int, health *api.Health) state {
	if health == nil {
		return state{}
	}
	i := slices.IndexFunc(health.Peers, func(peer api.Peer) bool { return peer.Operator == operator })
	switch {
	case operator == health.Operator:
		return state{"plain", "this one"}
	case i < 0 || !health.Peers[i].Up:
		return state{"bad", "unreachable"}
	case health.Peers[i].Recovering:
		return state{"wait", "recovering"}
	}
	return state{"good", "up"}
}

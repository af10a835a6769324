package survey

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// What is worth a warning. deploy/alerts.yml has the same limits.
const (
	// MaxClockOffset is far below what does harm, and far above what NTP leaves.
	MaxClockOffset  = 2 * time.Second
	maxDisagreement = 0.05
	minVerdicts     = 100
)

func (r *Report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

func (r *Report) warn(format string, args ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...))
}

// judge fills in all that follows from the answers together.
func (r *Report) judge(p *policy.Policy, sources []*Source) {
	r.Problems, r.Warnings = []string{}, []string{}
	view := r.merge(sources)
	if len(view) > 0 {
		w := view[0]
		r.Window = &Window{w.Number, w.Hash(), p.Close(w.Number), w.Batches[len(w.Batches)-1].Size(), w.Signers()}
	}
	var next uint64
	if r.NextBatch = r.findNext(p); r.NextBatch == nil {
		r.problem("no operator can say which batches are published")
	} else {
		next = *r.NextBatch
		if r.NextClose = new(p.Close(next)); api.Late(p, next, r.Time) {
			r.problem("batch %d closed %v ago and is not published", next, r.Time.Sub(*r.NextClose).Round(time.Second))
		}
	}
	for _, s := range sources {
		var has uint64
		if s.Serves != nil {
			has = *s.Serves + 1
		}
		if (s.State == OK || s.State == Halted || s.State == Isolated || s.State == Impaired) && has+1 < next {
			s.State = Behind
		}
	}
	count := map[State]int{}
	var reports []*api.Health
	var ready policy.Set
	halts := api.Halts{}
	for i := range r.Operators {
		o := &r.Operators[i]
		if o.Health != nil {
			reports = append(reports, o.Health)
			halts.Add(o.Number, o.Health.Halted)
		}
		r.appraise(o, view, next)
		state := o.State
		if state == Behind && o.Serves != nil && *o.Serves+1 == next && api.Late(p, next, r.Time) {
			state = OK // it lacks only what all lack, which is a problem already
		}
		if count[state]++; state == OK || state == Impaired || state == Stalled {
			ready = ready.With(o.Number)
		}
	}
	ready &^= halts.Operators()
	spare, unlinked := api.Spare(p, ready, reports)
	if unlinked != 0 {
		r.warn("links between operators are down, at %v", unlinked)
	}
	for number := range halts.Operators().All() {
		r.warn("%v", api.Halts{number: halts[number]})
	}
	switch stall := api.Stall(p, reports); {
	case halts.Stop(p):
		r.problem("issuance is halted, by operators %v", halts.Operators())
	case spare < 0:
		r.problem("no quorum: it takes %d operators, and %d are ready, with %d more waiting for peers", p.Quorum, ready.Len(), count[Isolated]+count[Recovering])
	case stall > 0:
		r.problem("issuance has stalled: requests have waited %v for a slice", stall.Round(time.Second))
	case count[OK] < p.Quorum:
		r.problem("it takes %d operators, and only %d have nothing broken", p.Quorum, count[OK])
	case spare == 0:
		r.warn("no spare operator: one more failure stops issuance")
	}
	if api.BatchIsFull(p, reports) {
		r.problem("the open batch has reached its capacity: new certificates wait for its close")
	}
	r.noteProvenFork(p)
	for _, m := range r.Mirrors {
		r.warnOfState("mirror "+m.URL, m)
	}
	r.Healthy = len(r.Problems) == 0
}

// noteProvenFork tells of two conflicting windows or slices in an operator's evidence. They may both
// be older than any that is served. Slices need no quorum to be evidence, so their signers are counted.
func (r *Report) noteProvenFork(p *policy.Policy) {
	isFork := func(f evidence.Finding) bool {
		return f.Kind == "windows" || f.Kind == "slices" && f.Operators.Len() > p.Faults()
	}
	for _, o := range r.Operators {
		if i := slices.IndexFunc(o.Proves, isFork); i >= 0 {
			r.problem("the log has forked: operator %d has conflicting signed %s for batch %d", o.Number, o.Proves[i].Kind, o.Proves[i].Batch)
			return
		}
	}
}

// findNext returns the first batch that is not published, or nil. Operators that are
// catching up serve no window, which does not mean that there is none.
func (r *Report) findNext(p *policy.Policy) *uint64 {
	var next uint64
	if r.Window != nil {
		next = r.Window.Number + 1
	}
	var said []uint64
	caughtUp := 0
	for _, o := range r.Operators {
		if o.Serves != nil {
			return &next
		} else if o.Health != nil {
			if said = append(said, o.Health.Published); !o.Health.Recovering {
				caughtUp++
			}
		}
	}
	if word := Median(said); word != nil && *word > next {
		r.Hearsay = true
		return word
	}
	if next == 0 && caughtUp <= p.Faults() && r.Time.After(p.Close(0)) {
		return nil
	}
	return &next
}

// describeMembership tells of seats that are empty, and of an amendment on its way.
func (r *Report) describeMembership(inForce, newest *policy.Policy) {
	if held := len(inForce.Operators); held < inForce.Seats() {
		r.warn("only %d of the %d seats are filled, and it still takes %d operators", held, inForce.Seats(), inForce.Quorum)
	}
	if newest.Revision() > inForce.Revision() || newest.Revision() > 0 && r.NextBatch != nil && *r.NextBatch == newest.First() {
		r.Amendment = &Amendment{newest.Revision(), newest.First(), newest.Opening(newest.First()), newest.Changes()}
	}
}

// merge returns the view of all that the sources serve, less what conflicts.
func (r *Report) merge(sources []*Source) window.View {
	var windows []*window.Signed
	for _, s := range sources {
		for _, w := range s.view {
			if i := slices.IndexFunc(windows, func(held *window.Signed) bool { return verify.CheckAgreement(held, w) != nil }); i >= 0 {
				r.problem("the log has forked: window %d from %s contradicts window %d from another source", w.Number, s.URL, windows[i].Number)
				break
			}
			windows = append(windows, w)
		}
	}
	return window.NewView(windows...)
}

func (r *Report) warnOfState(who string, s Source) {
	r.warnOfExpiry(who, s)
	if s.Error != "" {
		r.warn("%s is %s: %s", who, s.State, s.Error)
	} else if s.State != OK && s.State != Halted {
		r.warn("%s is %s", who, s.State)
	}
}

// appraise adds to o what the windows and the other operators say of it.
func (r *Report) appraise(o *Operator, view window.View, next uint64) {
	who := fmt.Sprint("operator ", o.Number)
	r.warnOfState(who, o.Source)
	for _, w := range o.workers() {
		if w.State != api.WorkerOK {
			r.warn("%s's worker %v", who, w)
		}
	}
	if i := slices.IndexFunc(view, func(w *window.Signed) bool { return w.Signers().Has(o.Number) }); i >= 0 {
		o.Signed = &view[i].Number
	}
	if o.State == OK && next > 2 && (o.Signed == nil || *o.Signed+2 < next) {
		r.warn("%s has signed neither of the last two windows", who)
	}

	var offsets []time.Duration
	var shares []float64
	for _, seen := range r.sightings(o.Number) {
		if seen.Up {
			offsets = append(offsets, seen.ClockOffset)
		}
		if seen.Verdicts >= minVerdicts {
			shares = append(shares, float64(seen.Disagreements)/float64(seen.Verdicts))
		}
	}
	if o.ClockOffset = Median(offsets); o.ClockOffset != nil && o.ClockOffset.Abs() > MaxClockOffset {
		r.warn("%s has a clock that is %s", who, Skew(*o.ClockOffset))
	}
	if o.Disagreement = Median(shares); o.Disagreement != nil && *o.Disagreement > maxDisagreement {
		r.warn("%s went against the outcome in %.0f%% of its verdicts", who, 100**o.Disagreement)
	}
	if o.proofsUnread {
		r.warn("%s claims evidence of lying, which could not be fetched", who)
	} else if o.Health != nil && o.Health.Evidence > 0 && len(o.Proves) == 0 {
		r.warn("%s claims evidence of lying, and shows none that holds", who)
	}
	for _, holder := range r.Operators {
		if i := slices.IndexFunc(holder.Proves, func(f evidence.Finding) bool { return f.Operators.Has(o.Number) }); i >= 0 {
			r.warn("%s signed conflicting %s for batch %d: operator %d has the proof, and it holds", who, holder.Proves[i].Kind, holder.Proves[i].Batch, holder.Number)
			break
		}
	}
}

// maxWorkers keeps one operator from filling the screen.
const maxWorkers = 64

// workers returns those that an operator says it has.
func (o *Operator) workers() []api.Worker {
	if o.Health == nil {
		return nil
	}
	return o.Health.Workers[:min(len(o.Health.Workers), maxWorkers)]
}

// sightings returns what each of the others says of an operator, once each.
func (r *Report) sightings(number int) []api.Peer {
	var all []api.Peer
	for _, o := range r.Operators {
		if o.Health == nil || o.Number == number {
			continue
		}
		if i := slices.IndexFunc(o.Health.Peers, func(p api.Peer) bool { return p.Operator == number }); i >= 0 {
			all = append(all, o.Health.Peers[i])
		}
	}
	return all
}

// Median sorts values and returns the middle one, or nil if there is none.
func Median[T cmp.Ordered](values []T) *T {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return &values[len(values)/2]
}

// Skew puts a clock's offset into words, such as "1.5s behind".
func Skew(offset time.Duration) string {
	switch offset = offset.Round(time.Millisecond); {
	case offset < 0:
		return offset.Abs().String() + " behind"
	case offset > 0:
		return offset.String() + " ahead"
	}
	return "in step"
}

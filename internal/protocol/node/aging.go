package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// ageMargin is how long before the tally would ignore a yes this operator
	// stops counting on it. It covers a close, [tally.Lead] and the spread of honest clocks.
	ageMargin = 30 * time.Minute
	// agePace is how often the yeses' dates are looked at.
	agePace = 5 * time.Minute
	// dateSpread is how far a yes's date may be from that of its record's first.
	dateSpread = 15 * time.Minute
)

// horizon returns the date of the oldest yes that this operator counts on.
func (e *env) horizon() int64 { return e.clock.Add(ageMargin - tally.MaxAge).Unix() }

// yeses are this operator's own, with the dates of their CAA checks. A yes keeps
// its date when it is said again: only another check gives it a new one.
type yeses struct {
	// Those that wait for the next record.
	ids   []request.ID
	dates []int64

	said []int64 // by slot, the date of the last that is in a lane

	// expired are the requests whose yes has grown too old, until their CAA check
	// has a verdict. Control of their names has been shown, and is not asked again.
	expired   map[request.ID]bool
	renewedAt time.Time // when it last gained or lost one
	urgent    bool      // a yes was too old when it was given

	since uint64 // the first batch whose keys these may rest on: see checks.disown
}

// ancient is the oldest date that a record can have: zero stands for none.
const ancient = 1

func (y *yeses) add(id request.ID, date int64) {
	y.ids, y.dates = append(y.ids, id), append(y.dates, max(date, ancient))
}

// front moves to the front of the queue the yeses for one record, and returns
// them with their oldest date. A record has one date, so an old yes must not
// share it with fresh ones.
func (y *yeses) front() (ids []request.ID, date int64) {
	if len(y.ids) == 0 {
		return nil, 0
	}
	first, count := y.dates[0], 0
	for i := range min(len(y.ids), lane.MaxVerdicts) {
		if (time.Duration(y.dates[i]-first) * time.Second).Abs() <= dateSpread {
			y.ids[i], y.ids[count] = y.ids[count], y.ids[i]
			y.dates[i], y.dates[count] = y.dates[count], y.dates[i]
			count++
		}
	}
	return y.ids[:count], slices.Min(y.dates[:count])
}

func (y *yeses) pop(count int) { y.ids, y.dates = y.ids[count:], y.dates[count:] }

// noteSaid takes a link of this operator's lane.
func (y *yeses) noteSaid(link *lane.Link) {
	for _, slot := range link.Yes {
		y.said = append(y.said, make([]int64, max(0, int(slot)+1-len(y.said)))...)
		y.said[slot] = link.Checked
	}
}

// repeat queues a yes that this operator has said before. If it has lost the date, with
// a disk or at a change of keys, the check may be of any age. The yes then counts for
// nothing, and [aging] has CAA checked again unless a dated one still counts.
func (y *yeses) repeat(id request.ID, slot lane.Slot) {
	date := int64(ancient)
	if int(slot) < len(y.said) {
		date = max(date, y.said[slot])
	}
	y.urgent = y.urgent || date == ancient
	y.add(id, date)
}

// forget keeps a slot's next request from taking the date of its last.
func (y *yeses) forget(slot lane.Slot) {
	if int(slot) < len(y.said) {
		y.said[slot] = 0
	}
}

// endRenewal notes that a request's check has a verdict, or needs none.
func (y *yeses) endRenewal(id request.ID, now time.Time) {
	if y.expired[id] {
		delete(y.expired, id)
		y.renewedAt = now
	}
}

// aging forgets the yeses that the next tally would ignore, and has this
// operator's own checked again. It finds work only after hours of outage.
type aging struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	checks *checks
	writer *writer

	lookedAt time.Time // by the wall clock alone, as dates are: the monotonic one stops while a machine is suspended
	batch    uint64    // that was next at the time
}

func (a *aging) review() {
	own, next := &a.checks.yes, a.signer.next()
	recent := a.batch == next && a.clock.Sub(a.lookedAt).Abs() < agePace && !own.urgent
	// Without a quorum nothing is reported, and days of renewals would fill the lane.
	if recent || a.peers.recovering() || !a.peers.atWork || !a.carry.active() {
		return
	}
	a.lookedAt, a.batch, own.urgent = a.clock.Round(0), next, false
	a.lanes.Horizon = a.horizon() // Operators that return say their old yeses again, which must end no wait.
	maps.DeleteFunc(own.expired, func(id request.ID, _ bool) bool { return id.Batch()+a.Policy.At(id.Batch()).Lifetime < next })
	if a.oldest() < a.horizon() {
		a.writer.flush()
		a.expire()
		a.adoptRevocations()
	}
}

// liveTips returns the tips of the lanes that any later cut can name.
func (a *aging) liveTips() []*lane.Link { return a.lanes.Tips(a.signer.floor(), a.signer.next()+1) }

// oldest returns a date that no yes of any use is older than.
func (a *aging) oldest() int64 {
	dates := append([]int64{a.clock.Unix()}, a.checks.yes.dates...)
	for _, tip := range a.liveTips() {
		dates = append(dates, tip.Oldest)
	}
	if last := a.signer.history.Last(); last != nil {
		dates = append(dates, last.Oldest(a.Policy))
	}
	return slices.Min(dates)
}

func (a *aging) expire() {
	own, before := &a.checks.yes, len(a.checks.yes.expired)
	for i, fresh := range a.fresh() {
		slot := lane.Slot(i)
		r := a.lanes.At(slot)
		if a.lanes.IsTallied(slot) && !a.carry.isOpen(slot) {
			continue
		}
		if (r.Yes &^ fresh &^ r.No).Has(a.Self) && r.Parcel != nil && a.lanes.ownsWord(a.signer.next()) {
			if own.expired == nil {
				own.expired = map[request.ID]bool{}
			}
			own.expired[r.ID] = true
		}
		r.Yes &= fresh
	}
	if len(own.expired) > before {
		own.renewedAt = a.now
		a.Log.Info("checking CAA again, for verdicts that have grown too old", "requests", len(own.expired))
		for _, c := range a.lanes.Parcels() {
			a.checks.want(a.lanes.parcels[c.Name])
		}
	}
	a.checks.reviewAll()
}

// fresh returns, by slot, the operators whose yes is in a live lane or in the last
// outcome list, and is young enough.
func (a *aging) fresh() []policy.Set {
	horizon, fresh := a.horizon(), make([]policy.Set, a.lanes.Tallied().Cap())
	for _, link := range a.liveTips() {
		for ; link != nil; link = link.Up {
			if link.Checked < horizon {
				continue
			}
			for _, slot := range link.Yes {
				fresh[slot] = fresh[slot].With(link.Operator)
			}
		}
	}
	last := a.signer.history.Last()
	if last == nil {
		return fresh
	}
	for o := range last.Carried(a.Policy) {
		slot, ok := a.lanes.Find(o.ID)
		for operator := range o.Yes.All() {
			if ok && last.DateOf(a.Policy, operator, o) >= horizon {
				fresh[slot] = fresh[slot].With(operator)
			}
		}
	}
	return fresh
}

// renewing reports whether a report should wait for CAA checks. It does for as
// long as they keep ending, since each may save a good request.
func (a *aging) renewing() bool {
	own := &a.checks.yes
	return len(own.expired) > 0 && !a.due(own.renewedAt.Add(a.Policy.Patience))
}

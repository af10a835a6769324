// Package line decides how much work an operator takes on, and in what order the
// rest gets its turn. It has no I/O and no clock, and nothing in it is safe for
// concurrent use.
//
//	rule.go    how many names may wait to start: as many as have lately started
//	sockets.go who may start names while sockets are short
//	line.go    the places of those who wait at a front door
//	queue.go   the calls that wait for its CPU, or to start an order
//	flow.go    the order in which they take turns
//	record.go  whose last requests passed
//	orders.go  the line as the ACME server sees it
package line

import (
	"cmp"
	"slices"
	"time"
)

const (
	// paceSpan is how far back a line looks to say how fast it moves.
	paceSpan = 10 * time.Second
	// maxAway is the longest that an owner is told to stay away.
	maxAway = 2 * time.Minute
	// grace is how late an owner may come back, and still have its place.
	grace = time.Minute
)

// An Owner is who takes turns. Source is a client's address or prefix, and Account
// is the thumbprint that ends its account's URL.
type Owner struct{ Source, Account string }

// Weights are the turns that an owner's source and account get, where others get one.
// Source is zero for an account that takes turns apart from its sources.
type Weights struct {
	Source, Account float64
	Disk            float64 // its parts of the disk, if it has a limit of its own
	Customer        string  // if the account shares those turns with others
}

// A Ticket is the hash of a request's bytes, proof and all. Whoever brings the same
// bytes again has the same place, and a proof that is known to be good.
type Ticket [32]byte

// A Place is one request's or order's, and carries a T for the line's user.
type Place[T any] struct {
	Owner
	Ticket Ticket // zero if its owner never goes away
	Names  int
	Value  T

	leaf     flow[T]
	standing Standing
	joined   time.Time
	due      int       // the count of turns at which its own is expected
	expires  time.Time // zero while its owner is calling
}

// Waiting reports whether the place is in a line.
func (p *Place[T]) Waiting() bool { return p.leaf.parent != nil }

// Standing returns that in which the place takes its turn.
func (p *Place[T]) Standing() Standing { return p.standing }

// Joined returns when the place was first taken.
func (p *Place[T]) Joined() time.Time { return p.joined }

// A Line has the places at one front door that wait for one kind of room. Only a place
// whose owner is calling gets a turn. The others keep their seniority.
type Line[T any] struct {
	size   int
	record *Record
	weigh  func(Owner) Weights

	flows   flows[T]
	tickets map[Ticket]*Place[T]

	turns   int
	pace    Recent
	began   time.Time // when it was last empty
	spareAt time.Time // when a turn last found nobody calling
	sweepAt time.Time
}

// New returns a line with room for so many places.
func New[T any](size int, record *Record, weigh func(Owner) Weights) *Line[T] {
	return &Line[T]{
		size: size, record: record, weigh: weigh, pace: Recent{Span: paceSpan},
		flows: flows[T]{byKey: map[flowKey[T]]*flow[T]{}}, tickets: map[Ticket]*Place[T]{},
	}
}

// Len returns the number of places.
func (l *Line[T]) Len() int { return l.flows.root.places }

// Age returns for how long the line has not been empty.
func (l *Line[T]) Age(now time.Time) time.Duration { return now.Sub(l.began) }

// Find returns the place that a ticket is for, or nil.
func (l *Line[T]) Find(t Ticket) *Place[T] { return l.tickets[t] }

// Admits reports whether Join would give an owner a place.
func (l *Line[T]) Admits(o Owner) bool {
	return l.Len() < l.size || l.flows.victim(l.path(o, l.record.Standing(o))) != nil
}

// Join takes a new place, whose owner is calling. A full line drops one, which it
// returns: the newest of whoever is furthest over its weight. That may be p.
func (l *Line[T]) Join(now time.Time, p *Place[T]) (dropped *Place[T]) {
	p.joined, p.standing = now, l.record.Standing(p.Owner)
	path := l.path(p.Owner, p.standing)
	if l.Len() >= l.size {
		if dropped = l.flows.victim(path); dropped == nil {
			return p
		}
		l.Leave(dropped)
	}
	l.insert(now, p, path, false)
	return dropped
}

// Restore puts back, at the front, a place whose turn came to nothing. Its owner is
// calling. It does nothing if the line is full, or its ticket has another place by now.
func (l *Line[T]) Restore(now time.Time, p *Place[T]) {
	if l.Len() < l.size && l.tickets[p.Ticket] == nil {
		l.insert(now, p, l.path(p.Owner, p.standing), true)
	}
}

func (l *Line[T]) insert(now time.Time, p *Place[T], path path, front bool) {
	if l.Len() == 0 {
		l.began = now
	}
	p.due, p.expires = l.turns, time.Time{}
	if !front {
		p.due += l.flows.ahead(path)
	}
	l.flows.add(p, path, front)
	if p.Ticket != (Ticket{}) {
		l.tickets[p.Ticket] = p
	}
}

// Leave gives up a place, if it is in the line.
func (l *Line[T]) Leave(p *Place[T]) {
	if p.Waiting() {
		l.flows.remove(p)
		delete(l.tickets, p.Ticket)
	}
}

// ComeBack returns when a place's owner should call again: a little before its turn.
// While a burst is young the line is still gathering pace, so that is never more than
// twice what the owner has waited.
func (l *Line[T]) ComeBack(now time.Time, p *Place[T]) time.Duration {
	return min(l.timeFor(now, min(p.due-l.turns, l.Len()))*3/4, 2*now.Sub(p.joined), maxAway).Round(time.Millisecond)
}

// Away says that a place's owner has stopped calling, and has been told ComeBack.
func (l *Line[T]) Away(now time.Time, p *Place[T]) {
	p.expires = now.Add(l.ComeBack(now, p) + grace)
	l.Pause(p)
}

// Pause passes over a place until Back is called.
func (l *Line[T]) Pause(p *Place[T]) { p.leaf.setCalling(false) }

// Back says that a place's owner is calling again. If its account has passed or failed
// meanwhile, the place moves to those of its kind.
func (l *Line[T]) Back(now time.Time, p *Place[T]) {
	if standing := l.record.ofAccount(p.Account); standing != Unknown && standing != p.standing {
		l.move(now, p, standing)
	}
	p.expires = time.Time{}
	p.leaf.setCalling(true)
}

func (l *Line[T]) move(now time.Time, p *Place[T], to Standing) {
	l.flows.remove(p)
	p.standing = to
	l.insert(now, p, l.path(p.Owner, to), false)
}

func (l *Line[T]) calling(s Standing) bool {
	f := l.flows.byKey[flowKey[T]{&l.flows.root, standings[s].key}]
	return f != nil && f.tagIndex >= 0
}

// Next removes and returns the place whose turn it is, or nil unless an owner is calling whose standing fits.
// The turn may be another's, so those that do not fit keep their share beside the rest, but take nothing that is spare.
func (l *Line[T]) Next(now time.Time, fits func(Standing) bool) *Place[T] {
	l.First(now)
	all := []Standing{Passed, Unknown, Failed}
	if !slices.ContainsFunc(all, l.calling) {
		l.spareAt = now
	}
	if !slices.ContainsFunc(all, func(s Standing) bool { return l.calling(s) && fits(s) }) {
		return nil
	}
	return l.Take(now)
}

// First returns the place whose turn it is, or nil if no owner is calling.
func (l *Line[T]) First(now time.Time) *Place[T] {
	// One failure gives away all the places that a new account has taken.
	for p := l.flows.first(); p != nil && p.standing != Failed && l.record.ofAccount(p.Account) == Failed; p = l.flows.first() {
		l.move(now, p, Failed)
	}
	return l.flows.first()
}

// Take removes and returns the place that [Line.First] has just returned.
func (l *Line[T]) Take(now time.Time) *Place[T] {
	p := l.flows.next()
	if p != nil {
		l.Leave(p)
		l.turns++
		l.pace.Add(now, 1)
	}
	return p
}

// Sweep drops the places whose owners have not come back. It does so now and then,
// however often it is called.
func (l *Line[T]) Sweep(now time.Time) {
	if now.Before(l.sweepAt) {
		return
	}
	l.sweepAt = now.Add(grace / 8)
	for _, p := range l.tickets {
		if !p.expires.IsZero() && now.After(p.expires) {
			l.Leave(p)
		}
	}
}

// Expect returns how long an owner would wait for a new place's turn, at the line's
// present pace. It is advice to the owner, and nothing is promised by it.
func (l *Line[T]) Expect(now time.Time, o Owner) time.Duration {
	wait := l.timeFor(now, l.flows.ahead(l.path(o, l.record.Standing(o))))
	if l.spareAt.After(l.began) { // Owners who are away give the line no pace, and hold nobody up.
		wait = min(wait, 2*now.Sub(l.spareAt))
	}
	return wait
}

func (l *Line[T]) timeFor(now time.Time, turns int) time.Duration {
	span := min(max(now.Sub(l.began), time.Second), paceSpan)
	return span * time.Duration(max(turns, 0)) / time.Duration(l.pace.Sum(now)+1)
}

func (l *Line[T]) path(o Owner, s Standing) path {
	w := l.weigh(o)
	from := step{o.Source, w.Source}
	if w.Source == 0 {
		from = step{cmp.Or(w.Customer, o.Account), w.Account}
	}
	kind := standings[s]
	if s == Unknown {
		kind.weight = l.record.trust()
	}
	return path{kind, from, {o.Account, w.Account}}
}

// standings share the turns first, so that no number of new accounts and addresses
// can crowd out those that have passed, nor those the new ones.
var standings = [...]step{Unknown: {"unknown", 4}, Passed: {"passed", 32}, Failed: {"failed", 1}}

package slicesim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
)

// This is the check that no final status is taken back. It knows only RFC 8555, section 7.1.6, and what honest doors have said.

// A finalWord is the first final status that an honest door has given.
type finalWord struct {
	status order.Status // "" if there is none
	door   int
	at     time.Duration
}

// told is what honest doors have said of an order.
type told struct {
	toldBy      policy.Set
	finalStatus finalWord
	finalAt     [maxOperators + 1]time.Duration // when each door first gave it; 0 if it has not
	finalAuthzs map[int]finalWord               // by name
}

// auditStatus takes what a door says of an order, to a call that began at some time.
func (l *life) auditStatus(s *site, status order.Status, since time.Duration) {
	r, first := l.run, s.finalStatus
	if !l.honest() {
		return
	}
	r.tracef("%d says that %v is %s", l.number, s, status)
	r.count("orders shown as " + string(status))
	s.toldBy = s.toldBy.With(l.number)
	final := status == order.StatusValid || status == order.StatusInvalid
	entered := slices.ContainsFunc(s.finalizations(), func(s *site) bool { return len(s.entries) > 0 })
	// A door that has not given the final status may lag behind the one that has, by some signatures or a stamp.
	stale := status == order.StatusProcessing && s.finalAt[l.number] == 0
	switch takesBack := first.status != "" && status != first.status && (final || max(first.at, s.finalAt[l.number]) < since); {
	case takesBack && stale:
		r.count("orders shown as processing after another door's last word")
	case takesBack && !r.excuses(s, first):
		r.violate("taken back", "door %d says that %v is %s, and door %d said at %v that it was %s", l.number, s, status, first.door, first.at, first.status)
	case status == order.StatusValid && !entered, status == order.StatusInvalid && entered && s.Batch+r.orderLife() >= r.open && !r.excuses(s, first):
		r.violate("status", "door %d says that %v is %s, and it has the entries %v", l.number, s, status, s.entries)
	case final:
		if s.finalAt[l.number] = cmp.Or(s.finalAt[l.number], r.now); first.status == "" {
			s.finalStatus = finalWord{status, l.number, r.now}
		}
	}
}

// excuses reports whether an order was called invalid by its stamp, which only disks have, and more than f of those have since been faulty.
func (r *run) excuses(s *site, first finalWord) bool {
	return first.status == order.StatusInvalid && s.finalized && r.hasForgotten(s.madeAt)
}

// auditAuthz is auditStatus for one name. One that has expired may still be given up, or turn out to have failed.
func (l *life) auditAuthz(s *site, name int, status order.Status, since time.Duration) {
	first := s.finalAuthzs[name]
	open := status == order.StatusPending || status == order.StatusValid
	switch {
	case !l.honest():
	case first.status != "" && status != first.status && (open && first.at < since || !open && first.status != order.StatusExpired && status != order.StatusExpired):
		l.run.violate("taken back", "door %d says that name %d of %v is %s, and said at %v that it was %s", l.number, name, s, status, first.at, first.status)
	case !open && first.status == "":
		l.run.count("authorizations shown as " + string(status))
		s.finalAuthzs[name] = finalWord{status, l.number, l.run.now}
	}
}

// auditEntered checks that an order which gets an entry has not been called invalid.
func (r *run) auditEntered(s *site) {
	if first := s.finalStatus; first.status == order.StatusInvalid && !r.excuses(s, first) {
		r.violate("taken back", "%v gets an entry, and door %d said at %v that it was invalid", s, first.door, first.at)
	}
}

package slicesim

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
)

func (r *run) auditParcel(l *life, c *seal.Parcel) {
	for _, it := range c.Items {
		s := r.byID[it.ID]
		if s.isOrder() && s.isMendedBy(it) && !l.mayMend(s, it.Stamp, c.Batch) {
			r.violate("order", "door %d packs %v with the stamp %d in batch %d, and it has the entries %v", l.number, s, it.Stamp, c.Batch, s.entries)
		}
		if s.isOrder() && s.door != l.number {
			if r.count("orders packed by a mender"); !s.isMendedBy(it) {
				r.violate("order", "door %d packs %v as new, and it has the entries %v", l.number, s, s.entries)
			}
		} else if s.isOrder() && !s.isMendedBy(it) && (!l.files[s.order].stamped || l.files[s.order].stamp != it.Stamp) {
			r.violate("synced first", "door %d packs %v with the stamp %d, and its disk has %+v", l.number, s, it.Stamp, l.files[s.order])
		}
	}
}

// isMendedBy reports whether an item would be a later entry, which may have a later stamp.
func (s *site) isMendedBy(it seal.Item) bool {
	return len(s.entries) > 0 && it.Related.HasIndex(s.entries[0].index)
}

// mayMend reports whether a stamp is an entry's, or the earliest that still counts once the first has run out.
// A faulty door may have left this operator's disk with another.
func (l *life) mayMend(s *site, stamp, batch uint64) bool {
	if f := l.files[s.order]; f.order.Bound && s.door != l.number || f.stamped && f.stamp == stamp {
		return true
	}
	return stamp > s.entries[0].stamp && stamp+1 == batch || slices.ContainsFunc(s.entries, func(e *entry) bool { return e.stamp == stamp })
}

func (r *run) auditSeal(l *life, s *seal.Seal) {
	for _, e := range s.Endorsements {
		if e.Operator == l.number {
			r.auditEndorsement(l, e)
		}
	}
}

// auditEndorsement checks each yes against the truth, whether or not it comes to count.
func (r *run) auditEndorsement(l *life, e *seal.Endorsement) {
	switch {
	case e.Yes.Len() == 0:
		r.violate("endorsement", "operator %d endorses a parcel with no yes", l.number)
	case !l.hasSynced(e.Parcel.Name):
		r.violate("synced first", "operator %d endorses %.8v before writing it", l.number, e.Parcel.Name)
	case e.Slice > l.indexed:
		r.violate("endorsement", "operator %d endorses at slice %d, and its index has %d", l.number, e.Slice, l.indexed)
	case l.givenAt(e).Sub(r.datedAt(e)).Abs() > slowdown*time.Millisecond:
		r.violate("endorsement", "operator %d endorses at %v, and its date says %v", l.number, l.givenAt(e).Sub(r.began), r.datedAt(e).Sub(r.began))
	}
	for i, it := range r.parcels[e.Parcel.Name].Items {
		if !e.Yes.Has(i) {
			continue
		}
		if wrong := r.wrongWithYes(l, e, it); wrong != "" {
			r.violate("endorsement", "operator %d says yes to %.16v from door %d, at slice %d: %s", l.number, it.ID, e.Parcel.Door, e.Slice, wrong)
		}
	}
}

func (r *run) wrongWithYes(l *life, e *seal.Endorsement, it seal.Item) string {
	if ending.Is(it.Request) {
		return r.wrongWithEnding(e.Slice, it)
	}
	s := r.byID[it.ID]
	if s == nil || s.flaw != noFlaw || !r.isSigned(s, it) {
		return "the request is not fit"
	}
	checked, passed := l.passes[s.order]
	if s.order.placed != nil { // Its pass outlasts a disk.
		checked, passed = s.order.passed[l.number], s.order.passed[l.number] != 0
	}
	f, u, key := l.files[s.order], l.pursuits[it.ID], r.signedBy(s, it.Request)
	fromDoor := 0
	for _, entry := range s.entries {
		if entry.slice <= e.Slice && !it.Related.HasIndex(entry.index) {
			return "the door has left out one of its entries"
		}
		if entry.slice <= e.Slice && entry.door == e.Parcel.Door {
			fromDoor++
		}
	}
	switch {
	case !passed:
		return "it has not passed it"
	case s.Revocation == nil && l.givenAt(e).Sub(time.Unix(max(checked, s.atYes[l.number]), 0)) > maxCheckAge:
		return "its check is too old"
	case !f.evidence:
		return "its evidence is not on disk"
	case s.isOrder() && e.Parcel.Door != s.door && len(s.entries) == 0:
		return "the order is another door's, and has no entry"
	case s.isOrder() && e.Parcel.Door == s.door && !s.isMendedBy(it) && (!f.order.Bound || f.order.Stamp != it.Stamp || f.order.Key != sha256.Sum256(s.Key)):
		return "its disk does not bind the order to that key and stamp"
	case by(r.barredIn(s), e.Slice) || by(s.grantedIn, e.Slice):
		return "the log has barred or granted it"
	case len(s.entries) == 0 && key != nil && key.endedBy != nil && key.endedBy.slice <= e.Slice:
		return "the log has ended the key that signed it"
	case fromDoor >= maxEntriesFromDoor:
		return "it has three entries from that door"
	case r.calm && u != nil && u.answer != nil && u.answer.Entry != nil && u.answer.Signed != nil && l.givenAt(e).After(r.began.Add(u.began+u.took)):
		return "it has itself handed out the certificate"
	}
	return ""
}

package calls

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

// progress ranks the states of orders and authorizations. Those of one rank exclude each other.
var progress = map[string]int{"pending": 1, "ready": 2, "processing": 3, "valid": 4, "invalid": 4, "deactivated": 5}

// checkStates tests the calls about one order: what a door has told is not taken back, even from an old disk.
func (c *checker) checkStates(calls []*Line) {
	for _, ops := range [][]string{{Order, Finalize}, {Authorization, GiveUp}} {
		told := slices.DeleteFunc(slices.Clone(calls), func(l *Line) bool { return !l.OK() || !slices.Contains(ops, l.Op) })
		for _, l := range told {
			c.Count("states of orders and authorizations", 1)
			before := first(told, func(b *Line) bool { return b.Time.Before(l.Started) && contradicts(b, l) })
			if before != nil {
				c.Violate("order/taken-back", "%v, after %v", l, before)
			}
		}
	}
	// A certificate can be fetched for at least a lifetime of periods, at any door.
	valid := first(calls, func(l *Line) bool { return l.OK() && l.State == "valid" && (l.Op == Order || l.Op == Finalize) })
	for _, l := range calls {
		if valid == nil || l.Op != Order && l.Op != Certificate || l.Started.Before(valid.Time) ||
			l.Time.Sub(valid.Started) > time.Duration(c.policy.Lifetime(0))*c.policy.Period {
			continue
		}
		c.Count("polls of a valid order", 1)
		if l.Status == http.StatusNotFound {
			c.Violate("order/forgotten", "%v, after %v", l, valid)
		}
	}
}

// contradicts reports whether one answer may not follow another.
func contradicts(before, l *Line) bool {
	switch {
	case before.State == l.State:
		return false
	case l.Door != l.Home && l.State == "processing": // It may not have the signatures yet, or the stamp.
		return false
	case l.Op == Authorization && before.State == "valid": // It may be given up, or expire.
		return l.State == "pending"
	case l.State == "expired":
		return false
	}
	return progress[l.State] <= progress[before.State]
}

// checkCertificates tests that an order has certificates for its name and one key, and that a confirmed revocation is listed.
func (c *checker) checkCertificates(calls []*Line) {
	accepted := first(calls, func(l *Line) bool { return l.Op == Finalize && l.OK() })
	revoked := first(calls, func(l *Line) bool { return l.Op == Revoke && l.tookEffect() })
	asked := slices.ContainsFunc(calls, func(l *Line) bool { return l.Op == Revoke })
	for _, l := range calls {
		if l.Op == Finalize && l.OK() && !bytes.Equal(l.Subject, accepted.Subject) {
			c.Violate("P4/two-keys", "%v, with another key than %v", l, accepted)
		}
		if l.Op != Certificate || !l.OK() {
			continue
		}
		c.Count("certificates", 1)
		cert, err := c.policy.ParseCertificate(l.Raw)
		if err == nil && cert.Subject() != format.EntryFor(l.Subject, []string{l.Name}).Subject() {
			err = errors.New("it has another key or name")
		}
		if err == nil {
			err = c.policy.CheckStandalone(cert)
		}
		switch {
		case err != nil:
			c.Violate("P1/bad-certificate", "%v: %v", l, err)
		case revoked != nil:
			c.Count("certificates whose revocation was confirmed", 1)
			if !c.listed(cert.Index) {
				c.Violate("P4/not-revoked", "%v, and no list has entry %d", revoked, cert.Index)
			}
		case !asked && c.listed(cert.Index):
			c.Violate("P1/wrongly-revoked", "%v, and a list has entry %d", l, cert.Index)
		}
	}
}

func (c *checker) listed(index uint64) bool {
	return slices.ContainsFunc(c.byType[List], func(l *Line) bool {
		list, err := format.ParseRevocations(l.Raw)
		return err == nil && list.Covers(index, format.Hash{})
	})
}

// checkHalted tests that an order gets no certificate if it was first finalized while three had halted. A resume
// does not help it, since an owner of the story takes its response down before it finalizes.
func (c *checker) checkHalted(calls []*Line) {
	i := slices.IndexFunc(calls, func(l *Line) bool { return l.Op == Finalize })
	if i < 0 {
		return
	}
	if surely, _ := c.halted(calls[i].Started, calls[i].Started); !c.blocks(surely) {
		return
	}
	c.Count("orders first finalized while three had halted", 1)
	for _, l := range calls {
		if l.OK() && (l.Op == Certificate || l.State == "valid" && (l.Op == Order || l.Op == Finalize)) {
			c.Violate("halt/issued", "%v, though it was first finalized at %v", l, calls[i].Started.Format(time.TimeOnly))
		}
	}
}

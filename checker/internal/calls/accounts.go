package calls

import (
	"net/http"
	"slices"
)

// checkKeys tests the calls of one owner: all doors obey the account's present key, and no other.
func (c *checker) checkKeys(calls []*Line) {
	ends := func(l *Line) bool { return l.Op == KeyChange || l.Op == Deactivate }
	for key, signed := range group(calls, func(l *Line) int { return l.Key }) {
		began := first(calls, func(l *Line) bool { return l.OK() && (l.Op == NewAccount && l.Key == key || l.NewKey == key) })
		ended := first(signed, func(l *Line) bool { return l.OK() && ends(l) })
		ending := slices.IndexFunc(signed, ends)
		for _, l := range signed {
			switch {
			case ended != nil && l.OK() && ends(l) && (l.Op != ended.Op || l.NewKey != ended.NewKey):
				c.Violate("account/two-successors", "%v, and also %v", ended, l)
			case ended != nil && l.Started.After(ended.Time) && l.Message != ended.Message:
				c.Count("calls by a key whose end was confirmed", 1)
				if l.OK() {
					c.Violate("account/former-key", "%v, after %v", l, ended)
				}
			case began != nil && l.Op == Account && l.Started.After(began.Time) && (ending < 0 || l.Time.Before(signed[ending].Started)):
				c.Count("calls by an account's present key", 1)
				if l.Status/100 == 4 && l.Status != http.StatusTooManyRequests && l.Problem != "badNonce" || l.OK() && l.State != "valid" {
					c.Violate("account/forgotten", "%v, after %v", l, began)
				}
			}
		}
	}
}

// checkContacts tests that every door shows an owner's new contacts, once they are confirmed. An owner changes them once.
func (c *checker) checkContacts(calls []*Line) {
	changed := first(calls, func(l *Line) bool { return l.Op == Contacts && l.OK() })
	for _, l := range calls {
		if changed != nil && l.Op == Account && l.OK() && l.Started.After(changed.Time) {
			c.Count("contacts shown after a change", 1)
			if l.Contact != changed.Contact {
				c.Violate("account/old-contacts", "%v, with %q, after %v", l, l.Contact, changed)
			}
		}
	}
}

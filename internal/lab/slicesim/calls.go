package slicesim

import (
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// This is what package acme does with a client's call, less HTTP, nonces and limits. Each decision is the product's.

// current calls read once the door is known to lack nothing, as Operator.Current does. A liar does not wait.
func (l *life) current(read func()) {
	if !l.honest() {
		read()
	} else if l.lacking == 0 {
		l.afterBarrier(func() { l.after(0, read) })
	}
}

// newAccount calls then once a key's account is confirmed.
func (l *life) newAccount(key *accountKey, then func()) {
	l.confirm(func() (account.Ticket, error) { return l.keeper.Register(key.SPKI, account.Contacts{}) }, func(confirmed bool) {
		if confirmed {
			then()
		}
	})
}

// authenticate calls then if a key acts for an account.
func (l *life) authenticate(id string, key *accountKey, then func(*account.Account)) {
	l.current(func() {
		if a, err := account.ByID(l, id); err == nil && a.Key != nil && a.Allows(key.Thumbprint) == nil {
			then(&a)
		}
	})
}

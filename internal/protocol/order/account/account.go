// Package account has the rules for ACME accounts, with no I/O, clock or goroutines.
//
// An account's key and status follow from the log's endings, which are in one order everywhere: see [ByID] and [ByKey].
// Its registration and contacts cannot conflict, so they stay out of the log. A [Machine] stores those at a quorum, as a
// [Record] for each key, and copies merge by union. [Vouch] and [Importable] bring earlier releases' endings into the log.
package account

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
)

// Keys is what one operator knows of account keys: the log's endings, and its own records.
type Keys interface {
	ending.Table
	Records
}

// The reasons that a key may not act for its account.
var (
	ErrDeactivated = errors.New("the account is deactivated")
	ErrReplaced    = errors.New("the account has changed to another key")
)

// The reasons that an operator cannot tell yet.
var (
	ErrImporting = errors.New("the operators have yet to bring this account's key change or deactivation from the last release into the log")
	ErrBehind    = errors.New("this operator may be behind: too few operators have confirmed that it has every key change and deactivation")
)

// An Account is what a registration and the endings since add up to. A key that was never
// registered is an account by itself, whose Key is nil.
type Account struct {
	ID string // ends its URL, and is what a CAA record names
	// Key and Thumbprint are those of its present key.
	Key        []byte
	Thumbprint string
	Closed     bool
	// Changes are those of its key, oldest first.
	Changes []*ending.Ending
}

// ByID returns the account that a URL names. Its error may be [ErrImporting].
func ByID(keys Keys, id string) (Account, error) {
	// A key that the log has given to an account is no account itself, whatever was registered.
	if took, err := keys.Took(id); err != nil || took != nil {
		return Account{ID: id, Thumbprint: id}, err
	}
	return follow(keys, id)
}

// ByKey returns the account that a key has, or had. Its error may be [ErrImporting].
func ByKey(keys Keys, thumbprint string) (Account, error) {
	id, err := ending.AccountOf(keys, thumbprint)
	if err == nil && id == thumbprint {
		err = checkNotAwaited(keys, thumbprint)
	}
	if err != nil {
		return Account{}, err
	}
	return follow(keys, id)
}

func follow(keys Keys, id string) (Account, error) {
	history, err := ending.History(keys, id)
	if err != nil {
		return Account{}, err
	}
	a := Account{ID: id, Thumbprint: id}
	for i, e := range history {
		if a.Closed = !e.IsChange(); !a.Closed {
			a.Key, a.Thumbprint, a.Changes = e.Next, e.NextThumbprint, history[:i+1]
		}
	}
	r, err := keys.Record(a.Thumbprint)
	if a.Key == nil {
		a.Key = r.Key
	}
	switch {
	case err != nil:
		return Account{}, err
	case a.Closed, !r.Old.HasEnded():
	case r.Old.Closed: // If too few others knew, this stays the word of one operator.
		a.Closed = true
	default:
		return Account{}, ErrImporting
	}
	return a, nil
}

// LeaseTime is how long a quorum's word that an operator has every signed slice holds, from when it asked.
// An ending is confirmed to its owner that long after its slice was signed.
const LeaseTime = 2 * time.Second

// A Keeper is [Keys] that knows whether it is up to date.
type Keeper interface {
	Keys
	// IsCurrent reports whether it has every ending that has been confirmed to an owner. It does not wait.
	IsCurrent() bool
}

// ForSigner is [ByKey] for one who is to judge a signer. That the account never had the signer is a reason for a
// final no, so only an operator that is current may find it. Otherwise the error is [ErrBehind].
func ForSigner(k Keeper, thumbprint, signer string) (Account, error) {
	current := k.IsCurrent() // first, so that it covers what is read
	a, err := ByKey(k, thumbprint)
	if err == nil && !current && !a.Had(signer) {
		return Account{}, ErrBehind
	}
	return a, err
}

// Exists reports whether the account was ever registered.
func (a *Account) Exists() bool { return a.Key != nil || a.Closed }

// Thumbprints returns those of all its keys, oldest first.
func (a *Account) Thumbprints() []string {
	all := []string{a.ID}
	for _, e := range a.Changes {
		all = append(all, e.NextThumbprint)
	}
	return all
}

// Had reports whether a key is, or once was, the account's.
func (a *Account) Had(thumbprint string) bool {
	return a.Thumbprint == thumbprint || a.ChangesSince(thumbprint) != nil
}

// ChangesSince returns the changes that lead from a former key to the present one.
func (a *Account) ChangesSince(thumbprint string) []*ending.Ending {
	if i := slices.IndexFunc(a.Changes, func(e *ending.Ending) bool { return e.Thumbprint == thumbprint }); i >= 0 {
		return a.Changes[i:]
	}
	return nil
}

// Allows returns nil if a key may act for the account, and otherwise [ErrDeactivated] or [ErrReplaced].
func (a *Account) Allows(thumbprint string) error {
	switch {
	case a.Closed:
		return ErrDeactivated
	case a.Thumbprint != thumbprint:
		return ErrReplaced
	}
	return nil
}

// SignedSince returns the owner's calls in those changes, as an order's proof has them.
func (a *Account) SignedSince(thumbprint string) (signed [][]byte) {
	for _, change := range a.ChangesSince(thumbprint) {
		signed = append(signed, change.Signed)
	}
	return signed
}

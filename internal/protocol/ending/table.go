package ending

import (
	"errors"
	"fmt"
)

// A Table has the log's endings. Each method returns nil if there is none, and an error if it cannot tell.
type Table interface {
	// Ended returns the ending of a key.
	Ended(thumbprint string) (*Ending, error)
	// Took returns the change that gave a key to an account.
	Took(thumbprint string) (*Ending, error)
}

// ErrNotCopied says that an operator lacks some of the log's endings, and so cannot tell of any key.
var ErrNotCopied = errors.New("this operator is fetching the key changes and deactivations")

// Why the log cannot take an ending, now or later.
var (
	ErrLogged       = errors.New("the log has this key change or deactivation")
	ErrEnded        = errors.New("the account has changed to another key, or is deactivated")
	ErrTaken        = errors.New("the new key is, or has been, an account's")
	ErrOtherAccount = errors.New("the key belongs to another account")
	ErrTooManyKeys  = fmt.Errorf("the account has had %d keys, which is the limit", MaxKeys)
)

var (
	// ErrNoRoom says that a door can have no more endings in the open batch.
	ErrNoRoom = errors.New("this operator has used its share of key changes and deactivations for this batch; another operator may have room")
	// ErrEarly says that an ending has to wait for the change before it.
	ErrEarly = errors.New("the log has not given the key to that account")
	// ErrRefused says that too many operators' own records are against an ending.
	ErrRefused = errors.New("the operators refuse the key change or deactivation")
)

// IsSettled reports whether an error of [Judge] holds whatever else the log takes.
func IsSettled(err error) bool {
	return errors.Is(err, ErrLogged) || errors.Is(err, ErrEnded) || errors.Is(err, ErrTaken) || errors.Is(err, ErrOtherAccount) || errors.Is(err, ErrTooManyKeys)
}

// Judge returns nil if the log can take an ending, and otherwise the reason, or the table's error.
func Judge(t Table, e *Ending) error {
	// The table may grow meanwhile, and by this very ending, so the key's own ending is read last.
	obstacle := obstacleTo(t, e)
	switch first, err := t.Ended(e.Thumbprint); {
	case err != nil:
		return err
	case first == nil:
		return obstacle
	case first.Same(e):
		return ErrLogged
	}
	return ErrEnded
}

func obstacleTo(t Table, e *Ending) error {
	switch account, err := AccountOf(t, e.Thumbprint); {
	case err != nil:
		return err
	case account != e.Account && account == e.Thumbprint:
		return ErrEarly
	case account != e.Account:
		return ErrOtherAccount
	case !e.IsChange():
		return nil
	}
	ended, endedErr := t.Ended(e.NextThumbprint)
	took, tookErr := t.Took(e.NextThumbprint)
	history, historyErr := History(t, e.Account)
	switch err := errors.Join(endedErr, tookErr, historyErr); {
	case err != nil:
		return err
	case ended != nil || took != nil || e.NextThumbprint == e.Thumbprint:
		return ErrTaken
	case len(history)+1 >= MaxKeys:
		return ErrTooManyKeys
	}
	return nil
}

// AccountOf returns the ID of the account that has, or had, a key. One that no change has named is its own.
func AccountOf(t Table, thumbprint string) (string, error) {
	change, err := t.Took(thumbprint)
	if change == nil {
		return thumbprint, err
	}
	return change.Account, nil
}

// History returns an account's endings, oldest first. Only the last can be a deactivation. A key that
// the log has given to an account is no account itself, and has no history.
func History(t Table, account string) (history []*Ending, _ error) {
	for key := account; key != ""; {
		e, err := t.Ended(key)
		if err != nil {
			return nil, err
		}
		if e == nil || e.Account != account {
			break
		}
		history, key = append(history, e), e.NextThumbprint
	}
	return history, nil
}

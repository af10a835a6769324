package audit

import (
	"context"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A respondent is a reference or source whose view agrees with the rest.
type respondent struct {
	client    *logclient.Client
	reference bool
	view      window.View
	tip       *api.Tip // nil if it gave none
	// checkpoint is a reference's, unchecked, or nil.
	checkpoint []byte
}

// signersOf returns the signatures that the respondent says it has on window n.
func (w *respondent) signersOf(n uint64) (signers policy.Set) {
	if w.tip == nil {
		return 0
	}
	for _, listed := range w.tip.Windows {
		if listed.Number == n {
			signers |= listed.Signers
		}
	}
	for _, run := range w.tip.Earlier {
		if run.First <= n && n <= run.Last {
			signers |= run.Signers
		}
	}
	return signers
}

// shows returns the signers of the respondent's own copy of a window, if it claims more than that has.
func (w *respondent) shows(ctx context.Context, of *window.Signed, timeout time.Duration) policy.Set {
	if w.signersOf(of.Number)&^of.Signers() == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	own, err := w.client.Window(ctx, of.Number)
	if err != nil || own.Hash() != of.Hash() {
		return 0
	}
	return own.Signers()
}

// references returns those that answered, other than source.
func (k *knowledge) references(source string) []*respondent {
	return slices.DeleteFunc(slices.Clone(k.respondents), func(w *respondent) bool { return !w.reference || w.client.URL() == source })
}

// owed returns the signatures that a source could have had. A faulty operator can show its own
// to the auditor alone, so more references must have one than can be faulty, or else all of them.
// With no reference, the other sources stand in.
func (k *knowledge) owed(p *policy.Policy, source string, has func(*respondent) policy.Set) (owed policy.Set) {
	others := k.references(source)
	if len(others) == 0 {
		others = slices.DeleteFunc(slices.Clone(k.respondents), func(w *respondent) bool { return w.client.URL() == source })
	}
	enough, counts := min(len(others), p.Faults()+1), make(map[int]int)
	for _, w := range others {
		for signer := range has(w).All() {
			if counts[signer]++; counts[signer] == enough {
				owed = owed.With(signer)
			}
		}
	}
	return owed
}

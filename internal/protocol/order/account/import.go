package account

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An earlier release's ending enters the log as a new one does, and a JWS has no date. So whoever has stolen a former key
// could sign another ending and try to be first. But three honest operators have each ending that was confirmed. Each
// endorses only what agrees with its own records, so no other ending of that key finds five.
//
// Operators' records can differ about a call that failed. Then they ask each other, and give way as the last release would have.

// A Stance is what one operator's old records say of a key's end.
type Stance struct {
	Kind StanceKind
	Next string // the thumbprint of the new key, in a change
}

// A StanceKind is a kind of [Stance]. The numbers are sent.
type StanceKind uint8

// The kinds of stance.
const (
	NoEnd       StanceKind = iota
	Holds                  // one change, which it has not backed
	Promised               // likewise, and it promised the new key before the old had any end
	Backs                  // see [Old.Backed]
	Disputed               // two changes and no promise, which closed the account
	Void                   // an ending that the log can never take, which closes it too
	Deactivated            // by the owner
	stanceKinds
)

func (s Stance) isFor(e *ending.Ending) bool { return s.Next != "" && s.Next == e.NextThumbprint }

// Stances are those that some members have given, by operator.
type Stances map[int]Stance

func (all Stances) count(matches func(Stance) bool) (n int) {
	for _, s := range all {
		if matches(s) {
			n++
		}
	}
	return n
}

// A Poll returns the stances on a key that the members have given so far, and has the rest asked. It does not wait.
type Poll func(thumbprint string) Stances

// checkNotAwaited returns [ErrImporting] if an old change may yet give a key, which the log has given to nobody, to an account.
func checkNotAwaited(keys Keys, thumbprint string) error {
	r, err := keys.Record(thumbprint)
	if err != nil || r.Old == nil || r.Old.Account == "" || r.Old.Account == thumbprint {
		return err
	}
	a, err := ByID(keys, r.Old.Account)
	if err == nil && a.Had(thumbprint) { // The log has grown since the caller looked.
		return ErrImporting
	}
	return err
}

// CheckNoOldEnding returns [ErrImporting] until a quorum have said that their old records neither end a key nor give it to an account.
// A door that was down under the earlier release has no other way to know, before the import is done. p is the policy in force.
func CheckNoOldEnding(p *policy.Policy, poll Poll, thumbprint string) error {
	if poll(thumbprint).count(func(s Stance) bool { return s.Kind == NoEnd }) < p.Quorum {
		return ErrImporting
	}
	return nil
}

// wasPromised reports whether this operator promised a new key before the old one had any end. Only the release that
// confirmed changes by backing them made such promises, so none of them can undo a confirmed change.
func wasPromised(records Records, old, next string) bool {
	r, _ := records.Record(next) // After an error it has no promise.
	return r.Old != nil && r.Old.Follows == old
}

// stanceOn returns this operator's stance on a key, and the signed ending that goes with it, if any.
func stanceOn(keys Keys, thumbprint string) (s Stance, e *ending.Ending, _ error) {
	r, err := keys.Record(thumbprint)
	if err != nil || !r.Old.HasEnded() {
		return s, nil, err
	}
	var ends []*ending.Ending
	for _, old := range r.Old.Ends {
		if e, err := ending.Read(r.Old.Key, old.Signed); err == nil {
			ends = append(ends, e)
		}
	}
	promised := slices.DeleteFunc(slices.Clone(ends), func(e *ending.Ending) bool { return !wasPromised(keys, thumbprint, e.NextThumbprint) })
	switch deactivation := slices.IndexFunc(ends, func(e *ending.Ending) bool { return !e.IsChange() }); {
	case deactivation >= 0:
		s.Kind, e = Deactivated, ends[deactivation]
	case r.Old.Closed:
		return Stance{Kind: Deactivated}, nil, nil
	case r.Old.Backed && len(ends) > 0:
		s.Kind, e = Backs, ends[0]
	case len(promised) > 0:
		s.Kind, e = Promised, slices.MinFunc(promised, func(a, b *ending.Ending) int { return bytes.Compare(a.Next, b.Next) })
	case len(ends) == 1:
		s.Kind, e = Holds, ends[0]
	default:
		return Stance{Kind: Disputed}, nil, nil
	}
	s.Next = e.NextThumbprint
	void, err := isVoid(keys, e)
	if void && e.IsChange() {
		s.Kind = Void
	}
	if void {
		e = nil
	}
	return s, e, err
}

// isVoid reports whether the log can never take an old ending, though it has not ended the key.
func isVoid(keys Keys, e *ending.Ending) (bool, error) {
	switch err := ending.Judge(keys, e); {
	case err == nil, errors.Is(err, ending.ErrLogged), errors.Is(err, ending.ErrEnded):
		return false, nil
	case ending.IsSettled(err):
		return true, nil
	case !errors.Is(err, ending.ErrEarly):
		return false, err
	}
	a, err := ByID(keys, e.Account)
	if errors.Is(err, ErrImporting) {
		return false, nil
	}
	return err == nil && !a.Had(e.Thumbprint), err
}

// Vouch reports whether an endorser's old records let it say yes, for now, to an ending that [ending.Judge] passes. p is the policy in force.
func Vouch(keys Keys, p *policy.Policy, poll Poll, e *ending.Ending) bool {
	own, _, err := stanceOn(keys, e.Thumbprint)
	if err != nil || e.Account == e.Thumbprint && checkNotAwaited(keys, e.Thumbprint) != nil {
		return false
	}
	say := func(least int, matches func(Stance) bool) bool { return poll(e.Thumbprint).count(matches) >= least }
	few := p.Faults() + 1
	if !e.IsChange() {
		return own.Kind >= Disputed || own.Kind == NoEnd && e.Signed != nil ||
			say(few, func(s Stance) bool { return s.Kind == Deactivated || own.givesWayTo(s) })
	}

	r, err := keys.Record(e.Thumbprint)
	if err != nil || own.Kind == Deactivated {
		return false
	}
	// A thief must not take a former key for an account of its own, which would void the owner's change to it or from it.
	isOld := r.Old != nil && slices.ContainsFunc(r.Old.Ends, func(old OldEnd) bool {
		next, _ := request.Thumbprint(old.Next) // A deactivation has none.
		return next == e.NextThumbprint
	})
	if next, err := ByKey(keys, e.NextThumbprint); (err != nil || next.Closed) && !isOld && !say(few, func(s Stance) bool { return s.isFor(e) }) {
		return false
	}
	backs := func(s Stance) bool { return s.Kind == Backs && s.isFor(e) }
	switch {
	case own.Kind == NoEnd, own.isFor(e):
		return true
	case own.Kind == Backs, own.Kind == Void:
		return !r.Old.Settled && say(p.Quorum, backs)
	}
	return wasPromised(keys, e.Thumbprint, e.NextThumbprint) || say(few, backs)
}

// givesWayTo reports whether another's stance, had it been known here, would have closed the account.
func (s Stance) givesWayTo(other Stance) bool {
	return s.Kind == NoEnd && other.Kind >= Disputed ||
		s.Kind == Holds && (other.Kind == Disputed || other.Kind == Holds && other.Next != s.Next)
}

// Importable returns the endings that this operator should now submit for a key that an earlier release has ended, if any.
// It is done once the log has ended the key, or once it is sure that too few others know of an unsigned deactivation.
func Importable(keys Keys, p *policy.Policy, poll Poll, thumbprint string) (submit []*ending.Ending, done bool, _ error) {
	if logged, err := keys.Ended(thumbprint); err != nil || logged != nil {
		return nil, logged != nil, err
	}
	own, e, err := stanceOn(keys, thumbprint)
	if err != nil {
		return nil, false, err
	}
	if e != nil && ending.Judge(keys, e) == nil {
		submit = append(submit, e)
	}
	if e != nil && own.Kind != Holds {
		return submit, false, nil
	}
	id, err := ending.AccountOf(keys, thumbprint)
	if err != nil {
		return nil, false, err
	}
	all, closure := poll(thumbprint), ending.Unsigned(id, thumbprint)
	closed := all.count(func(s Stance) bool { return s.Kind >= Disputed })
	if (closed > p.Faults() || e != nil) && Vouch(keys, p, poll, closure) {
		submit = append(submit, closure)
	}
	r, err := keys.Record(thumbprint)
	return submit, err == nil && r.Old != nil && r.Old.Closed && closed+p.Members().Len()-len(all) <= p.Faults(), err
}

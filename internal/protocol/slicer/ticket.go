package slicer

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// spareTries bounds the parcels that a passer which never endorses can cause for an order that has its entry.
const spareTries = 3

// A ticket is one request at its door.
type ticket struct {
	seal.Item // as it was last prepared
	passers   policy.Set
	reasons   []Reason // each operator's last answer, if that was a no
	told      Stage
	ended     bool
	adopted   bool // it is another door's: see [mender]

	epoch     int  // in which it was last looked up
	spent     bool // it cannot be packed in this batch
	outlasts  bool // it is an order that has not expired, and so may be mended past its lifetime
	packs     int
	seals     int // how many of those had a quorum's yeses for it
	notBefore time.Time

	// What the log has of it.
	known    bool // the index has answered in full, and the door has seen every slice since
	entries  []Entry
	granted  bool
	obstacle error      // to an ending. If that is for good, the ticket counts as granted until it is answered.
	slice    uint64     // no earlier than the one that granted it
	watched  bool       // it is among those that signatures may answer
	parked   bool       // it waits for the close
	asleep   bool       // it is parked, and would otherwise be idle
	missing  policy.Set // the validators that have left an entry short
	spares   int        // how many validators beyond a quorum another entry must have
	spared   int        // how often it has been packed for those
	shortAt  time.Time  // since when all its entries have been short; zero if they are not known to be
}

func (t *ticket) isOrder() bool { return t.Request.Method == request.ACME && !t.revokes() }

func (t *ticket) revokes() bool { return t.Request.Revocation != nil }

// certifies reports whether the request is for an entry. A revocation or an ending is only granted.
func (t *ticket) certifies() bool { return !t.revokes() && !t.IsEnding() }

// reserve is how far past the door's room for certificates the request may be packed.
func (t *ticket) reserve() int {
	switch {
	case t.revokes():
		return Budget / 4
	case t.IsEnding():
		return Budget / 8
	}
	return 0
}

func (t *ticket) isLogged() bool { return t.granted || len(t.entries) > 0 }

func (t *ticket) note(p *policy.Policy, e Entry) {
	if i := slices.IndexFunc(t.entries, func(known Entry) bool { return known.Index == e.Index }); i >= 0 {
		t.entries[i].Revoked = t.entries[i].Revoked || e.Revoked
		return
	}
	if t.entries = append(t.entries, e); t.gains(p, e.Validators) {
		t.shortAt = time.Time{}
	}
}

// renew lets an order that has an entry be mended until it expires. An outage may have closed its stamp's next batch empty.
func (t *ticket) renew(p *policy.Policy, batch uint64) {
	if len(t.entries) > 0 && !t.Held && t.Stamp <= batch && !t.CountsIn(p, batch) && t.lives(p, batch) {
		t.Stamp = batch - 1
	}
}

// lives reports whether endorsers would take the request in a batch, under some stamp.
func (t *ticket) lives(p *policy.Policy, batch uint64) bool {
	return t.Held || t.outlasts || t.ID.CountsIn(p, batch)
}

func (t *ticket) hear(operator int, v request.Verdict) {
	t.reasons = slices.DeleteFunc(t.reasons, func(r Reason) bool { return r.Operator == operator })
	if !v.Yes() {
		t.reasons = append(t.reasons, Reason{Operator: operator, Verdict: v})
	}
}

// noes returns a copy of the reasons, by operator.
func (t *ticket) noes() []Reason {
	return slices.SortedFunc(slices.Values(t.reasons), func(a, b Reason) int { return cmp.Compare(a.Operator, b.Operator) })
}

// objectors returns those that have said a final no.
func (t *ticket) objectors() (set policy.Set) {
	for _, r := range t.reasons {
		if r.Final {
			set = set.With(r.Operator)
		}
	}
	return set
}

// gains reports whether an entry with those validators is worth having. A door gets only a few
// for a request, so none rests on an operator that has already left one short.
func (t *ticket) gains(p *policy.Policy, validators policy.Set) bool {
	return (validators &^ t.missing).Len() >= p.Quorum+t.spares
}

// measure takes a request with no complete entry, and returns one that is still to be signed. If there is none, it notes that all are short.
func (d *door) measure(t *ticket) (awaited *Entry) {
	last := d.headSigner.synced[len(d.headSigner.synced)-1]
	t.missing, t.spares = 0, 0
	for i, e := range t.entries {
		switch signed, missing := d.headSigner.synced.best(d.newest, e); {
		case signed != nil:
			t.missing |= missing &^ last.Signers() // One that signs again leaves nothing short.
		case d.awaitsClose(e) && d.isLastChance(t, e) && !t.gains(d.newest, e.Validators&d.reachable):
			t.missing |= e.Validators &^ d.reachable // The close would show that too late.
		case d.awaitsClose(e) && d.isLastChance(t, e) && (e.Validators&d.reachable).Len() < (t.passers&d.reachable).Len():
			t.spares = max(t.spares, (e.Validators&d.reachable).Len()+1-d.newest.Quorum) // A validator may yet fail to sign.
		case e.Door != d.Self && !t.adopted && t.passers&^e.Validators != 0:
			// A lying door could have the request wait for each close in vain.
		default:
			t.shortAt, t.spares = time.Time{}, 0
			return &t.entries[i]
		}
	}
	t.shortAt = cmp.Or(t.shortAt, d.now)
	return nil
}

// awaitsClose reports whether only the open batch's window can complete an entry.
func (d *door) awaitsClose(e Entry) bool { return e.Batch == d.state.Batch() && !d.inForce().Instant }

// isLastChance reports whether the next batch may be too late to mend an entry: it is
// past the two that an order was promised, or past the lifetime, or some passers may have left.
func (d *door) isLastChance(t *ticket, e Entry) bool {
	leaving := d.newest.At(e.Batch).Members() &^ d.newest.At(e.Batch+1).Members()
	return leaving != 0 || !t.Held && (e.Batch > t.Stamp || !t.ID.CountsIn(d.newest, e.Batch+1))
}

// isBar reports whether a no is for a revocation, of the request's key or of its entry.
func isBar(r Reason) bool {
	return r.Problem == request.BadPublicKey || r.Problem == request.AlreadyRevoked
}

// hopefuls returns the passers that are worth another parcel. One that finds a request barred
// is among them, since the rest must say so too before the request is rejected.
func (t *ticket) hopefuls() policy.Set {
	set := t.passers
	for _, r := range t.reasons {
		if r.Final && (!isBar(r) || !t.isLogged() || t.isOrder() || t.Held) {
			set &^= only(r.Operator)
		}
	}
	return set
}

// isFull reports whether the open batch has no room for an entry.
func (e *env) isFull() bool { return e.state.Size()-e.state.Frontier().Start() >= e.inForce().Capacity }

// isPackable reports whether a parcel could get the request an entry that it needs.
func (d *door) isPackable(t *ticket, reachable policy.Set) bool {
	if t.granted || t.spares > 0 && !d.seeksSpares(t) || t.ID.Batch() > d.state.Batch() || !t.gains(d.newest, t.hopefuls()&reachable) {
		return false
	}
	if t.seals > 0 && t.certifies() && d.isFull() { // Each seal would cost an empty slice.
		return false
	}
	own := min(t.spares, 1) // Spares must leave an entry for when one is needed.
	for _, e := range t.entries {
		if e.Door == d.Self {
			own++
		}
	}
	return len(t.entries) == 0 || own < verdict.MaxEntries && !t.shortAt.IsZero() && d.due(t.shortAt.Add(d.signingTime(t, reachable)))
}

// seeksSpares reports whether it is time to get an order more validators. Those that were late have had half the batch.
func (d *door) seeksSpares(t *ticket) bool {
	return t.spared < spareTries && d.env.passed(d.newest.Close(d.state.Batch()).Add(-d.newest.Period/2))
}

// signingTime is how long a short entry's validators have. If they are down, it is for signatures that are on their way.
func (d *door) signingTime(t *ticket, reachable policy.Set) time.Duration {
	if len(t.entries) == 1 && (t.entries[0].Validators&reachable).Len() < d.newest.Quorum {
		return d.tick / 2
	}
	return d.shortWait()
}

// shortWait is how long a validator has to sign before an entry is packed again.
func (e *env) shortWait() time.Duration { return min(max(3*e.tick, time.Second), e.newest.Period/4) }

// isStranded reports whether a request has only short entries, and is too old in a batch for late signatures.
func (d *door) isStranded(t *ticket, batch uint64) bool {
	return len(t.entries) > 0 && !t.shortAt.IsZero() && !t.outlasts && t.Since() < d.horizon(batch)
}

// isHopeless reports whether more operators have refused a request for good than a quorum can do without.
// An ACME order or a held request ends only by its stamp, so that every operator says the same of it.
func (d *door) isHopeless(t *ticket) bool {
	p := d.inForce()
	objectors := t.objectors()
	for _, r := range t.reasons {
		if t.isLogged() && !isBar(r) {
			objectors &^= only(r.Operator) // Unless a revocation bars it, a late signature can still give it a certificate.
		}
	}
	return !t.isOrder() && !t.granted && !t.Held && (p.Members()&^objectors).Len() < p.Quorum
}

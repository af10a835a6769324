package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
)

// This is the rule for what a slice takes, written a second time: naively, from the whole
// ledger, and with none of package apply's code.

const (
	endorsementLife = time.Minute // in slices of a tick each
	endorsementSkew = 5 * time.Minute
)

// auditRecords checks that a new slice has just the records that its proposal calls for.
func (r *run) auditRecords(s *slice) {
	proposal := r.proposals[s.head.Proposal]
	if proposal == nil || proposal.Number != s.head.Number || proposal.Time.UnixMilli() != s.head.Time {
		r.violate("proposal", "slice %d is not of a proposal that anyone has made", s.head.Number)
		return
	}
	r.auditSeals(proposal.Proposal, s.head.Closes())
	r.auditKeys(s, proposal.Proposal)
	records, entries, endings := s.Change.Records, s.After.Entries(), s.Change.Endings
	for _, sealed := range proposal.Seals {
		parcel := r.parcels[sealed.Parcel.Name]
		if parcel == nil {
			r.violate("proposal", "slice %d has a parcel that nobody has sent", s.head.Number)
			return
		}
		for i, it := range parcel.Items {
			validators := r.validators(proposal.Proposal, sealed, it, i)
			if !r.takes(it, validators) {
				continue
			}
			if ending.Is(it.Request) {
				if len(endings) == 0 || endings[0].Door != parcel.Door {
					r.violate("apply", "slice %d should next take the ending %.16v from door %d, and has %d more", s.head.Number, it.ID, parcel.Door, len(endings))
					return
				}
				if r.enterEnding(s, it, endings[0]); r.over {
					return
				}
				endings = endings[1:]
				continue
			}
			if len(records) == 0 || records[0].ID != it.ID || records[0].Validators != validators || records[0].Door != parcel.Door || records[0].Stamp != it.Stamp {
				r.violate("apply", "slice %d should next take %.16v from door %d, validated by %v, and has %+v", s.head.Number, it.ID, parcel.Door, validators, records)
				return
			}
			at := r.byID[it.ID]
			if r.auditValidators(at, validators); r.over {
				return
			}
			if r.auditSigner(s, at, it); at.Revocation != nil {
				r.grant(s, at, records[0])
			} else {
				r.enter(s, at, records[0], entries[0])
				entries = entries[1:]
			}
			records = records[1:]
		}
	}
	if len(endings) > 0 {
		r.violate("apply", "slice %d ends the key %.8s, and should not", s.head.Number, endings[0].Thumbprint)
	}
	if len(records) > 0 {
		r.violate("apply", "slice %d takes %.16v, validated by %v, and should not", s.head.Number, records[0].ID, records[0].Validators)
	}
}

func (r *run) auditSeals(proposal *apply.Proposal, closes bool) {
	var count, size [policy.MaxOperator + 1]int
	for _, s := range proposal.Seals {
		door := s.Parcel.Door
		count[door]++
		size[door] += s.Parcel.Size
		if closes || s.Parcel.Batch != r.open || count[door] > apply.MaxDoorSeals || size[door] > apply.MaxDoorBytes || r.forged[s.Parcel.Name] {
			r.violate("proposal", "slice %d may not have the seal of %.8v, from door %d in batch %d", proposal.Number, s.Parcel.Name, door, s.Parcel.Batch)
		}
	}
}

// validators returns the operators whose yes to an item counts.
func (r *run) validators(proposal *apply.Proposal, sealed *seal.Seal, it seal.Item, position int) (counted policy.Set) {
	var taken uint64
	if s := r.byID[it.ID]; s != nil {
		if taken = s.grantedIn; len(s.entries) > 0 {
			taken = s.entries[len(s.entries)-1].slice
		}
	}
	overtaken := r.overtakenIn(it)
	lapse := uint64(endorsementLife / r.policy.Tick())
	for _, e := range sealed.Endorsements {
		switch {
		case !e.Yes.Has(position):
		case e.Slice < r.openedBy || e.Slice >= proposal.Number:
			r.count("yeses void: from outside the batch")
		case proposal.Number-e.Slice > lapse:
			r.count("yeses void: too many slices old")
		case proposal.Time.Sub(e.Clock).Abs() > endorsementSkew:
			r.count("yeses void: clock")
		case e.Slice < taken:
			r.count("yeses void: entered since")
		case e.Slice < overtaken:
			r.count("yeses void: a key has ended since")
		default:
			counted = counted.With(e.Operator)
		}
	}
	return counted & r.newest.At(r.open).Members()
}

// overtakenIn returns the last slice that has named a key of an ending, or ended the key which signed a request that has no entry.
func (r *run) overtakenIn(it seal.Item) uint64 {
	s := r.byID[it.ID]
	switch {
	case s == nil:
	case s.word != nil:
		return max(s.word.key.namedIn(), s.word.next.namedIn())
	case len(s.entries) == 0:
		if key := r.signedBy(s, it.Request); key != nil && key.endedBy != nil {
			return key.endedBy.slice
		}
	}
	return 0
}

// takes reports whether the next slice must take an item.
func (r *run) takes(it seal.Item, validators policy.Set) bool {
	s := r.byID[it.ID]
	switch {
	case validators.Len() < r.policy.Quorum:
		return false
	case s == nil || s.Revocation != nil || s.word != nil:
		return true
	case r.barredIn(s) > 0:
		r.count("items barred after their yeses")
		return false
	case r.issued >= r.newest.At(r.open).Capacity:
		r.count("items that found the batch full")
		return false
	}
	return true
}

// auditValidators checks what no slice can see: that the honest among a request's validators did pass it.
func (r *run) auditValidators(s *site, validators policy.Set) {
	if s == nil || s.flaw != noFlaw {
		r.violate("validated", "%v is not fit for a certificate, and %v have validated it", s, validators)
		return
	}
	for operator := range (validators & r.honest()).All() {
		if s.order.passed[operator] == 0 {
			r.violate("validated", "%v names operator %d, which never passed it", s, operator)
		}
	}
}

package policy

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/mtc"
)

var (
	// ErrNotNext is the error for an amendment of another policy than the one given.
	// If it amends an earlier one, it has been applied or overtaken, and is dead.
	ErrNotNext = errors.New("the amendment is not of this policy")
	// ErrUnapproved is the error for an amendment that more signatures would make valid.
	ErrUnapproved = errors.New("the amendment lacks signatures")
	// ErrExpired is the error for an amendment that it is too late to record.
	ErrExpired = errors.New("the amendment has expired")
)

// An Amendment is a change to one policy, with the signatures gathered for it so
// far. It is immutable.
type Amendment struct {
	consortium, amends mtc.Hash
	expires            time.Time

	lifetime, capacity uint64
	patience           time.Duration
	tallyVersion       int
	caaIdentities      []string
	sharedURL          string
	instant            bool
	draft              mtc.Draft
	members            Set
	operators          []Operator // those that are new or differ

	approvals map[int][]byte // by the cosigning keys in force
	proofs    map[int][]byte // by both keys of each operator that has a new one
}

// Edit returns a copy of p's values, to be changed and given to Draft.
func (p *Policy) Edit() Policy {
	next := *p
	next.Operators, next.CAAIdentities = slices.Clone(p.Operators), slices.Clone(p.CAAIdentities)
	next.TestSuffixes = slices.Clone(p.TestSuffixes)
	return next
}

// Draft returns the unsigned amendment that turns p into next, or an error that
// names the rule which forbids it. No batch that closes after expires can record it.
func (p *Policy) Draft(next Policy, expires time.Time) (*Amendment, error) {
	next.normalize()
	if err := p.checkFixed(&next); err != nil {
		return nil, err
	}
	if err := next.checkValues(); err != nil {
		return nil, err
	}
	a := &Amendment{
		consortium: p.hash, amends: p.RevisionHash(), expires: time.Unix(expires.Unix(), 0).UTC(),
		lifetime: next.Lifetime, capacity: next.Capacity, patience: next.Patience, tallyVersion: next.TallyVersion,
		caaIdentities: next.CAAIdentities, sharedURL: next.SharedURL, instant: next.Instant, draft: next.MTCDraft, members: next.members,
	}
	for _, o := range next.Operators {
		if old := p.Operator(o.Number); old == nil || old.file() != o.file() {
			a.operators = append(a.operators, o)
		}
	}
	if _, err := a.Preview(p); err != nil {
		return nil, err
	}
	return a, nil
}

// Hash identifies what a changes, of which policy, and until when. It does not cover
// the signatures.
func (a *Amendment) Hash() mtc.Hash {
	return sha256.Sum256(Message(a.consortium, "amendment", a.terms()))
}

// Amends returns the RevisionHash of the policy that a changes.
func (a *Amendment) Amends() mtc.Hash { return a.amends }

// Expires returns the latest close of a batch whose window may record a.
func (a *Amendment) Expires() time.Time { return a.expires }

// Approvers returns the operators whose approvals a carries, valid or not.
func (a *Amendment) Approvers() Set { return signers(a.approvals) }

// Provers returns the operators whose proofs of possession a carries, valid or not.
func (a *Amendment) Provers() Set { return signers(a.proofs) }

func signers(signatures map[int][]byte) (set Set) {
	for number := range signatures {
		set = set.With(number)
	}
	return set
}

// Preview checks all of a but that it has enough signatures, and returns what it
// would make of p. The result is for display: it is in force for no batch.
func (a *Amendment) Preview(p *Policy) (*Policy, error) {
	next, err := a.apply(p)
	if err != nil {
		return nil, err
	}
	approval, proof := a.message("amendment approval"), a.message("amendment proof")
	for number := range a.Approvers().All() {
		if o := p.Operator(number); o == nil || !mldsa44.Verify(o.CosignKey, approval, nil, a.approvals[number]) {
			return nil, fmt.Errorf("the approval of operator %d is not by a key in force", number)
		}
	}
	keyed := next.Joined() | next.Rekeyed()
	for number := range a.Provers().All() {
		o, both := next.Operator(number), a.proofs[number]
		if !keyed.Has(number) || len(both) != proofSize || !mldsa44.Verify(o.CosignKey, proof, nil, both[:mldsa44.SignatureSize]) ||
			!ed25519.Verify(o.PeerKey, proof, both[mldsa44.SignatureSize:]) {
			return nil, fmt.Errorf("the proof of possession of operator %d is not by its new keys", number)
		}
	}
	return next, nil
}

func (a *Amendment) apply(p *Policy) (*Policy, error) {
	switch {
	case a.consortium != p.hash:
		return nil, fmt.Errorf("%w: it is for consortium %s, not %s", ErrNotNext, a.consortium, p.hash)
	case a.amends != p.RevisionHash():
		return nil, fmt.Errorf("%w: it amends %s, not %s", ErrNotNext, a.amends, p.RevisionHash())
	case a.expires.Before(p.Start) || a.expires.Year() > 9000:
		return nil, errors.New("the amendment's expiry is before the consortium's start, or after the year 9000")
	}
	next := *p
	next.Lifetime, next.Capacity, next.Patience, next.TallyVersion = a.lifetime, a.capacity, a.patience, a.tallyVersion
	next.Instant, next.MTCDraft, next.SharedURL = a.instant, a.draft, a.sharedURL
	next.CAAIdentities, next.Operators = a.caaIdentities, slices.Clone(a.operators)
	for _, o := range p.Operators {
		if a.members.Has(o.Number) && !slices.ContainsFunc(a.operators, func(b Operator) bool { return b.Number == o.Number }) {
			next.Operators = append(next.Operators, o)
		}
	}
	next.normalize()
	if err := next.checkValues(); err != nil {
		return nil, err
	}
	if next.members != a.members {
		return nil, fmt.Errorf("the amendment seats operators %v, and describes %v", a.members, next.members)
	}
	if len(next.Operators) > p.Seats() {
		return nil, fmt.Errorf("%d operators, but there are only %d seats", len(next.Operators), p.Seats())
	}
	next.link = link{previous: p, amendment: a, revision: p.Revision() + 1, first: never, departed: p.Everyone() &^ next.members}
	return &next, next.checkSuccession()
}

// never is the first batch of a policy that no window has recorded.
const never = 1<<64 - 1

// Verify returns nil if a is a lawful change to p, a quorum of p's operators have
// approved it, and the holder of every new key has proved that it has it.
func (a *Amendment) Verify(p *Policy) error {
	_, err := a.verify(p)
	return err
}

func (a *Amendment) verify(p *Policy) (*Policy, error) {
	next, err := a.Preview(p)
	if err != nil {
		return nil, err
	}
	if len(a.approvals) < p.Quorum {
		return nil, fmt.Errorf("%w: %d operators have approved it, and %d must", ErrUnapproved, len(a.approvals), p.Quorum)
	}
	if unproved := (next.Joined() | next.Rekeyed()) &^ a.Provers(); unproved != 0 {
		return nil, fmt.Errorf("%w: operator %v must sign it with the new keys", ErrUnapproved, unproved)
	}
	return next, nil
}

func (a *Amendment) message(label string) []byte {
	hash := a.Hash()
	return Message(a.consortium, label, hash[:])
}

// Approve returns a with the approval of one of p's operators added.
func (a *Amendment) Approve(p *Policy, operator int, cosignKey crypto.Signer) (*Amendment, error) {
	signature, err := cosignKey.Sign(rand.Reader, a.message("amendment approval"), crypto.Hash(0))
	if err != nil {
		return nil, fmt.Errorf("approving the amendment: %w", err)
	}
	return a.with(p, map[int][]byte{operator: signature}, nil)
}

// Prove returns a with the proof of an operator that joins, or that has a new key,
// added. The keys are those that it is to have afterwards.
func (a *Amendment) Prove(p *Policy, operator int, cosignKey, peerKey crypto.Signer) (*Amendment, error) {
	var both []byte
	for _, key := range []crypto.Signer{cosignKey, peerKey} {
		signature, err := key.Sign(rand.Reader, a.message("amendment proof"), crypto.Hash(0))
		if err != nil {
			return nil, fmt.Errorf("proving possession: %w", err)
		}
		both = append(both, signature...)
	}
	return a.with(p, nil, map[int][]byte{operator: both})
}

// Merge returns a with the signatures of another copy of it added.
func (a *Amendment) Merge(p *Policy, other *Amendment) (*Amendment, error) {
	if !bytes.Equal(a.terms(), other.terms()) {
		return nil, fmt.Errorf("amendments %s and %s are not the same", a.Hash(), other.Hash())
	}
	return a.with(p, other.approvals, other.proofs)
}

func (a *Amendment) with(p *Policy, approvals, proofs map[int][]byte) (*Amendment, error) {
	b := *a
	b.approvals, b.proofs = union(a.approvals, approvals), union(a.proofs, proofs)
	if (b.Approvers() | b.Provers()).Has(0) || b.Approvers().Len() != len(b.approvals) || b.Provers().Len() != len(b.proofs) {
		return nil, fmt.Errorf("an operator's number is from 1 to %d", MaxOperator)
	}
	if _, err := b.Preview(p); err != nil {
		return nil, err
	}
	return &b, nil
}

func union(a, b map[int][]byte) map[int][]byte {
	both := make(map[int][]byte)
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}

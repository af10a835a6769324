package request

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// The second version is a notice with Outranks, which earlier releases do not read.
const decisionVersion, outrankingVersion = 0x73, 0x74

// MaxDecisionSize is the size of the largest encoded decision.
const MaxDecisionSize = 8 << 20

// ErrUnapproved is the error for a decision that more signatures would make valid.
var ErrUnapproved = errors.New("too few operators have approved the decision")

// A Decision is the operators' own resolve to revoke a list, or to ask that its
// certificates be renewed first. Each approves it offline, with one signature
// however long the list is.
type Decision struct {
	List *revocation.List
	// RenewFrom and RenewBy, if they are set, make the decision a notice. It revokes
	// nothing, and asks owners to renew between those times, in whole seconds.
	RenewFrom, RenewBy time.Time
	// Outranks is set only in a notice that replaces one that starts no sooner. It is that one's rank.
	Outranks time.Time
	// Reason is signed with the rest, and is public. It is "" in decisions of earlier releases, and otherwise
	// has at most [MaxReason] bytes. One that was parsed may be any bytes.
	Reason string

	approvals approvals
}

// IsNotice reports whether d only asks for early renewal.
func (d *Decision) IsNotice() bool { return !d.RenewBy.IsZero() }

// Rank orders notices: each replaces those of a lower rank.
func (d *Decision) Rank() time.Time {
	if d.Outranks.IsZero() {
		return d.RenewFrom
	}
	return d.Outranks.Add(time.Second)
}

// Place orders notices of one rank, which two drafts can share. The lower stands: the one that starts sooner.
func (d *Decision) Place() string {
	return fmt.Sprintf("%016x%016x%v", d.RenewFrom.Unix(), d.RenewBy.Unix(), d.List.Hash())
}

// Replaces reports whether d takes the place of another notice.
func (d *Decision) Replaces(held *Decision) bool {
	return d.Beats(held.Rank().Unix(), held.Place())
}

// Beats is Replaces, given only the other's rank in seconds and its place.
func (d *Decision) Beats(rank int64, place string) bool {
	return d.Rank().Unix() > rank || d.Rank().Unix() == rank && d.Place() < place
}

// SameAs reports whether two decisions are alike but for their reasons and approvals.
func (d *Decision) SameAs(other *Decision) bool {
	return d.List.Hash() == other.List.Hash() && d.RenewFrom.Equal(other.RenewFrom) && d.RenewBy.Equal(other.RenewBy) && d.Outranks.Equal(other.Outranks)
}

// RenewAt returns when a notice asks that the certificate at an index be renewed,
// if it names it. The moments are spread evenly over the notice's time. d may be nil.
func (d *Decision) RenewAt(index uint64) (at time.Time, named bool) {
	if d == nil || !d.IsNotice() || !d.List.HasIndex(index) {
		return time.Time{}, false
	}
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
	offset, _ := bits.Mul64(binary.BigEndian.Uint64(hash[:]), uint64(d.RenewBy.Unix()-d.RenewFrom.Unix()))
	return time.Unix(d.RenewFrom.Unix()+int64(offset), 0).UTC(), true
}

// RevokeFrom returns when every owner who follows a notice serves a new certificate. The
// slowest common timer of an ACME client runs once in 24 hourly periods, and the compact form may take two
// more. The certificate is served when it is 25 hours old, of its 14 days, and
// a timer of four hours must first take it in, and then move on to it.
func (d *Decision) RevokeFrom(p *policy.Policy) time.Time {
	const get, timers = 24 + 2, 4 + 4
	lag := max(25, (p.WindowLength*25+335)/336)
	return d.RenewBy.Add(time.Duration(get+lag+timers) * p.Period)
}

// Approvers returns the operators whose approvals d carries, valid or not.
func (d *Decision) Approvers() (set policy.Set) {
	for operator := range d.approvals {
		set = set.With(operator)
	}
	return set
}

// Approve adds an operator's approval, made with its cosigning key.
func (d *Decision) Approve(p *policy.Policy, operator int, cosignKey crypto.Signer) error {
	if len(d.Reason) > MaxReason {
		return CheckReason(d.Reason)
	}
	message := d.message(p)
	signature, err := cosignKey.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return fmt.Errorf("approving the decision: %w", err)
	}
	added := approvals{operator: signature}
	if added.valid(p, message) == 0 {
		return fmt.Errorf("the key is not the one that the policy has for operator %d", operator)
	}
	d.approvals = d.approvals.with(added)
	return nil
}

// Merge adds the approvals of another copy of the decision. One that is not valid under p
// replaces none, and is kept since p may be out of date.
func (d *Decision) Merge(p *policy.Policy, other *Decision) error {
	if !d.SameAs(other) {
		return errors.New("the decisions are not the same")
	}
	if d.Reason != other.Reason {
		return fmt.Errorf("the decisions give different reasons, %q and %q, and all must sign the same one", d.Reason, other.Reason)
	}
	d.approvals = other.approvals.with(d.approvals)
	for operator := range other.Approved(p).All() {
		d.approvals = d.approvals.with(approvals{operator: other.approvals[operator]})
	}
	return nil
}

// Approved returns the operators of p whose approvals verify.
func (d *Decision) Approved(p *policy.Policy) policy.Set { return d.approvals.valid(p, d.message(p)) }

// Verify returns nil if a quorum of p's operators have approved d.
func (d *Decision) Verify(p *policy.Policy) error { return d.approvals.verify(p, d.message(p)) }

func (d *Decision) message(p *policy.Policy) []byte {
	if d.IsNotice() {
		hash := d.List.Hash()
		return messageWithReason(p, "renewal notice", d.Reason, d.appendTimes(hash[:]))
	}
	parts := split(d.List)
	return approvalMessage(p, uint32(len(parts)), treeOf(parts).Root(), d.Reason)
}

func approvalMessage(p *policy.Policy, count uint32, root mtc.Hash, reason string) []byte {
	return messageWithReason(p, "revocation approval", reason, append(binary.BigEndian.AppendUint32(nil, count), root[:]...))
}

func messageWithReason(p *policy.Policy, label, reason string, body []byte) []byte {
	if reason != "" {
		label += " with reason"
	}
	return p.Message(label, append(appendReason(nil, reason), body...))
}

// Approvals returns the reason in a request of the method Approval, and the operators whose signatures on it verify.
func (r *Request) Approvals(p *policy.Policy) (reason string, approvers policy.Set) {
	signature, count, root, err := NewVerifier(p).readProof(r, r.Revocation.List.Marshal())
	approved, reason, malformed := parseApprovals(signature)
	if err != nil || malformed != nil {
		return "", 0
	}
	return reason, approved.valid(p.At(r.Batch), approvalMessage(p, count, root, reason))
}

// Requests returns the requests that carry out d, counting from a batch. Each
// has a part of the list, with the approvals and a path to what they sign.
func (d *Decision) Requests(p *policy.Policy, batch uint64) ([]*Request, error) {
	if d.IsNotice() {
		return nil, errors.New("the decision asks for renewal, and revokes nothing")
	}
	if err := d.Verify(p.At(batch)); err != nil {
		return nil, err
	}
	quorum := approvals{}
	for _, operator := range slices.Collect(d.Approved(p.At(batch)).All())[:p.Quorum] {
		quorum[operator] = d.approvals[operator]
	}
	parts, signatures := split(d.List), quorum.append(appendReason(nil, d.Reason))
	tree, requests := treeOf(parts), make([]*Request, len(parts))
	for i, part := range parts {
		proof := appendProof(len(parts), i, signatures, tree.Proof(i))
		requests[i] = &Request{Batch: batch, Method: Approval, Revocation: &Revocation{List: part}, Proof: proof}
		if err := requests[i].Check(); err != nil {
			return nil, err
		}
	}
	return requests, nil
}

// split cuts a list into parts that each fit a request. Approvals sign the parts,
// so this is a format.
func split(list *revocation.List) (parts []*revocation.List) {
	const room = MaxListSize - 2*revocation.MaxRangeSize
	for keys := range slices.Chunk(list.Keys(), room/mtc.HashSize) {
		parts = append(parts, revocation.New(nil, keys))
	}
	varint := func(n uint64) int { return bits.Len64(n)/7 + 1 }
	var ranges []revocation.Range
	var size int
	var end uint64
	for r := range list.Ranges() {
		ranges, size, end = append(ranges, r), size+varint(2*(r.Start-end)+1), r.End
		if r.End-r.Start > 1 {
			size += varint(r.End - r.Start)
		}
		if size >= room || r.End == list.End() {
			parts = append(parts, revocation.New(ranges, nil))
			ranges, size, end = ranges[:0], 0, 0
		}
	}
	return parts
}

func treeOf(parts []*revocation.List) *mtc.Tree {
	leaves := make([]mtc.Hash, len(parts))
	for i, part := range parts {
		leaves[i] = mtc.LeafHash(part.Marshal())
	}
	return mtc.NewTree(leaves)
}

// Marshal returns the decision's encoding.
func (d *Decision) Marshal() []byte {
	version := byte(decisionVersion)
	if d.IsNotice() && !d.Outranks.IsZero() {
		version = outrankingVersion
	}
	b := binary.BigEndian.AppendUint32(d.appendTimes([]byte{version}), uint32(d.List.Size()))
	return d.approvals.append(appendReason(append(b, d.List.Marshal()...), d.Reason))
}

func (d *Decision) appendTimes(dst []byte) []byte {
	if !d.IsNotice() {
		return append(dst, make([]byte, 16)...)
	}
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(d.RenewFrom.Unix())), uint64(d.RenewBy.Unix()))
	if d.Outranks.IsZero() {
		return dst
	}
	return binary.BigEndian.AppendUint64(dst, uint64(d.Outranks.Unix()))
}

// ParseDecision decodes a decision, and checks no signature. The result aliases b.
func ParseDecision(b []byte) (d *Decision, err error) {
	var (
		s        = cryptobyte.String(b)
		version  uint8
		from, by uint64
		outranks uint64
		size     uint32
		list     []byte
	)
	switch {
	case len(b) > MaxDecisionSize:
		return nil, fmt.Errorf("decision is over the limit of %d bytes", MaxDecisionSize)
	case !s.ReadUint8(&version) || version != decisionVersion && version != outrankingVersion:
		return nil, errors.New("not a decision to revoke or renew")
	case !s.ReadUint64(&from) || !s.ReadUint64(&by) || version == outrankingVersion && !s.ReadUint64(&outranks) ||
		!s.ReadUint32(&size) || size == 0 || !s.ReadBytes(&list, int(size)):
		return nil, errors.New("decision is cut short")
	case from|by != 0 && (from >= by || by >= 1<<33):
		return nil, errors.New("decision's time for renewal is empty, or too far off")
	case version == outrankingVersion && (by == 0 || outranks < from || outranks >= 1<<33):
		return nil, errors.New("decision outranks a time before its own start, or is no notice")
	}
	d = new(Decision)
	if version == outrankingVersion {
		d.Outranks = time.Unix(int64(outranks), 0).UTC()
	}
	if by != 0 {
		d.RenewFrom, d.RenewBy = time.Unix(int64(from), 0).UTC(), time.Unix(int64(by), 0).UTC()
	}
	if d.List, err = revocation.Parse(list); err != nil {
		return nil, err
	}
	if d.approvals, d.Reason, err = parseApprovals(s); err != nil {
		return nil, err
	}
	return d, nil
}

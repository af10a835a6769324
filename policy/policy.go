// Package policy describes a consortium: its CA, its rhythm and its operators.
//
// The policy file is the only thing that anyone must get from a source that
// they trust. Its hash enters every signature, so parties whose policies differ
// in any value accept nothing from each other.
//
// A quorum can change the policy by an [Amendment]. A Policy is then the newest
// one that its holder knows, and [Policy.At] gives the one in force for any batch.
// Package window has the chain that proves to a reader which amendments were made.
package policy

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/text/unicode/norm"

	"github.com/lantern-trust/lantern/mtc"
)

// Operator is the public description of one member of the consortium.
type Operator struct {
	// Number, 1 to MaxOperator, is how entries and signatures name the operator.
	Number int
	Name   string
	// CosignerID names the operator in checkpoints. The default is mtc.CosignerID.
	CosignerID string
	// CosignKey signs windows and checkpoints.
	CosignKey *mldsa44.PublicKey
	// PeerKey signs parcels, endorsements and votes, and authenticates connections between operators.
	PeerKey ed25519.PublicKey
	// URL is where the operator serves the public API and the log.
	URL string
	// PeerAddress is the host:port at which other operators reach it.
	PeerAddress string
	// ACMEURL is the base URL of its ACME server, if that is not URL. A CAA
	// accounturi must name an account under one of the two.
	ACMEURL string
}

// Policy is the consortium's agreement. Get one from New, Parse, Load or
// Amend, and do not change it afterwards.
type Policy struct {
	// CAID is the CA's trust anchor ID, such as "32473.1".
	CAID string
	// Start is when batch 0 opens, in whole seconds.
	Start time.Time
	// Period is the time between closes, in whole seconds. The default is an hour.
	Period time.Duration
	// WindowLength is the number of batches that are valid at once. The default is 336.
	WindowLength int
	// Quorum is 2f+1, for 3f+1 seats.
	Quorum int
	// Lifetime is the number of batches after its own in which a request still
	// counts. The default is three hours' worth, within 3 to 1000.
	Lifetime uint64
	// Patience has no effect, but is part of every policy's hash. The
	// default is two minutes or half a period, whichever is less.
	Patience time.Duration
	// Capacity is the number of entries that a batch may have. Zero stands for 1,000,000, as
	// it always has in a policy's file. A new consortium is given [DefaultCapacity].
	Capacity uint64
	// TestSuffixes are non-public suffixes, such as "test", that may be certified.
	TestSuffixes []string
	// TallyVersion fixes the rule that turns verdicts into a batch. The default is 1. See [SlicesOnly].
	TallyVersion int
	// CAAIdentities are the domain names by which CAA records allow this CA. If there
	// are none, each operator's configuration gives them.
	CAAIdentities []string
	// SharedURL is the base URL of the consortium's own name, under which every operator serves
	// ACME. It may be empty. See [Policy.SharedURLs].
	// Stock clients then outlive the loss of an operator. It is off since the operators must run that
	// name's DNS together: set it once they do (journal/decisions/one-name.md).
	SharedURL string
	// Instant lets relying parties trust a slice, and so a certificate before its
	// batch has closed. Without it only signatures on windows count.
	Instant bool
	// MTCDraft is the draft that entries of format 3 follow. The default is 5.
	// Draft 9 is for verifiers that have moved on to it. Go 1.26 cannot parse its certificates, so wait
	// until the sites' servers and clients can (journal/decisions/format-3.md).
	MTCDraft mtc.Draft
	// Operators is in ascending order of Number. An amendment may leave up to f seats empty.
	Operators []Operator

	hash    mtc.Hash
	members Set
	link    link
}

// DefaultCapacity lets an hour's batch take 6,400 certificates a second, of which one front door has half.
const DefaultCapacity = 48_000_000

// New returns a founding policy: a copy of p with defaults in place of zero values.
// An error names the first value that is not allowed.
func New(p Policy) (*Policy, error) {
	p.normalize()
	if err := p.checkValues(); err != nil {
		return nil, err
	}
	if err := p.checkSeats(); err != nil {
		return nil, err
	}
	p.hash, p.link = sha256.Sum256(p.canonical()), link{}
	return &p, nil
}

// normalize gives p lists of its own, in order, and fills in the defaults.
func (p *Policy) normalize() {
	p.Start = p.Start.UTC()
	p.TestSuffixes = slices.Compact(slices.Sorted(slices.Values(p.TestSuffixes)))
	p.CAAIdentities = slices.Compact(slices.Sorted(slices.Values(p.CAAIdentities)))
	p.Operators = slices.SortedFunc(slices.Values(p.Operators), func(a, b Operator) int {
		return cmp.Compare(a.Number, b.Number)
	})
	p.fillDefaults()
	p.members = 0
	for _, o := range p.Operators {
		p.members = p.members.With(o.Number)
	}
}

func (p *Policy) fillDefaults() {
	p.Period = cmp.Or(p.Period, time.Hour)
	p.WindowLength = cmp.Or(p.WindowLength, 336)
	p.Quorum = cmp.Or(p.Quorum, 2*((len(p.Operators)-1)/3)+1)
	p.Lifetime = cmp.Or(p.Lifetime, uint64(min(max(3*time.Hour/p.Period, minLifetime), maxLifetime)))
	p.Patience = cmp.Or(p.Patience, min(2*time.Minute, p.Period/2))
	p.Capacity = cmp.Or(p.Capacity, 1_000_000)
	p.TallyVersion = cmp.Or(p.TallyVersion, 1)
	p.MTCDraft = cmp.Or(p.MTCDraft, mtc.Draft5)
	for i := range p.Operators {
		o := &p.Operators[i]
		o.Name = norm.NFC.String(o.Name) // editors differ in how they save accents
		o.CosignerID = cmp.Or(o.CosignerID, mtc.CosignerID(p.CAID, o.Number))
	}
}

// canonical returns the bytes that the policy's hash covers: every value, in
// an encoding that owes nothing to the file's layout.
func (p *Policy) canonical() []byte {
	e := encoder(labelPrefix + "policy\x00")
	e.text(p.CAID)
	e.number(uint64(p.Start.Unix()))
	e.number(uint64(p.Period.Milliseconds()))
	e.number(uint64(p.WindowLength))
	e.number(uint64(p.Quorum))
	e.number(p.Lifetime)
	e.number(uint64(p.Patience.Milliseconds()))
	e.number(p.Capacity)
	e.number(uint64(p.TallyVersion))
	e.texts(p.TestSuffixes)
	e.number(uint64(len(p.Operators)))
	var acmeURLs []string
	for i := range p.Operators {
		e.operator(&p.Operators[i])
		acmeURLs = append(acmeURLs, p.Operators[i].ACMEURL)
	}
	// A policy without these keeps the hash that the first release gave it.
	if len(p.CAAIdentities) > 0 || cmp.Or(acmeURLs...) != "" || p.NeedsSlices() || p.SharedURL != "" {
		e.texts(p.CAAIdentities)
		e.texts(acmeURLs)
	}
	if p.NeedsSlices() || p.SharedURL != "" {
		e.slicing(p.Instant, p.MTCDraft)
	}
	if p.SharedURL != "" {
		e.text(p.SharedURL)
	}
	return e
}

// Hash identifies the consortium. It covers every value of the founding policy and
// nothing of the layout, and no amendment changes it.
func (p *Policy) Hash() mtc.Hash { return p.hash }

// Faults returns f, the number of operators that may lie or fail.
func (p *Policy) Faults() int { return (p.Quorum - 1) / 2 }

// Seats returns 3f+1, the number of operators when no seat is empty.
func (p *Policy) Seats() int { return 3*p.Faults() + 1 }

// Members returns the set of all operators.
func (p *Policy) Members() Set { return p.members }

// Operator returns the operator with the given number, or nil if there is none.
func (p *Policy) Operator(number int) *Operator {
	if !p.members.Has(number) {
		return nil
	}
	below := p.members & (Set(0).With(number) - 1)
	return &p.Operators[below.Len()]
}

const labelPrefix = "lantern/v1 "

// Message returns the input of a signature or an ID: body, bound to its kind
// and to this policy. The label must not contain a zero byte.
func (p *Policy) Message(label string, body []byte) []byte { return Message(p.hash, label, body) }

// Message is Policy.Message for a caller that has only the policy's hash.
func Message(policy mtc.Hash, label string, body []byte) []byte {
	m := make([]byte, 0, 320) // a constant, so that most stay on the caller's stack
	m = append(append(append(m, labelPrefix...), label...), 0)
	return append(append(m, policy[:]...), body...)
}

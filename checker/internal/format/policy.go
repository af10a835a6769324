package format

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"filippo.io/mldsa"
)

const maxPolicy = 1 << 20

// A Policy is the consortium's rules and keys.
type Policy struct {
	Hash         Hash
	Start        time.Time
	Period       time.Duration
	WindowLength uint64
	Quorum       int
	Operators    []Operator // the founders: Operators[i] has the number i+1

	revisions     []revision // the founding one first
	caID          string
	validatorsOID []byte
	keyID         []byte
}

// An Operator is one member's identity.
type Operator struct {
	URL string

	cosigner  string // its ID
	cosignKey *mldsa.PublicKey
	peerKey   ed25519.PublicKey
}

// ParsePolicy reads a policy as the lab writes it: one value a line, none but
// instant and draft left to its default, and operators numbered from 1 in order.
func ParsePolicy(text string) (*Policy, error) {
	if len(text) > maxPolicy {
		return nil, errors.New("policy: over 1 MiB")
	}
	sections := strings.Split(text, "[[operator]]")
	top := parseTable(sections[0])
	p := &Policy{
		caID:         top.text("ca_id"),
		Start:        value(top, "start", func(s string) (time.Time, error) { return time.Parse(time.RFC3339, s) }),
		Period:       value(top, "period", time.ParseDuration),
		WindowLength: top.number("window_length"),
		Quorum:       int(top.number("quorum")),
	}
	p.validatorsOID = value(top, "ca_id", validatorsOID)
	p.keyID = value(top, "ca_id", relativeOID)
	chosen := top.choices()
	hashed := append(p.hashedRules(top), be(8, uint64(len(sections)-1))...)
	if top.err != nil {
		return nil, fmt.Errorf("policy: %w", top.err)
	}
	var acmeURLs []string
	for i, section := range sections[1:] {
		t := parseTable(section)
		acmeURLs = append(acmeURLs, t.values["acme_url"])
		encoded, err := p.addOperator(t)
		if err != nil {
			return nil, fmt.Errorf("policy: operator %d: %w", i+1, err)
		}
		hashed = append(hashed, encoded...)
	}
	if n := len(p.Operators); n > 63 || n%3 != 1 || p.Quorum != n-n/3 || p.Period < time.Second {
		return nil, fmt.Errorf("policy: %d operators, a quorum of %d and a period of %v are not allowed", n, p.Quorum, p.Period)
	}
	end := chosen.encode(top.values["shared_url"])
	if identities := top.list("caa_identities"); len(identities) > 0 || strings.Join(acmeURLs, "") != "" || end != nil {
		hashed = slices.Concat(hashed, counted(identities), counted(acmeURLs), end)
	}
	p.Hash = Sum(hashed)
	founding := revision{hash: p.Hash, lifetime: top.number("lifetime"), choices: chosen, operators: map[int]Operator{}}
	for i, o := range p.Operators {
		founding.members, founding.operators[i+1] = founding.members|SetOf(i+1), o
	}
	p.revisions = []revision{founding}
	return p, nil
}

// choices are the two values that only format 3 obeys.
type choices struct {
	instant bool
	draft   uint64
}

var defaultChoices = choices{instant: false, draft: 5}

func (c choices) needSlices() bool { return c != defaultChoices }

// encode returns the end of what the policy hash covers.
func (c choices) encode(sharedURL string) []byte {
	var instant uint64
	if c.instant {
		instant = 1
	}
	switch {
	case sharedURL != "":
		return slices.Concat(be(8, instant), be(8, c.draft), vector(2, sharedURL))
	case c.needSlices():
		return slices.Concat(be(8, instant), be(8, c.draft))
	}
	return nil
}

func (t *table) choices() choices {
	c := defaultChoices
	if _, ok := t.values["instant"]; ok {
		c.instant = value(t, "instant", strconv.ParseBool)
	}
	if _, ok := t.values["draft"]; ok {
		c.draft = t.number("draft")
	}
	if _, ok := drafts[c.draft]; !ok {
		t.err = errors.Join(t.err, fmt.Errorf("draft %d is unknown", c.draft))
	}
	return c
}

// hashedRules returns what the policy hash covers before the operators.
func (p *Policy) hashedRules(top *table) []byte {
	out := append([]byte("lantern/v1 policy\x00"), vector(2, p.caID)...)
	for _, n := range []uint64{
		uint64(p.Start.Unix()), uint64(p.Period.Milliseconds()), p.WindowLength, uint64(p.Quorum), top.number("lifetime"),
		uint64(value(top, "patience", time.ParseDuration).Milliseconds()),
		top.number("capacity"), top.number("tally_version"),
	} {
		out = append(out, be(8, n)...)
	}
	return append(out, counted(top.list("test_suffixes"))...)
}

// counted encodes a list of texts after their number.
func counted(texts []string) []byte {
	out := be(8, uint64(len(texts)))
	for _, text := range texts {
		out = append(out, vector(2, text)...)
	}
	return out
}

// addOperator adds the next operator, and returns its part of the policy hash.
func (p *Policy) addOperator(t *table) ([]byte, error) {
	number, id := t.number("number"), t.text("cosigner_id")
	cosign := value(t, "cosign_key", base64.StdEncoding.DecodeString)
	peer := value(t, "peer_key", base64.StdEncoding.DecodeString)
	hashed := slices.Concat(be(8, number), vector(2, t.text("name")), vector(2, id), vector(2, cosign),
		vector(2, peer), vector(2, t.text("url")), vector(2, t.text("peer_address")))
	key, err := mldsa.NewPublicKey(mldsa.MLDSA44(), cosign)
	if err := errors.Join(t.err, err); err != nil {
		return nil, err
	}
	if number != uint64(len(p.Operators)+1) || len(peer) != ed25519.PublicKeySize {
		return nil, errors.New("it is out of order, or its peer_key is not an Ed25519 key")
	}
	p.Operators = append(p.Operators, Operator{t.text("url"), id, key, peer})
	return hashed, nil
}

func validatorsOID(caID string) ([]byte, error) {
	first, _, _ := strings.Cut(caID, ".")
	enterprise, err := strconv.Atoi(first)
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, enterprise, 76, 1})
}

// relativeOID encodes an ID as the contents of an OID, less the byte of its first two arcs.
func relativeOID(id string) ([]byte, error) {
	oid, err := x509.ParseOID("0.0." + id)
	if err != nil {
		return nil, err
	}
	contents, err := oid.MarshalBinary()
	return contents[1:], err
}

// Instant reports whether relying parties trust the slices of batch n.
func (p *Policy) Instant(n uint64) bool { return p.at(n).instant }

// Close returns the time at which batch n closes.
func (p *Policy) Close(n uint64) time.Time { return p.Start.Add(time.Duration(n+1) * p.Period) }

func (p *Policy) opening(n uint64) time.Time { return p.Close(n).Add(-p.Period) }

func (p *Policy) notAfter(n uint64) time.Time { return p.Close(n + p.WindowLength).Add(-time.Second) }

func (p *Policy) message(label string, body ...[]byte) []byte {
	return slices.Concat([]byte("lantern/v1 "+label+"\x00"), p.Hash[:], slices.Concat(body...))
}

// A table is the "key = value" lines of one TOML table, and the errors met in
// reading them.
type table struct {
	values map[string]string
	err    error
}

func parseTable(text string) *table {
	t := &table{values: map[string]string{}}
	for line := range strings.Lines(text) {
		key, v, _ := strings.Cut(line, "=")
		t.values[strings.TrimSpace(key)] = strings.Trim(strings.TrimSpace(v), `'"`)
	}
	return t
}

func value[T any](t *table, key string, parse func(string) (T, error)) T {
	text, ok := t.values[key]
	v, err := parse(text)
	if !ok {
		err = errors.New("missing")
	}
	if err != nil {
		t.err = errors.Join(t.err, fmt.Errorf("%s: %w", key, err))
	}
	return v
}

func (t *table) text(key string) string {
	return value(t, key, func(s string) (string, error) { return s, nil })
}

// list returns an optional array of names, in byte order and without repeats.
func (t *table) list(key string) []string {
	names := strings.FieldsFunc(t.values[key], func(r rune) bool { return strings.ContainsRune(`[]'", `, r) })
	slices.Sort(names)
	return slices.Compact(names)
}

func (t *table) number(key string) uint64 {
	return value(t, key, func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

// OpenBatch returns the first batch that closes after the given time.
func (p *Policy) OpenBatch(at time.Time) uint64 { return uint64(max(0, at.Sub(p.Start)/p.Period)) }

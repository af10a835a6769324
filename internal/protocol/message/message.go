// Package message frames what operators send each other, and checks the
// signatures in it.
//
// A message is a version byte, a kind byte and a body. The same bytes go into
// the write-ahead log, so an operator can pass on whatever it has stored, and
// reads its own disk with the code that reads its peers.
package message

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Version is the first byte of every message.
const Version = 1

// A Kind is the second byte of a message. The numbers are stored.
type Kind uint8

// The kinds, each with the type of its [Message.Body].
const (
	Parcel    Kind = 1 + iota // *Unpacked
	Record                    // *lane.Record
	Report                    // *lane.Report
	Cut                       // lane.Cut
	Proposal                  // *agree.Proposal
	Votes                     // agree.Votes
	Header                    // *tally.Header
	Page                      // *tally.Page
	Window                    // *window.Signed, by a quorum
	Signature                 // *Cosignature
	Ask                       // Asking
	Fetch                     // Fetching
	Status                    // *Heartbeat
	Decided                   // *Decision; stored and never sent
	Amended                   // ChainRecord; sent and never stored
	Waited                    // a [Wait]; stored, and never a Message
)

// A Message is decoded, and its signatures are good. The exceptions are a
// parcel's proofs, a lone signature on a window and a ChainRecord, which need more context.
type Message struct {
	Kind Kind
	Raw  []byte
	Body any // aliases Raw
	// Revision is that of the policy that it was read under. A later one may give a batch other keys.
	Revision int
}

// Unpacked is a parcel with its requests.
type Unpacked struct {
	*lane.Parcel
	Requests []*request.Request
}

// Join frames a body.
func Join(kind Kind, body []byte) []byte {
	return append(append(make([]byte, 0, 2+len(body)), Version, byte(kind)), body...)
}

// Split undoes Join.
func Split(raw []byte) (Kind, []byte, error) {
	if len(raw) < 2 {
		return 0, nil, errors.New("message is cut short")
	}
	if raw[0] != Version {
		return 0, nil, fmt.Errorf("message has version %d, and this release reads %d", raw[0], Version)
	}
	return Kind(raw[1]), raw[2:], nil
}

// Decode parses a message and checks its signatures. It keeps raw.
func Decode(p *policy.Policy, v Verifier, raw []byte) (*Message, error) {
	m, err := Parse(p, raw)
	if err != nil {
		return nil, err
	}
	if err := m.verify(p, v); err != nil {
		return nil, err
	}
	return m, nil
}

// Parse is Decode without the signature checks, for an operator's own bytes.
func Parse(p *policy.Policy, raw []byte) (*Message, error) { return parse(p, raw, parseBody) }

func parse(p *policy.Policy, raw []byte, parseBody func(*policy.Policy, Kind, []byte) (any, error)) (*Message, error) {
	kind, body, err := Split(raw)
	if err != nil {
		return nil, err
	}
	m := &Message{Kind: kind, Raw: raw, Revision: p.Revision()}
	if m.Body, err = parseBody(p, kind, body); err != nil {
		return nil, err
	}
	return m, nil
}

func parseBody(p *policy.Policy, kind Kind, body []byte) (any, error) {
	switch kind {
	case Parcel:
		parcel, requests, err := lane.ParseParcel(p, body)
		return &Unpacked{parcel, requests}, err
	case Record:
		return lane.ParseRecord(p, body)
	case Report:
		return lane.ParseReport(p, body)
	case Cut:
		return lane.ParseCut(p, body)
	case Proposal:
		return agree.ParseProposal(p, body)
	case Votes:
		return agree.ParseVotes(p, body)
	case Header:
		return tally.ParseHeader(p, body)
	case Page:
		return tally.ParsePage(p, body)
	case Window:
		return window.ParseSigned(p, body)
	case Signature:
		return parseCosignature(body)
	case Ask:
		return parseAsking(body)
	case Fetch:
		return parseFetching(body)
	case Status:
		return parseHeartbeat(p, body)
	case Decided:
		return parseDecision(p, body)
	case Amended:
		return ChainRecord(body), nil
	}
	return nil, fmt.Errorf("message of unknown kind %d", kind)
}

func (m *Message) verify(p *policy.Policy, v Verifier) error {
	good := true
	switch b := m.Body.(type) {
	case *lane.Record:
		good = v.Signed(p.At(b.Batch), b.Operator, b.Head.Message(p), b.Head.Signature)
	case *lane.Report:
		good = v.Signed(p.At(b.Batch), b.Operator, b.Message(p), b.Signature)
	case lane.Cut:
		for _, report := range b {
			good = good && v.Signed(p.At(report.Batch), report.Operator, report.Message(p), report.Signature)
		}
	case *agree.Proposal:
		good = v.Signed(p.At(b.Batch), b.Operator, b.Message(p), b.Signature)
	case agree.Votes:
		for _, vote := range b {
			good = good && v.Signed(p.At(vote.Batch), vote.Operator, vote.Message(p), vote.Signature)
		}
	case *window.Signed:
		if len(b.Signatures) < p.Quorum {
			return window.ErrNoQuorum
		}
		for _, s := range b.Signatures {
			good = good && v.Cosigned(p, b.Window, s)
		}
	case *Heartbeat:
		for _, enclosed := range b.Enclosed {
			if err := enclosed.verify(p, v); err != nil {
				return err
			}
		}
	}
	if !good {
		return fmt.Errorf("bad signature in a message of kind %d", m.Kind)
	}
	return nil
}

package message

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// DecodeSliced parses a message, checks its signatures, and keeps raw. It leaves unchecked what needs the state
// of the log: amendments, records of the chain, and whatever only a hash vouches for.
func DecodeSliced(p *policy.Policy, v SliceVerifier, raw []byte) (*Message, error) {
	m, err := ParseSliced(p, raw)
	if err != nil {
		return nil, err
	}
	if err := m.verify(p, v); err != nil {
		return nil, err
	}
	return m, nil
}

// ParseSliced is DecodeSliced without the signature checks, for an operator's own bytes.
func ParseSliced(p *policy.Policy, raw []byte) (*Message, error) {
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
	case SliceParcel:
		return seal.ParseParcel(p, body)
	case SliceReply:
		return parseReply(p, body)
	case SliceSeal:
		return seal.Parse(p, body)
	case SliceBody:
		return apply.ParseProposal(p, body)
	case SliceProposal:
		return agree.ParseSliceProposal(p, body)
	case SliceVotes:
		return agree.ParseSliceVotes(p, body)
	case SliceSigned:
		return window.ParseSignedSlice(p, body)
	case SlicePulse:
		return parsePulse(p, body)
	case SliceWant:
		return parseWant(body)
	case SliceRecall:
		return parseRecall(body)
	case SliceHeads:
		return parseHeads(p, body)
	case SliceChanges:
		return parseChanges(p, body)
	case SliceOpening:
		return parseOpening(p, body)
	case SliceRecords:
		return parseRecords(p, body)
	case SliceEndings:
		return parseEndings(body)
	case SliceOffer:
		return policy.ParseAmendment(body)
	case SliceDecided:
		return parseOutcome(p, body)
	case Amended:
		return ChainRecord(body), nil
	}
	return nil, fmt.Errorf("message of unknown kind %d", kind)
}

func (m *Message) verify(p *policy.Policy, v SliceVerifier) error {
	switch b := m.Body.(type) {
	case *seal.Parcel:
		return b.Verify(p, v)
	case *seal.Seal:
		return b.Verify(p, v)
	case *Reply:
		if b.Endorsement != nil {
			return b.Endorsement.Verify(p, v)
		}
	case *apply.Proposal:
		return every(b.Seals, func(s *seal.Seal) error { return s.Verify(p, v) })
	case *agree.Proposal:
		return b.Verify(p, v)
	case agree.Votes:
		return b.Verify(p, v)
	case *window.SignedSlice:
		return verifySigned(p, v, b, 1)
	case *Opening:
		return verifySigned(p, v, b.Signed.SignedSlice(), p.Quorum)
	case Changes:
		return every(b, func(link Link) error {
			if link.Signed == nil {
				return nil
			}
			return verifySigned(p, v, link.Signed, p.Quorum)
		})
	case *Pulse:
		return every(b.Enclosed, func(m *Message) error { return m.verify(p, v) })
	}
	return nil
}

func verifySigned(p *policy.Policy, v SliceVerifier, s *window.SignedSlice, least int) error {
	if len(s.Signatures) < least {
		return window.ErrNoQuorum
	}
	return every(s.Signatures, func(signature window.Signature) error {
		if !v.CosignedSlice(p, s.Slice, signature) {
			return errors.New("bad signature on a slice's head")
		}
		return nil
	})
}

// every returns the first error of a check.
func every[T any](list []T, check func(T) error) error {
	for _, element := range list {
		if err := check(element); err != nil {
			return err
		}
	}
	return nil
}

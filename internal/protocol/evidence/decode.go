package evidence

import (
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

var errSignature = errors.New("a statement has a bad signature")

// decode reads a statement of this release or an earlier one, and checks its signatures.
func decode(p *policy.Policy, v message.SliceVerifier, raw []byte) (*message.Message, error) {
	kind, body, err := message.Split(raw)
	if err != nil {
		return nil, err
	}
	m := &message.Message{Kind: kind}
	switch kind {
	case message.Record:
		m.Body, err = lane.ParseRecord(p, body)
	case message.Report:
		m.Body, err = lane.ParseReport(p, body)
	case message.Proposal:
		m.Body, err = agree.ParseProposal(p, body)
	case message.Votes:
		m.Body, err = agree.ParseVotes(p, body)
	case message.Window:
		m.Body, err = window.ParseSigned(p, body)
	default:
		return message.DecodeSliced(p, v, raw)
	}
	if err != nil {
		return nil, err
	}
	return m, verifyEarlier(p, v, m.Body)
}

func verifyEarlier(p *policy.Policy, v message.Verifier, body any) error {
	good := false
	switch b := body.(type) {
	case *lane.Record:
		good = v.Signed(p.At(b.Batch), b.Operator, b.Head.Message(p), b.Head.Signature)
	case *lane.Report:
		good = v.Signed(p.At(b.Batch), b.Operator, b.Message(p), b.Signature)
	case *agree.Proposal:
		return b.Verify(p, v)
	case agree.Votes:
		return b.Verify(p, v)
	case *window.Signed:
		if len(b.Signatures) < p.Quorum {
			return window.ErrNoQuorum
		}
		good = !slices.ContainsFunc(b.Signatures, func(s window.Signature) bool { return !v.Cosigned(p, b.Window, s) })
	}
	if !good {
		return errSignature
	}
	return nil
}

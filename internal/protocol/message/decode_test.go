package message

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

type marshaler interface{ Marshal() []byte }

// A slicedSample is a message, and a signature in it that DecodeSliced must check.
type slicedSample struct {
	kind      Kind
	body      marshaler
	signature []byte
}

func (s slicedSample) raw() []byte { return Join(s.kind, s.body.Marshal()) }

func slicedSamples() (*policytest.CA, []slicedSample) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	ca.Issue()
	p, signed := ca.Policy, ca.SignSlice(1, 2, 3, 4, 5)

	parcel := seal.Pack(p, 1, 0, 0, []seal.Item{sealtest.Item(p, 1, 0), sealtest.Item(p, 2, 0)}, sealtest.Signer(p, 1))
	var endorsements []*seal.Endorsement
	for operator := 1; operator <= p.Quorum; operator++ {
		endorsements = append(endorsements, seal.Endorse(p, parcel.Ref, operator, seal.Bitmap{}.With(0), 0, p.Start, sealtest.Signer(p, operator)))
	}
	sealed := seal.New(p, endorsements, sealtest.Signer(p, 1))
	vote, proposal := &agree.Vote{Operator: 1, Slice: 1}, &agree.Proposal{Operator: 1, Slice: 1, ValidRound: -1}
	vote.Signature, proposal.Signature = sealtest.Signer(p, 1)(vote.Message(p)), sealtest.Signer(p, 1)(proposal.Message(p))
	change, opening := &apply.Change{Number: 1, Time: p.Close(0)}, ca.Sign(1, 2, 3, 4, 5)
	return ca, []slicedSample{
		{SliceParcel, parcel, parcel.Marshal()[parcel.Size-8:]},
		{SliceReply, &Reply{parcel.Name, endorsements[1], []No{{1, request.Refusal(request.CAA, 0, "no")}}}, endorsements[1].Signature},
		{SliceSeal, sealed, endorsements[4].Signature},
		{SliceBody, &apply.Proposal{Number: 1, Time: p.Start, Seals: []*seal.Seal{sealed}}, sealed.Signature},
		{SliceProposal, proposal, proposal.Signature},
		{SliceVotes, agree.Votes{vote}, vote.Signature},
		{SliceSigned, signed, signed.Signatures[4].Subtree},
		{SlicePulse, &Pulse{
			Stamp: Stamp{1, 2}, Echo: Stamp{3, 4}, Waiting: true, Next: 5, Published: 4, Synced: []Synced{{1, 4, true, 62}},
			Clock: p.Start, Lag: -5, Windows: 2, Load: Load{Room: 7, Disk: -8, Unable: true},
			Enclosed: []*Message{{Raw: Join(SliceVotes, agree.Votes{vote}.Marshal())}},
		}, vote.Signature},
		{SliceWant, Want{{1}}, nil},
		{SliceRecall, &Recall{SliceHeads, 1, 2}, nil},
		{SliceRecords, &Records{Recall{SliceRecords, 1, 2}, apply.Page{Opening: []byte{1}, Records: []apply.Record{{Request: parcel.Items[0].Request}}}}, nil},
		{SliceHeads, Heads{ca.Last}, nil},
		{SliceChanges, Changes{{change, signed}, {Change: change}}, signed.Signatures[0].Window},
		{SliceOpening, &Opening{opening, []byte("opening")}, opening.Signatures[2].Window},
		{SliceOffer, policytest.Amendment(p, policytest.Rotate(1)), nil},
		{SliceDecided, &Outcome{change, mtc.Hash{1}, agree.Votes{vote}, []mtc.Hash{parcel.Name}}, nil},
	}
}

func TestSlicedMessagesRoundTripAndTheirSignaturesAreChecked(t *testing.T) {
	ca, samples := slicedSamples()
	other, _ := policytest.New(policy.Policy{Instant: true, Capacity: 99}, 7) // with the same keys
	for _, s := range samples {
		raw := s.raw()
		m, err := DecodeSliced(ca.Policy, NewVerifier(), raw)
		if err != nil || !bytes.Equal(m.Body.(marshaler).Marshal(), raw[2:]) {
			t.Errorf("kind %d does not round-trip: %v", s.kind, err)
		}
		if _, err := DecodeSliced(other, NewVerifier(), raw); err == nil && s.signature != nil {
			t.Errorf("kind %d is accepted under another policy", s.kind)
		}
		bad := [][]byte{raw[:len(raw)-1], append(slices.Clone(raw), 0)}
		if s.signature != nil {
			forged := slices.Clone(raw)
			forged[bytes.Index(raw, s.signature)] ^= 1
			bad = append(bad, forged)
		}
		for i, raw := range bad {
			if _, err := DecodeSliced(ca.Policy, NewVerifier(), raw); err == nil {
				t.Errorf("kind %d: bad copy %d is taken", s.kind, i)
			}
		}
	}
}

func TestSlicedMessagesThatAreRefused(t *testing.T) {
	ca, _ := slicedSamples()
	printable := slicedSample{kind: SliceReply, body: &Reply{Noes: []No{{0, request.Refusal(request.CAA, 0, "x")}}}}.raw()
	for name, raw := range map[string][]byte{
		"a head with no signature":       slicedSample{kind: SliceSigned, body: &window.SignedSlice{Slice: ca.Last}}.raw(),
		"a close without a quorum":       slicedSample{kind: SliceChanges, body: Changes{{&apply.Change{}, ca.SignSlice(1, 2, 3, 4)}}}.raw(),
		"an opening without a quorum":    slicedSample{kind: SliceOpening, body: &Opening{Signed: ca.Sign(1, 2, 3, 4)}}.raw(),
		"a bare opening":                 slicedSample{kind: SliceOpening, body: &Opening{Signed: ca.Sign(1, 2, 3, 4, 5).Bare()}}.raw(),
		"a recall of slice 0":            slicedSample{kind: SliceRecall, body: &Recall{SliceHeads, 0, 2}}.raw(),
		"a recall of votes":              slicedSample{kind: SliceRecall, body: &Recall{SliceVotes, 1, 2}}.raw(),
		"a no that is a yes":             slicedSample{kind: SliceReply, body: &Reply{Noes: []No{{}}}}.raw(),
		"a reason with an escape":        append(printable[:len(printable)-1], 0x1b),
		"a pulse in a pulse":             slicedSample{kind: SlicePulse, body: &Pulse{Enclosed: []*Message{{Raw: Join(SlicePulse, new(Pulse).Marshal())}}}}.raw(),
		"another version":                {2, byte(SliceWant), 0, 0, 0, 0},
		"a window of an earlier release": Join(Window, ca.Sign(1, 2, 3, 4, 5).Marshal()),
		"too many names":                 Join(SliceWant, make(Want, MaxNames+1).Marshal()),
		"a snapshot":                     Join(SliceSnapshot, apply.Found(ca.Policy).Marshal()),
	} {
		if _, err := DecodeSliced(ca.Policy, NewVerifier(), raw); err == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestRetiredKeysVoteInNoneOfTheNewPolicysBatches(t *testing.T) {
	founding, _ := policytest.New(policy.Policy{}, 7)
	p, err := founding.Amend(policytest.Amendment(founding, policytest.Rotate(1), policytest.Evict(2)), 0)
	if err != nil {
		t.Fatal(err)
	}
	for operator := 1; operator <= 3; operator++ {
		for _, batch := range []uint64{p.First() - 1, p.First()} {
			sign := sealtest.Signer(founding, operator)
			vote, proposal := &agree.Vote{Operator: operator, Batch: batch, Slice: 1}, &agree.Proposal{Operator: operator, Batch: batch, Slice: 1, ValidRound: -1}
			vote.Signature, proposal.Signature = sign(vote.Message(p)), sign(proposal.Message(p))
			for kind, body := range map[Kind]marshaler{SliceProposal: proposal, SliceVotes: agree.Votes{vote}} {
				_, err := DecodeSliced(p, NewVerifier(), Join(kind, body.Marshal()))
				if inForce := operator == 3 || batch < p.First(); (err == nil) != inForce {
					t.Errorf("kind %d in batch %d, with the first keys of operator %d: %v", kind, batch, operator, err)
				}
			}
		}
	}
}

// FuzzParseSliced checks that whatever is read can be passed on, and is read alike there.
func FuzzParseSliced(f *testing.F) {
	ca, samples := slicedSamples()
	for _, s := range samples {
		f.Add(s.raw())
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := ParseSliced(ca.Policy, raw)
		if err != nil || m.Kind == Amended {
			return
		}
		if again := Join(m.Kind, m.Body.(marshaler).Marshal()); !bytes.Equal(again, raw) {
			t.Errorf("%x is written as %x", raw, again)
		}
	})
}

package liar

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A bench is operator 2 around its script.
type bench struct {
	*testing.T
	*Script
	ca        *policytest.CA
	parcel    *seal.Parcel // of door 1
	sent      []letter
	submitted []*request.Request
	asks      int
	later     []func()
	longest   time.Duration
}

type letter struct {
	to  int
	raw []byte
}

func newBench(t *testing.T, lies ...scenario.Lie) *bench {
	b := &bench{T: t, ca: policytest.NewCA(policy.Policy{Instant: true})}
	b.ca.Format = window.Format3
	b.ca.Issue()
	p := b.ca.Policy
	b.parcel = seal.Pack(p, 1, 0, 0, []seal.Item{sealtest.Item(p, 1, 0), sealtest.Item(p, 2, 0)}, sealtest.Signer(p, 1))
	b.Script = NewScript(2, b, message.NewKeyring(2, policytest.Keys(2, 0)), []scenario.Liar{{Operator: 2, Lies: lies}})
	return b
}

func (b *bench) Policy() *policy.Policy      { return b.ca.Policy }
func (b *bench) Now() time.Time              { return b.ca.Policy.Start.Add(time.Second) }
func (b *bench) Send(to int, raw []byte)     { b.sent = append(b.sent, letter{to, raw}) }
func (b *bench) Ask(int, []byte)             { b.asks++ }
func (b *bench) Submit(r []*request.Request) { b.submitted = append(b.submitted, r...) }
func (b *bench) After(d time.Duration, do func()) {
	b.later, b.longest = append(b.later, do), max(b.longest, d)
}

func (b *bench) endorsement(parcel seal.Ref, operator int) *seal.Endorsement {
	return seal.Endorse(b.Policy(), parcel, operator, seal.Bitmap{}.With(0), 0, b.Now(), sealtest.Signer(b.Policy(), operator))
}

// honest returns what the operator's slicer sends each peer in a slice that it leads.
func (b *bench) honest() [][]byte {
	p, sign := b.Policy(), sealtest.Signer(b.Policy(), 2)
	own := seal.Pack(p, 2, 0, 0, b.parcel.Items, sign)
	var endorsements []*seal.Endorsement
	for operator := range p.Members().All() {
		endorsements = append(endorsements, b.endorsement(own.Ref, operator))
	}
	body := &apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: b.Now(), Seals: []*seal.Seal{seal.New(p, endorsements, sign)}}
	proposal := &agree.Proposal{Operator: 2, Slice: 1, ValidRound: -1, Cut: body.Name(p)}
	vote := &agree.Vote{Operator: 2, Slice: 1, Value: agree.Value{Cut: proposal.Cut, Window: mtc.Hash{1}}}
	proposal.Signature, vote.Signature = sign(proposal.Message(p)), sign(vote.Message(p))
	return [][]byte{
		frame(message.SlicePulse, &message.Pulse{Next: 1, Clock: b.Now()}), frame(message.SliceParcel, own),
		frame(message.SliceReply, &message.Reply{Parcel: b.parcel.Name, Endorsement: b.endorsement(b.parcel.Ref, 2)}),
		frame(message.SliceSeal, body.Seals[0]), frame(message.SliceBody, body), frame(message.SliceProposal, proposal),
		frame(message.SliceVotes, agree.Votes{vote}), frame(message.SliceSigned, b.ca.SignSlice(2)),
	}
}

// play takes the operator through that slice, and into the next batch.
func (b *bench) play() *bench {
	b.Incoming(1, frame(message.SliceParcel, b.parcel))
	for _, raw := range append(b.honest(), frame(message.SlicePulse, &message.Pulse{Next: 2, Windows: 1, Clock: b.Now()})) {
		for to := range (b.Policy().Members() &^ only(2)).All() {
			b.Outgoing(to, raw)
		}
	}
	for ; len(b.later) > 0; b.later = b.later[1:] {
		b.later[0]()
	}
	return b
}

// got returns the well-signed messages of one type that a peer was sent. Of the peers, 3, 5 and 7 are targets in batch 0.
func got[T any](b *bench, peer int) (bodies []T) {
	for _, l := range b.sent {
		if l.to != peer {
			continue
		}
		if m, err := message.DecodeSliced(b.Policy(), message.NewVerifier(), l.raw); err == nil {
			if body, ok := m.Body.(T); ok {
				bodies = append(bodies, body)
			}
		}
	}
	return bodies
}

func TestWithoutLiesNothingChanges(t *testing.T) {
	b := newBench(t)
	for _, raw := range b.honest() {
		b.sent = nil
		if b.Outgoing(3, raw); len(b.sent) != 1 || !bytes.Equal(b.sent[0].raw, raw) || !b.Incoming(3, raw) {
			t.Errorf("a message of kind %d is changed", raw[1])
		}
	}
}

func TestEachLieShowsInWhatPeersGet(t *testing.T) {
	yeses := func(b *bench, peer int) seal.Bitmap { return got[*message.Reply](b, peer)[0].Endorsement.Yes }
	silent := func(b *bench) bool { return got[*message.Reply](b, 1) == nil }
	signsAmiss := func(b *bench) bool {
		signed := got[*window.SignedSlice](b, 1)
		return len(signed) == 1 && signed[0].Root != b.ca.Last.Root
	}
	forges := func(b *bench) bool {
		return slices.ContainsFunc(b.submitted, func(r *request.Request) bool {
			return isForged(r) && request.NewVerifier(b.Policy()).Verify(r, r.ID(b.Policy())) == nil
		})
	}
	for lie, shows := range map[scenario.Lie]func(*bench) bool{
		scenario.AddEntry: func(b *bench) bool {
			return forges(b) && signsAmiss(b) && got[agree.Votes](b, 1)[0][0].Value.Window != mtc.Hash{1}
		},
		scenario.SwapKey:         forges,
		scenario.SwapName:        forges,
		scenario.ClaimChecks:     func(b *bench) bool { return yeses(b, 1).Len() == 2 },
		scenario.RefuseAll:       func(b *bench) bool { return len(got[*message.Reply](b, 1)[0].Noes) == 2 },
		scenario.PassAndWithhold: silent,
		scenario.ClaimRoom:       func(b *bench) bool { return silent(b) && got[*message.Pulse](b, 1)[0].Load.Room == boundlessRoom },
		scenario.NeverSign:       signsAmiss,
		scenario.AcknowledgeAndDrop: func(b *bench) bool {
			empty := got[*apply.Proposal](b, 1)[1]
			return silent(b) && got[*seal.Seal](b, 1) == nil && empty.Seals == nil && got[*agree.Proposal](b, 1)[0].Cut == empty.Name(b.Policy())
		},
		scenario.Equivocate: func(b *bench) bool { return got[agree.Votes](b, 1) == nil && len(got[*apply.Proposal](b, 1)) == 2 },
		scenario.SplitVerdicts: func(b *bench) bool {
			return yeses(b, 1) != yeses(b, 3) && got[*seal.Seal](b, 1)[0].Endorsers() != got[*seal.Seal](b, 3)[0].Endorsers()
		},
		scenario.Withhold: func(b *bench) bool { return got[*seal.Parcel](b, 1) == nil && got[*seal.Parcel](b, 3) != nil },
		scenario.Replay:   func(b *bench) bool { return len(got[*agree.Proposal](b, 1)) == 2 },
		scenario.Stall:    func(b *bench) bool { return b.longest == agree.TimeoutsOf(b.Policy(), 0, 0).Proposal*9/10 },
		scenario.Flood: func(b *bench) bool {
			return len(got[agree.Votes](b, 1)) > floodVotes && got[*seal.Parcel](b, 1)[0].Count == seal.MaxItems
		},
		scenario.Squander: func(b *bench) bool {
			c := got[*seal.Parcel](b, 1)[0]
			return b.asks == 2*6*paddedItems && c.Items[0].ID == b.parcel.Items[0].ID && c.Size > paddedItems*request.MaxProofSize
		},
		scenario.FillMemory: func(b *bench) bool {
			c := got[*seal.Parcel](b, 1)[0]
			return b.asks > 0 && c.Items[0].ID == b.parcel.Items[0].ID && c.Size > seal.MaxParcelSize/4
		},
	} {
		t.Run(string(lie), func(t *testing.T) {
			if b := newBench(t, lie).play(); !shows(b) || b.Told()[lie] == 0 {
				t.Error("it is not told, or not counted")
			}
		})
	}
}

func TestAnEquivocatorVotesAsEachPeerDoesAndLeavesEvidence(t *testing.T) {
	b := newBench(t, scenario.Equivocate)
	for _, peer := range []int{1, 3} {
		b.Incoming(peer, frame(message.SliceVotes, agree.Votes{{Operator: peer, Slice: 1, Value: agree.Value{Cut: mtc.Hash{byte(peer)}}, Signature: make([]byte, 64)}}))
	}
	proof := evidence.New(frame(message.SliceVotes, got[agree.Votes](b, 1)[0]), frame(message.SliceVotes, got[agree.Votes](b, 3)[0]))
	if f, err := evidence.Check(b.Policy(), message.NewVerifier(), proof); err != nil || f.Operators != only(2) {
		t.Errorf("the votes show %v, %v", f, err)
	}
}

func TestLiarsVouchForEachOthersForgeries(t *testing.T) {
	b := newBench(t, scenario.SwapKey)
	junk := seal.Pack(b.Policy(), 1, 0, 0, b.items(b.junk(1, 1)), sealtest.Signer(b.Policy(), 1))
	if b.Incoming(1, frame(message.SliceParcel, junk)) || len(got[*message.Reply](b, 1)) != 1 || b.submitted != nil {
		t.Errorf("it has sent %d messages, and submitted %d requests", len(b.sent), len(b.submitted))
	}
}

func TestFalseAnswersDoNotVerify(t *testing.T) {
	b := newBench(t, scenario.LieToClients).play()
	r := b.parcel.Items[0].Request
	for turn := 1; turn <= 2; turn++ {
		if s := b.FalseAnswers(turn, [][]byte{r.Append(nil)}).Results[0].Status; s == nil || s.Inclusion.Verify(b.Policy(), r) == nil {
			t.Errorf("turn %d gives %+v", turn, s)
		}
	}
}

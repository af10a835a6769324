package message

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// samples returns a good message of each kind, with real signatures.
func samples() (*policytest.CA, map[Kind][]byte) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	p, signed := ca.Policy, ca.Sign(1, 2, 3, 4, 5)
	_, keys := policytest.New(policy.Policy{}, 7)
	sign := func(operator int, m []byte) []byte {
		signature, _ := NewKeyring(operator, keys[operator-1]).Sign(p, m)
		return signature
	}
	cut, votes := lanetest.Cut(0, 1, 2, 3, 4, 5), agree.Votes{}
	for _, c := range cut {
		v := &agree.Vote{Operator: c.Operator, Step: agree.Precommit}
		c.Signature, v.Signature = sign(c.Operator, c.Message(p)), sign(c.Operator, v.Message(p))
		votes = append(votes, v)
	}
	proposal := &agree.Proposal{Operator: 2, Round: 1}
	proposal.Signature = sign(2, proposal.Message(p))
	heartbeat := &Heartbeat{
		Stamp: Stamp{1, 2}, Echo: Stamp{3, 4}, Clock: p.Start, Lag: -5, Published: 6, Height: 7, Tips: []Tip{{Operator: 1}},
		Enclosed: []*Message{{Raw: Join(Votes, votes.Marshal())}},
	}
	all := map[Kind][]byte{
		Parcel: lanetest.Parcel(0, 0, lanetest.Request(0, 0)),
		Record: (&lane.Record{Operator: 3, Yes: []request.ID{{1}}}).Sign(p, func(m []byte) []byte { return sign(3, m) }),
		Report: cut[0].Marshal(), Cut: cut.Marshal(), Proposal: proposal.Marshal(), Votes: votes.Marshal(),
		Header: tally.Empty(p, 0, mtc.Hash{}, mtc.Edge{}).Marshal(), Page: make([]byte, 12),
		Window: signed.Marshal(), Signature: (&Cosignature{0, signed.Signatures[0]}).Marshal(),
		Ask: Asking{{1}}.Marshal(), Fetch: Fetching{{mtc.Hash{1}, 2}}.Marshal(),
		Status: heartbeat.Marshal(), Decided: (&Decision{Window: ca.Window, Proof: votes}).Marshal(),
	}
	for kind, body := range all {
		all[kind] = Join(kind, body)
	}
	return ca, all
}

func checkEncoding(t *testing.T, m *Message) {
	if body, ok := m.Body.(interface{ Marshal() []byte }); ok && !bytes.Equal(Join(m.Kind, body.Marshal()), m.Raw) {
		t.Errorf("a message of kind %d has two encodings", m.Kind)
	}
}

func TestEveryKindDecodesWholeOrNotAtAll(t *testing.T) {
	ca, all := samples()
	for kind := Parcel; kind <= Decided; kind++ {
		raw := all[kind]
		m, err := Decode(ca.Policy, NewVerifier(), raw)
		if err != nil {
			t.Fatalf("kind %d: %v", kind, err)
		}
		checkEncoding(t, m)
		for size := range len(raw) + 2 {
			if _, err := Parse(ca.Policy, append(raw, 0)[:size]); err == nil && size != len(raw) {
				t.Fatalf("kind %d is accepted with %d bytes of %d", kind, size, len(raw))
			}
		}
	}
}

func TestEverySignatureIsChecked(t *testing.T) {
	ca, all := samples()
	for _, kind := range []Kind{Record, Report, Cut, Proposal, Votes, Window, Status} {
		raw := all[kind]
		signed := len(raw) - 2
		if kind == Status {
			signed = len(all[Votes])
		}
		for back := 1; back <= signed; back += 1 + signed/40 {
			changed := slices.Clone(raw)
			changed[len(raw)-back] ^= 1
			if _, err := Decode(ca.Policy, NewVerifier(), changed); err == nil {
				t.Errorf("kind %d is accepted with byte %d changed", kind, len(raw)-back)
			}
		}
		other, _ := policytest.New(policy.Policy{Capacity: 99}, 7) // with the same keys
		if _, err := Decode(other, NewVerifier(), raw); err == nil {
			t.Errorf("kind %d is accepted under another policy", kind)
		}
	}
}

func TestRefusals(t *testing.T) {
	ca, all := samples()
	enclosing := func(raw []byte, times int) []byte {
		return Join(Status, (&Heartbeat{Enclosed: slices.Repeat([]*Message{{Raw: raw}}, times)}).Marshal())
	}
	for want, raw := range map[string][]byte{
		"has version 2":          {2, byte(Ask), 0, 0, 0, 0},
		"unknown kind 99":        {Version, 99},
		"too few signatures":     Join(Window, ca.Sign(1, 2, 3, 4).Marshal()),
		"cannot enclose":         enclosing(all[Status], 1),
		"over the limit of 512":  enclosing(all[Report], MaxEnclosed+1),
		"over the limit of 2048": Join(Fetch, make(Fetching, MaxNames+1).Marshal()),
	} {
		if _, err := Decode(ca.Policy, NewVerifier(), raw); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	ca, all := samples()
	for kind := Parcel; kind <= Decided; kind++ {
		f.Add(all[kind])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, errParse := Parse(ca.Policy, raw)
		if _, err := Decode(ca.Policy, NewVerifier(), raw); err == nil && errParse != nil {
			t.Errorf("decoded what does not parse: %v", errParse)
		}
		if errParse == nil {
			checkEncoding(t, m)
		}
	})
}

func TestRetiredKeysSignNothingInTheNewPolicysBatches(t *testing.T) {
	founding, _ := policytest.New(policy.Policy{}, 7)
	p, err := founding.Amend(policytest.Amendment(founding, policytest.Rotate(1), policytest.Evict(2)), 0)
	if err != nil {
		t.Fatal(err)
	}
	for operator := 1; operator <= 3; operator++ {
		sign := func(m []byte) []byte {
			signature, _ := NewKeyring(operator, policytest.Keys(operator, 0)).Sign(founding, m)
			return signature
		}
		for _, batch := range []uint64{p.First() - 1, p.First()} {
			vote, proposal := &agree.Vote{Operator: operator, Batch: batch}, &agree.Proposal{Operator: operator, Batch: batch, ValidRound: -1}
			cut := lanetest.Cut(batch, operator, 4, 5, 6, 7)
			for _, r := range cut[1:] {
				r.Signature, _ = NewKeyring(r.Operator, policytest.Keys(r.Operator, 0)).Sign(p, r.Message(p))
			}
			vote.Signature, proposal.Signature, cut[0].Signature = sign(vote.Message(p)), sign(proposal.Message(p)), sign(cut[0].Message(p))
			for kind, body := range map[Kind][]byte{
				Record: (&lane.Record{Operator: operator, Batch: batch}).Sign(p.At(batch), sign),
				Report: cut[0].Marshal(), Cut: cut.Marshal(), Proposal: proposal.Marshal(), Votes: agree.Votes{vote}.Marshal(),
			} {
				_, err := Decode(p, NewVerifier(), Join(kind, body))
				if inForce := operator == 3 || batch < p.First(); (err == nil) != inForce {
					t.Errorf("kind %d in batch %d, with the first keys of operator %d: %v", kind, batch, operator, err)
				}
			}
		}
	}
}

package liar

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const self = 1

// A stage has operator 1 play batch 0 through the liar.
type stage struct {
	*testing.T
	policy  *policy.Policy
	keys    map[int]message.Keyring
	liar    *Liar
	request *request.Request
	honest  [][]byte // what the operator meant to send to each peer
	sent    []Packet
}

func play(t *testing.T, lies ...scenario.Lie) *stage {
	p, secrets := policytest.New(policy.Policy{}, 7)
	s := &stage{T: t, policy: p, keys: map[int]message.Keyring{}}
	for i, k := range secrets {
		s.keys[i+1] = message.NewKeyring(i+1, k)
	}
	s.liar = New(p, self, s.keys[self], []scenario.Liar{{Operator: self, Lies: lies}})

	owner, spki := attacker('o')
	s.request = &request.Request{Method: request.HTTP01, Key: spki, Names: []string{"shop.test"}}
	if err := request.Sign(p, owner, s.request); err != nil {
		t.Fatal(err)
	}
	body, _ := lane.Pack(self, 0, p.Start, []*request.Request{s.request})
	parcel, _, _ := lane.ParseParcel(p, body)
	record := &lane.Record{Operator: self, Holds: []lane.ParcelRef{parcel.Ref()}, Yes: parcel.IDs}
	s.say(message.Status, (&message.Heartbeat{}).Marshal())
	s.say(message.Parcel, body)
	s.say(message.Record, record.Sign(p, s.liar.sign))

	var cut lane.Cut
	for operator := 1; operator <= p.Quorum; operator++ {
		report := &lane.Report{Operator: operator, Tips: []mtc.Hash{record.Name}}
		report.Signature, _ = s.keys[operator].Sign(p, report.Message(p))
		cut = append(cut, report)
	}
	proposal := &agree.Proposal{Operator: self, ValidRound: -1, Cut: cut.Name(p)}
	proposal.Signature = s.liar.sign(proposal.Message(p))
	s.say(message.Report, cut[0].Marshal())
	s.say(message.Cut, cut.Marshal())
	s.say(message.Proposal, proposal.Marshal())
	s.say(message.Votes, s.liar.vote(agree.Vote{Value: agree.Value{Cut: proposal.Cut, Window: mtc.Hash{1}}})[2:])
	return s
}

func (s *stage) say(kind message.Kind, body []byte) {
	raw := message.Join(kind, body)
	s.honest = append(s.honest, raw)
	for to := 2; to <= 7; to++ {
		s.sent = append(s.sent, s.liar.Outgoing(s.policy.Start, to, raw)...)
	}
}

// heard returns the messages of one kind that a peer got. Each must be well signed.
func (s *stage) heard(to int, kind message.Kind) (list []*message.Message) {
	for _, p := range s.sent {
		if got, _, _ := message.Split(p.Raw); p.To == to && got == kind {
			m, err := message.Decode(s.policy, s.keys[to], p.Raw)
			if err != nil {
				s.Fatalf("operator %d got a message that it would drop: %v", to, err)
			}
			list = append(list, m)
		}
	}
	return list
}

func (s *stage) report(to int) *lane.Report {
	return s.heard(to, message.Report)[0].Body.(*lane.Report)
}

// vouchedFor returns the requests in the parcels that the reported tip holds and
// says yes to.
func (s *stage) vouchedFor() (requests []*request.Request) {
	for _, m := range s.heard(2, message.Record) {
		record := m.Body.(*lane.Record)
		for _, m := range s.heard(2, message.Parcel) {
			parcel := m.Body.(*message.Unpacked)
			if slices.Contains(s.report(2).Tips, record.Name) && slices.Contains(record.Holds, parcel.Ref()) && slices.Contains(record.Yes, parcel.IDs[0]) {
				requests = append(requests, parcel.Requests...)
			}
		}
	}
	return requests
}

func (s *stage) proven(r *request.Request) bool {
	return request.NewVerifier(s.policy).Verify(r, r.ID(s.policy)) == nil
}

func TestWithoutLiesNothingChanges(t *testing.T) {
	s := play(t)
	if len(s.sent) != 6*len(s.honest) || len(s.liar.Told()) > 0 {
		t.Fatalf("%d packets for %d messages", len(s.sent), len(s.honest))
	}
	for i, p := range s.sent {
		if !bytes.Equal(p.Raw, s.honest[i/6]) || p.After != 0 {
			t.Errorf("message %d was changed for operator %d", i/6, p.To)
		}
	}
}

func TestTheSameCallsGiveTheSameLies(t *testing.T) {
	if a, b := play(t, scenario.Lies()...), play(t, scenario.Lies()...); !reflect.DeepEqual(a.sent, b.sent) {
		t.Error("two runs differ")
	}
}

func TestContradictionsAreEvidence(t *testing.T) {
	for lie, kinds := range map[scenario.Lie][]message.Kind{
		scenario.Equivocate: {message.Report, message.Proposal},
		scenario.ForkLane:   {message.Record},
	} {
		s := play(t, lie)
		for _, kind := range kinds {
			proof := evidence.New(s.heard(2, kind)[0].Raw, s.heard(3, kind)[0].Raw)
			if found, err := evidence.Check(s.policy, s.keys[2], proof); err != nil || found.Operators != policy.Set(0).With(self) {
				t.Errorf("%s, kind %d: %v, %v", lie, kind, found, err)
			}
		}
	}
}

func TestEquivocatorVotesAsEachPeerDoes(t *testing.T) {
	s := play(t, scenario.Equivocate)
	for peer := 2; peer <= 3; peer++ {
		v := &agree.Vote{Operator: peer, Value: agree.Value{Cut: mtc.Hash{byte(peer)}}}
		v.Signature, _ = s.keys[peer].Sign(s.policy, v.Message(s.policy))
		s.sent = append(s.sent, s.liar.Incoming(s.policy.Start, peer, message.Join(message.Votes, agree.Votes{v}.Marshal()))...)
		if got := s.heard(peer, message.Votes); len(got) != 1 || got[0].Body.(agree.Votes)[0].Value != v.Value {
			t.Errorf("operator %d did not hear just its own vote back", peer)
		}
	}
}

func TestForgeriesAreVouchedFor(t *testing.T) {
	isVictim := func(r *request.Request) bool { return r.Names[0] == victim }
	for lie, want := range map[scenario.Lie]struct {
		forged func(*request.Request) bool
		proofs []bool
	}{
		scenario.AddEntry: {isVictim, []bool{true}},
		scenario.SwapName: {isVictim, []bool{false, true}},
		scenario.SwapKey:  {func(r *request.Request) bool { return bytes.Equal(r.Key, attackersKey()) }, []bool{false, true}},
	} {
		s := play(t, lie)
		var proofs []bool
		for _, r := range s.vouchedFor() {
			if want.forged(r) {
				proofs = append(proofs, s.proven(r))
			}
		}
		if !slices.Equal(proofs, want.proofs) {
			t.Errorf("%s: forgeries with good proofs %v, want %v", lie, proofs, want.proofs)
		}
	}
}

func TestDropperProposesACutWithItsEmptyReport(t *testing.T) {
	s := play(t, scenario.AcknowledgeAndDrop)
	cuts := s.heard(2, message.Cut)
	cut := cuts[len(cuts)-1].Body.(lane.Cut)
	if len(s.report(2).Tips)+len(cut[0].Tips) > 0 || s.heard(2, message.Proposal)[0].Body.(*agree.Proposal).Cut != cut.Name(s.policy) {
		t.Error("what it held is still named")
	}
}

func TestWithholderGivesDataToOnePeer(t *testing.T) {
	s := play(t, scenario.Withhold)
	for _, kind := range []message.Kind{message.Parcel, message.Record, message.Cut} {
		if len(s.heard(2, kind)) != 1 || len(s.heard(3, kind)) != 0 || len(s.report(3).Tips) != 1 {
			t.Errorf("kind %d was not both named and withheld", kind)
		}
	}
}

func TestStallerIsJustInTime(t *testing.T) {
	s := play(t, scenario.Stall)
	first := agree.TimeoutsOf(s.policy, 0)
	timeouts := map[message.Kind]time.Duration{message.Proposal: first.Proposal, message.Votes: first.Votes}
	for _, p := range s.sent {
		if kind, _, _ := message.Split(p.Raw); p.After < timeouts[kind]/2 || p.After > timeouts[kind] {
			t.Errorf("kind %d is held back for %v", kind, p.After)
		}
	}
}

func TestReplay(t *testing.T) {
	s := play(t, scenario.Replay)
	s.sent = nil
	s.say(message.Status, (&message.Heartbeat{Height: 1}).Marshal())
	repacked := slices.ContainsFunc(s.heard(2, message.Parcel), func(m *message.Message) bool {
		u := m.Body.(*message.Unpacked)
		return u.Batch == 1 && u.IDs[0] == s.request.ID(s.policy)
	})
	if !repacked || len(s.heard(2, message.Votes)) == 0 {
		t.Error("batch 0's request and vote did not come again")
	}
}

func TestFloodIsWellSigned(t *testing.T) {
	s := play(t, scenario.Flood)
	junk := s.heard(2, message.Parcel)[0].Body.(*message.Unpacked).Requests
	if len(junk) != lane.MaxParcelRequests || !s.proven(junk[0]) || len(s.heard(2, message.Votes)) < floodVotes {
		t.Error("the flood would be dropped at the door")
	}
}

func TestVerdictsAndSignatures(t *testing.T) {
	type conduct struct{ yes, no, silent, signs bool }
	for lie, want := range map[scenario.Lie]conduct{
		scenario.Stall:              {signs: true},
		scenario.ClaimChecks:        {yes: true, signs: true},
		scenario.RefuseAll:          {no: true, signs: true},
		scenario.AcknowledgeAndDrop: {silent: true, signs: true},
		scenario.NeverSign:          {yes: true},
	} {
		s := play(t, lie)
		edge, head := mtc.Edge{}.AppendBatch(nil, nil)
		w := window.Next(s.policy, nil, head, edge, mtc.Hash{}, mtc.Hash{})
		signature, err := s.liar.Keyring().Cosign(s.policy, w, s.policy.Start)
		v, lying, silent := s.liar.Verdict(s.request)
		if got := (conduct{lying && !silent && v.Yes(), v.Final, silent, s.keys[2].Cosigned(s.policy, w, signature)}); got != want || err != nil {
			t.Errorf("%s: %+v, %v; want %+v", lie, got, err, want)
		}
	}
}

func TestFalseReceiptsFailOnlyInTheirHolds(t *testing.T) {
	s := play(t)
	for turn := 1; turn <= 2; turn++ {
		receipts, errs := s.liar.FalseReceipts(turn, [][]byte{s.request.Append(nil)}).Receipts()
		if errs[0] != nil {
			t.Fatal(errs[0])
		}
		receipt, id := receipts[0], s.request.ID(s.policy)
		if receipt.Verify(s.policy, id) == nil {
			t.Errorf("turn %d: the receipt verifies", turn)
		}
		for i := range receipt.Holds {
			hold := &receipt.Holds[i]
			hold.Operator = i + 1
			hold.Signature, _ = s.keys[i+1].Sign(s.policy, hold.Message(s.policy))
		}
		if err := receipt.Verify(s.policy, id); err != nil {
			t.Errorf("turn %d, with true holds: %v", turn, err)
		}
	}
}

func TestSwapsPassOverOtherLiarsJunk(t *testing.T) {
	s := play(t, scenario.SwapKey)
	s.liar.Told()
	receive := func(requests ...*request.Request) int {
		body, _ := lane.Pack(2, 1, s.policy.Start, requests)
		s.liar.Incoming(s.policy.Start, 2, message.Join(message.Parcel, body))
		return s.liar.Told()[scenario.SwapKey]
	}
	for serial := range 2 * maxCopied {
		if receive(s.liar.junk(1, serial)...) != 0 {
			t.Fatal("copying junk counts as the lie")
		}
	}
	if receive(s.request) != 1 {
		t.Error("an owner's request was not copied")
	}
}

func TestClaimRoomHoldsAndSaysNothing(t *testing.T) {
	s := play(t, scenario.ClaimRoom)
	for to := 2; to <= 7; to++ {
		record := s.heard(to, message.Record)[0].Body.(*lane.Record)
		if len(record.Holds) != 1 || len(record.Yes)+len(record.No) > 0 || !slices.Equal(s.report(to).Tips, []mtc.Hash{record.Name}) {
			t.Errorf("operator %d got the record %+v, and the tips %v", to, record, s.report(to).Tips)
		}
		if beat := s.heard(to, message.Status)[0].Body.(*message.Heartbeat); beat.Room() != boundlessRoom {
			t.Errorf("operator %d heard of room for %d", to, beat.Room())
		}
	}
}

func TestClaimRoomWithRefuseAllSaysNo(t *testing.T) {
	s := play(t, scenario.ClaimRoom, scenario.RefuseAll)
	if v, _, silent := s.liar.Verdict(s.request); silent || v != refusal() {
		t.Errorf("its verdict is %+v, and silent is %v", v, silent)
	}
	if record := s.heard(2, message.Record)[0].Body.(*lane.Record); len(record.Yes) != 1 {
		t.Errorf("the verdicts were taken out of the record %+v", record)
	}
	if beat := s.heard(2, message.Status)[0].Body.(*message.Heartbeat); beat.Room() != boundlessRoom || s.liar.Told()[scenario.ClaimRoom] == 0 {
		t.Errorf("it claimed room for %d, or did not count that as a lie", beat.Room())
	}
}

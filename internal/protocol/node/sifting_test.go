package node

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// leftOpen returns full parcels that nobody honest holds, all of whose requests are
// on their last chance. Each begins with a copy of the same one.
func (s *stage) leftOpen(count int) (parcels []*parcel) {
	s.carry.open = map[lane.Slot]lastOutcome{}
	tallied := make(lane.SlotSet, count*lane.MaxParcelRequests/64)
	for n := range count {
		list := make([]*request.Request, lane.MaxParcelRequests)
		for i := range list {
			list[i] = lanetest.Request(0, min(i, 1)*(n*len(list)+i))
		}
		raw := message.Join(message.Parcel, lanetest.Parcel(0, n, list...))
		p := s.follower.addParcel(s.parse(raw).Body.(*message.Unpacked), raw, false)
		for _, slot := range p.Slots {
			tallied.Add(slot)
			s.carry.open[slot] = lastOutcome{}
		}
		parcels = append(parcels, p)
	}
	s.lanes.MarkTallied(tallied)
	return parcels
}

// startProofs returns the tasks that start, and how many proofs they check.
func (s *stage) startProofs() (tasks []*Prove, proofs int) {
	s.checks.examine()
	s.needsSync = true
	for _, task := range s.takeReady().Tasks {
		if t, ok := task.(*Prove); ok {
			if tasks, proofs = append(tasks, t), proofs+len(t.Only); t.Only == nil {
				proofs += len(t.IDs)
			}
		}
	}
	return tasks, proofs
}

func TestAStrandedEntryHasOnlyItsOwnProofChecked(t *testing.T) {
	s, l := rationedStage(t)
	spend(l, ration.Nobody)
	parcels := s.leftOpen(20)
	named := parcels[len(parcels)-1]
	s.carry.open[named.Slots[0]], s.carry.carried = lastOutcome{included: true}, map[mtc.Hash]*lane.Parcel{named.Name: named.Parcel}
	s.checks.wantAll()
	tasks, proofs := s.startProofs()
	if proofs > 3 || !slices.ContainsFunc(tasks, func(t *Prove) bool { return t.Parcel == named.Name }) {
		t.Fatalf("%d proofs are checked at once; want three at most, with that of the copy that the outcome names", proofs)
	}
	for _, task := range tasks {
		if task.Requests = make([]*request.Request, len(task.IDs)); task.Parcel == named.Name {
			task.Requests[0] = lanetest.Request(0, 0)
		}
		s.Done(task, nil)
	}
	if _, proofs := s.startProofs(); proofs > 0 || s.checks.at(named.Slots[0]) == nil || named.proofs != unproven {
		t.Errorf("after a sound copy, %d more are tried, the entry has no check, or its neighbours count as proven", proofs)
	}
}

func TestTalliedJunkTakesTurnsForItsProofs(t *testing.T) {
	s, _ := rationedStage(t)
	parcels, all := s.leftOpen(10), 0
	for _, p := range parcels {
		s.checks.want(p)
	}
	for tasks, proofs := s.startProofs(); proofs > 0; tasks, proofs = s.startProofs() {
		if all += proofs; proofs > maxVetting {
			t.Fatalf("%d proofs are checked at once", proofs)
		}
		for _, task := range tasks {
			s.Done(task, nil)
		}
	}
	if all != len(parcels)*lane.MaxParcelRequests {
		t.Errorf("%d proofs had their turn", all)
	}
}

func TestWhatOnlyLiarsHoldIsSpareWork(t *testing.T) {
	s, _ := rationedStage(t)
	p := s.leftOpen(1)[0]
	p.holders = policy.Set(0).With(2).With(3)
	s.checks.begin(p, p.requests)
	if c := s.checks.at(p.Slots[0]); c == nil || c.Need() != Spare {
		t.Errorf("with two holders, its check is %+v", c)
	}
	p.holders = p.holders.With(4)
	s.checks.promote(p)
	if c := s.checks.at(p.Slots[0]); c == nil || c.Need() != Urgent {
		t.Errorf("with three, its check is %+v", c)
	}
}

func TestAParcelThatTheDiskHasLostIsNotSound(t *testing.T) {
	s, _ := rationedStage(t)
	p := s.offered(1)
	p.requests = nil
	s.checks.addHolders(p, only(2)|only(3)|only(4))
	tasks, _ := s.startProofs()
	s.Done(tasks[0], nil)
	if again, _ := s.startProofs(); p.proofs != unsound || len(again) > 0 {
		t.Errorf("its proofs are in state %d, and it is read %d times more", p.proofs, len(again))
	}
}

package node

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// After a restart an operator reads its lanes before it moves on to its new keys, and so
// forgets their dates. The check may be older than the request's batch, as a cached one is.
func TestAYesOfUnknownDateIsNeverSaidAsYounger(t *testing.T) {
	for age, tooOld := range map[time.Duration]bool{time.Minute: false, 9 * time.Hour: true} {
		x := newTheft(t, 1, policytest.Keys(1, 0), policytest.Keys(1, 1))
		x.publish(^policy.Set(0))
		checked := x.Policy.Opening(1).Add(-age).Unix()
		x.write(lane.Record{Operator: 1, Batch: 2, Yes: []request.ID{x.id}, Checked: checked})
		x.offer(1, 2, 3, 4, 5, 6)
		x.report(1)
		x.publish(x.Policy.Members())
		for link := x.lanes.Tip(1, 2); link != nil; link = link.Up {
			if len(link.Yes) > 0 && link.Checked > checked {
				t.Errorf("%v old: the yes is said again as %d seconds younger than its check", age, link.Checked-checked)
			}
		}
		if again := slices.ContainsFunc(x.checks, func(c *Check) bool { return c.CAAOnly }); again != tooOld {
			t.Errorf("%v old: CAA is checked again: %t", age, again)
		}
	}
}

func TestAYesTakesNoDateFromItsSlotsLastRequest(t *testing.T) {
	x := newTheft(t, 0, policytest.Keys(1, 0))
	cs, date := x.Node.checks, x.clock.Unix()
	cs.yes.noteSaid(&lane.Link{Yes: []lane.Slot{0, 1}, Checked: date})
	cs.forget(1)
	cs.yes.repeat(x.id, 0)
	cs.yes.repeat(x.id, 1)
	if dates := cs.yes.dates; dates[0] != date || dates[1] >= cs.horizon() {
		t.Errorf("said again with the dates %d; want %d, and one that is too old", dates, date)
	}
}

// A machine with a flat battery starts in 1970, and a check is dated a minute back.
func TestAYesFromBefore1970IsTooOldForAll(t *testing.T) {
	s := busyStage(t, 20)
	checks, _ := s.hold(1, func() *parcel { return s.scouted(1) })
	s.Verdict(checks[0], request.Verdict{Checked: -50})
	s.writer.flush()
	peer := newStage(t, policy.Policy{Period: time.Minute})
	record := s.parse(s.takeReady().Sends[0].Raw).Body.(*lane.Record)
	peer.lanes.Write(record)
	if own, theirs := s.lanes.Tip(1, 0).Checked, peer.lanes.Tip(1, 0).Checked; own != theirs || own >= s.horizon() {
		t.Errorf("its author reads the date %d, and a peer %d", own, theirs)
	}
}

func TestARecordThatPeersWouldRefuseIsNeverStored(t *testing.T) {
	s := busyStage(t, 20)
	s.checks.no = []lane.Refusal{{Verdict: request.Verdict{Problem: request.DNS, Detail: "\n"}}}
	if ready := s.Advance(); ready.Err == nil || len(ready.Writes) > 0 {
		t.Errorf("it writes %d messages, and its error is %v", len(ready.Writes), ready.Err)
	}
}

// A peer that returns says its old yes again, after this operator has looked at the dates.
// While that yes is counted it hides the peer's no, and the request seems to lack verdicts.
func TestAnOldYesThatComesLateIsNeverCounted(t *testing.T) {
	x := newTheft(t, 0, policytest.Keys(1, 0))
	x.offer(0, 2, 3, 4)
	checked := x.clock.Unix()
	x.Tick(x.clock.Add(9 * time.Hour))
	x.settle()
	x.write(lane.Record{Operator: 2, Yes: []request.ID{x.id}, Checked: checked})
	if slot, ok := x.lanes.Find(x.id); !ok || x.lanes.At(slot).Yes != 0 {
		t.Errorf("the request is known: %t, and has a yes from %v", ok, x.lanes.At(slot).Yes)
	}
}

func TestAReportIsDatedAhead(t *testing.T) {
	x := newTheft(t, 0, policytest.Keys(1, 0))
	x.Tick(x.Policy.Close(0))
	x.settle()
	if got, want := x.closer.reportOf(1).Clock, x.clock.Add(tally.Lead).Unix(); got != want {
		t.Errorf("it is dated %d, want %d", got, want)
	}
}

func TestASignatureLongAfterTheReportsIsLogged(t *testing.T) {
	for late, want := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
		var logged strings.Builder
		s := newStage(t, policy.Policy{})
		s.Log = slog.New(slog.NewTextHandler(&logged, nil))
		s.decideAsItStands()
		list := s.signer.history.Last()
		list.Format, list.Time = window.Format2, s.Policy.Close(0).Add(tally.Lead).Unix()
		s.Tick(s.Policy.Close(0).Add(late))
		s.recover()
		if s.signer.sign(); !s.signer.head.signing || strings.Contains(logged.String(), "8 hours") != want {
			t.Errorf("%v late, it signs: %t, and logs %q", late, s.signer.head.signing, logged.String())
		}
	}
}

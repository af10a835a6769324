package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/internal/validate/caa"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A datedDesk has passed every request, in a check that began then.
type datedDesk struct {
	passingDesk
	began time.Time
}

func (d *datedDesk) Facts(*policy.Policy, seal.Item) verdict.Facts {
	return verdict.Facts{Pass: verdict.Yes(d.began.Add(-caa.MaxAge))}
}

// A haltRig is an operator, and a request of each sort that a halt treats in its own way.
type haltRig struct {
	*Operator
	native, order, short, revocation seal.Item
}

func openHaltRig(t *testing.T, c *config.Config, p *policy.Policy) *haltRig {
	r := &haltRig{open(t, c), sealtest.Item(p, 1, 0), sealtest.Item(p, 2, 0), sealtest.Item(p, 3, 0), sealtest.Revocation(p, 4, 0, 256, false)}
	logtest.Must(t, r.openACME())
	t.Cleanup(r.acme.Orders.Store.Close)
	r.order.Request.Method = request.ACME
	r.short.Related = verdict.Related([]verdict.Entry{{Index: 7}})
	return r
}

// pass returns what the operator's endorser makes of a check that began then.
func (r *haltRig) pass(it seal.Item, began time.Time) verdict.Fact {
	e := r.newEndorser(&slicer.Examine{Policy: r.policy}, semaphore.NewWeighted(1)).(*endorser)
	e.desks[nativeKind], e.desks[orderKind] = &datedDesk{began: began}, &datedDesk{began: began}
	e.proofs[it.Request] = nil
	return e.Facts(r.policy, it).Pass
}

func TestAHaltHoldsFromTheStartAndOnlyForNewCertificates(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	c := configure(t, p)
	logtest.Must(t, datadir.Halt(c.Data, "a drill"))
	r := openHaltRig(t, c, p)
	for _, it := range []seal.Item{r.native, r.order} {
		if v := r.pass(it, time.Now()).Verdict; v.Yes() || v.Final || !strings.Contains(v.Detail, "a drill") {
			t.Errorf("a new certificate by %v gets %+v", it.Request.Method, v)
		}
	}
	if mended, revoked := r.pass(r.short, time.Now()), r.pass(r.revocation, time.Now()); !mended.Holds() || !revoked.Holds() {
		t.Errorf("a short entry gets %+v, and a revocation %+v", mended, revoked)
	}

	logtest.Must(t, os.WriteFile(filepath.Join(c.Data, "halt"), nil, 0o600))
	if logtest.Must(t, r.readHalt()); r.pass(r.native, time.Now()).Holds() {
		t.Error("an empty file ends the halt")
	}
	logtest.Must(t, datadir.Resume(c.Data))
	if logtest.Must(t, r.readHalt()); !r.pass(r.native, time.Now()).Holds() {
		t.Errorf("after the halt, a new certificate gets %+v", r.pass(r.native, time.Now()))
	}
}

func TestNoCheckFromBeforeAResumeGivesAFirstEntry(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	c := configure(t, p)
	r, before := openHaltRig(t, c, p), time.Now().Add(-2*time.Second)
	if !r.pass(r.order, before).Holds() {
		t.Error("a check is lost at a start with no halt")
	}
	logtest.Must(t, datadir.Halt(c.Data, "a drill"))
	logtest.Must(t, r.readHalt())
	logtest.Must(t, datadir.Resume(c.Data))
	logtest.Must(t, r.readHalt())
	for _, when := range []string{"a resume", "a restart"} {
		if f := r.pass(r.order, before); f.Holds() || !f.Verdict.Final || !strings.Contains(f.Verdict.Detail, "order again") {
			t.Errorf("after %s, an order with an earlier check gets %+v", when, f)
		}
		if f := r.pass(r.native, before); f.Known {
			t.Errorf("after %s, a native request with an earlier check gets %+v", when, f)
		}
		if !r.pass(r.short, before).Holds() || !r.pass(r.revocation, before).Holds() || !r.pass(r.order, time.Now()).Holds() {
			t.Errorf("after %s, a short entry, a revocation or a new check is refused", when)
		}
		r.halt.Store(nil)
		logtest.Must(t, r.readHalt())
	}
	if r.halt.Store(&haltState{resumed: time.Now().Add(time.Hour)}); !r.pass(r.order, time.Now()).Holds() {
		t.Error("a resume under a clock that was ahead stops the operator")
	}
}

func TestNoCheckFromTheSecondOfAResumeCounts(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	c := configure(t, p)
	logtest.Must(t, datadir.Halt(c.Data, "a drill"))
	r := openHaltRig(t, c, p)
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	before := time.Now()
	logtest.Must(t, datadir.Resume(c.Data))
	for _, when := range []string{"a resume", "a restart"} {
		logtest.Must(t, r.readHalt())
		if earlier, later := r.pass(r.order, before), r.pass(r.order, time.Now()); earlier.Holds() || !later.Holds() {
			t.Errorf("after %s, a check from just before gets %+v, and one from just after %+v", when, earlier, later)
		}
		r.halt.Store(nil)
	}
}

func TestAHaltWithNoLineStillVoidsChecksIfItsFileIsDeleted(t *testing.T) {
	for _, running := range []bool{true, false} {
		p := policytest.NewCA(policy.Policy{}).Policy
		c := configure(t, p)
		r, before := openHaltRig(t, c, p), time.Now().Add(-2*time.Second)
		path := string(r.trail())
		logtest.Must(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700), datadir.Halt(c.Data, "a drill"), r.readHalt()))
		logtest.Must(t, errors.Join(os.Remove(path), os.Remove(filepath.Join(c.Data, "halt"))))
		if running {
			logtest.Must(t, r.readHalt())
		}
		for range 2 {
			r.halt.Store(nil)
			if logtest.Must(t, r.readHalt()); r.pass(r.order, before).Holds() {
				t.Errorf("deleted while running: %t; a check from before the halt counts after a restart", running)
			}
		}
		var lines []string
		logtest.Must(t, r.trail().Each(func(l trail.Line) { lines = append(lines, string(l.Event)+":"+l.Reason) }, trail.Halt, trail.Resume))
		if got := strings.Join(lines, " "); got != "halt:a drill resume:" {
			t.Errorf("the trail has %q", got)
		}
	}
}

func TestAHaltThatIsMadeAgainWithinASecondGetsItsLine(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	c := configure(t, p)
	logtest.Must(t, datadir.Halt(c.Data, "a drill"))
	r := openHaltRig(t, c, p)
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	logtest.Must(t, datadir.Resume(c.Data))
	read := make(chan error)
	go func() { read <- r.readHalt() }()
	time.Sleep(time.Second / 4)
	logtest.Must(t, errors.Join(datadir.Halt(c.Data, "a drill"), <-read, r.readHalt()))
	if last, err := r.trail().Last(trail.Halt, trail.Resume); err != nil || last.Event != trail.Halt || r.halted() == "" {
		t.Errorf("it is halted for %q, and its trail ends with %q, %v", r.halted(), last.Event, err)
	}
}

func TestADoorStopsOnlyIfHaltsLeaveNoQuorum(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for _, c := range []struct {
		halted, down []int
		after        time.Duration
	}{
		{nil, []int{2, 3, 4}, 0}, {[]int{1, 2}, nil, 0}, {[]int{2, 3}, []int{3}, 0},
		{[]int{2, 3}, []int{4}, time.Second}, {[]int{1, 2, 3}, nil, haltRetry}, {[]int{2, 3, 4}, []int{4}, haltRetry},
	} {
		all, up := make([]slicer.Peer, 7), p.Members()
		for i := range all {
			all[i].Operator = i + 1
		}
		for _, n := range c.halted {
			all[n-1].Load.Halted = "why\x1b[2J\n\xff"
		}
		for _, n := range c.down {
			up &^= policy.Set(0).With(n)
		}
		why := whyHalted(&slicehost.View{Summary: slicer.Summary{Policy: p, Up: up, Self: all[0], Peers: all[1:]}})
		if (why == nil) != (c.after == 0) || why != nil && (why.After != c.after || !strings.HasSuffix(why.Reason, `have halted: "why\x1b[2J\n\xff"`)) {
			t.Errorf("with %v halted and %v down, the door says %+v", c.halted, c.down, why)
		}
	}
}

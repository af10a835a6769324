package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAHaltHoldsFromTheStartAndOnlyForNewCertificates(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	c := configure(t, p)
	logtest.Must(t, datadir.Halt(c.Data, "a drill"))
	o := open(t, c)
	logtest.Must(t, o.openACME())
	t.Cleanup(o.acme.Orders.Store.Close)
	grant := func(it seal.Item) request.Verdict {
		e := o.newEndorser(&slicer.Examine{Policy: p}, semaphore.NewWeighted(1)).(*endorser)
		e.desks[nativeKind], e.desks[orderKind] = new(passingDesk), new(passingDesk)
		return e.Grant(seal.Ref{Door: 2}, it, verdict.Order{})
	}
	native, order, short := sealtest.Item(p, 1, 0), sealtest.Item(p, 2, 0), sealtest.Item(p, 3, 0)
	order.Request.Method = request.ACME
	short.Related = verdict.Related([]verdict.Entry{{Index: 7}})
	for _, it := range []seal.Item{native, order} {
		if v := grant(it); v.Yes() || v.Final || !strings.Contains(v.Detail, "a drill") {
			t.Errorf("a new certificate by %v gets %+v", it.Request.Method, v)
		}
	}
	if mended, revoked := grant(short), grant(sealtest.Revocation(p, 4, 0, 256, false)); !mended.Yes() || !revoked.Yes() {
		t.Errorf("a short entry gets %+v, and a revocation %+v", mended, revoked)
	}

	logtest.Must(t, os.WriteFile(filepath.Join(c.Data, "halt"), nil, 0o600))
	if logtest.Must(t, o.readHalt()); grant(native).Yes() {
		t.Error("an empty file ends the halt")
	}
	logtest.Must(t, datadir.Resume(c.Data))
	if logtest.Must(t, o.readHalt()); !grant(native).Yes() {
		t.Errorf("after the halt, a new certificate gets %+v", grant(native))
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

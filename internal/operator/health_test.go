package operator

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/desk"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAForkInTheLogIsAProblem(t *testing.T) {
	l := logtest.New(t)
	o := open(t, configure(t, l.Policy()))
	for size, side := range []*logtest.Log{l, l.Fork()} {
		side.Append(size, logtest.Everyone)
		err := o.store.Publish(side.Latest())
		problems := strings.Join(o.currentHealth().Problems, "; ")
		if forked := size > 0; errors.Is(err, logstore.ErrConflict) != forked || strings.Contains(problems, "forked") != forked {
			t.Errorf("forked is %t, and the problems are %q: %v", forked, problems, err)
		}
	}
}

func TestPeersAreToldOfAFullDisk(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	runAccounts(t, o)
	for level, unable := range map[shortage]bool{short: false, nearlyFull: true} {
		if o.space.level.Store(int32(level)); o.desk.Load().For[2].Unable != unable {
			t.Errorf("at shortage %d it says %+v", level, o.desk.Load().For[2])
		}
	}
}

func TestADoorIsNamedForNewOrdersOnlyWhileItsHealthAllowsThem(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Up: p.Members(), Serves: true, Peers: make([]slicer.Peer, 3)}})
	o.rations.Turn(p, 0, 1<<40)
	o.health.taken = time.Now().Add(time.Hour)
	for kind, named := range map[api.FaultKind]bool{api.Impaired: true, api.Failing: false, api.Behind: false} {
		o.health.health = api.Health{Operator: 1, Faults: []api.Fault{{Kind: kind}}}
		if why := o.findUnfit(); (why == "") != named {
			t.Errorf("one that is %s says %q", kind, why)
		}
	}
}

func TestOnlyALastingFaultOfTheAccountsIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s spell
		for i, look := range []struct{ so, lasts bool }{{true, false}, {true, true}, {false, false}, {true, false}} {
			if time.Sleep(settling); s.lasts(look.so) != look.lasts {
				t.Errorf("look %d is wrong", i+1)
			}
		}
	})
}

func TestAPeerThatCanEndorseNothingIsNoSpare(t *testing.T) {
	o := cutOffOperator(t)
	serial := uint64(1)
	logtest.Eventually(t, "it counts those that have room or have yet to say, and not the third", func() bool {
		serial++
		o.host.Load().Ask(t.Context(), func(c *slicer.Machine) {
			for from, load := range map[int]message.Load{2: {Room: 1, Disk: 1}, 3: {}, 4: {Disk: 1, Unable: true}} {
				c.Receive(from, &message.Message{Body: &message.Pulse{Next: 1, Echo: message.Stamp{Boot: c.Boot, Serial: serial}, Load: load}})
			}
		})
		h := o.currentHealth()
		return h.Active().Has(2) && h.Active().Has(3) && h.Peers[2].Up && !h.Active().Has(4)
	})
}

func TestADiskThatHangsIsFailingThoughTheSlicerIsIdle(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	runAccounts(t, o)
	logtest.Must(t, o.touchDisk())
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		expect := func(hung bool) {
			time.Sleep(healthPatience + 2*probePause)
			if failing := o.currentHealth().Failing; (failing == "disk") != hung || o.isUnable() != hung {
				t.Errorf("with a disk that hangs (%t), health names %q, and unable is %t", hung, failing, o.isUnable())
			}
		}
		go o.disk.run(t.Context(), func() error { <-thawed; return nil })
		expect(true)
		close(thawed)
		expect(false)
	})
}

func TestADoorWhoseSlicerHangsIsClosed(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	for age, closed := range map[time.Duration]bool{0: false, 2 * healthPatience: true} {
		o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Up: p.Members(), Serves: true}, At: time.Now().Add(-age)})
		if err := (nativeDoor{o}).Closed(); (err != nil) != closed {
			t.Errorf("%v after its last step it says %v", age, err)
		}
	}
}

func TestPeersAreToldOfAResolverThatFails(t *testing.T) {
	p, _ := policytest.New(policy.Policy{TestSuffixes: []string{"test"}}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	shareAccounts(t, o, endingtest.New())
	var running sync.WaitGroup
	running.Go(func() { _ = o.validator.Run(t.Context()) })
	t.Cleanup(running.Wait)
	r := sealtest.Item(p, 1, 0).Request
	r.Account, r.Names = ordertest.NewKey(1).SPKI, []string{"a.test"}
	o.validator.Submit(validate.Job{ID: r.ID(p), Request: r, Need: func() validate.Need { return validate.Urgent }, Done: func(request.Verdict) {}})
	logtest.Eventually(t, "it knows", func() bool { return !o.validator.Sound() })
	if !o.desk.Load().For[2].Unable {
		t.Error("its peers count on it")
	}
}

func TestADoorWithNoEntryLeftIsNotNamedForNewOrders(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Start: time.Now().Truncate(time.Second), Period: time.Hour}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Up: p.Members(), Serves: true, Peers: make([]slicer.Peer, 3)}})
	o.health.taken, o.health.health = time.Now().Add(time.Hour), api.Health{Operator: 1}
	for left := range 2 {
		o.rations = ration.Open(fmt.Appendf(nil, `{"Bursts":{},"Certificates":[0,%d]}`, int(p.Capacity)/ration.QuotaParts(p)-left))
		o.rations.Turn(p, 0, 1<<40)
		o.desk = desk.New(nativeDoor{o}, desk.Options{Self: 1, Validator: o.validator, Rations: o.rations, Now: time.Now})
		if why := o.findUnfit(); (why == "") != (left > 0) {
			t.Errorf("with %d entries left it says %q", left, why)
		}
	}
}

package operator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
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

func TestAPeerWithNoDiskIsNoSpare(t *testing.T) {
	with := func(l message.Load) slicer.Peer { return slicer.Peer{Up: true, Load: l} }
	roomy, full := with(message.Load{Room: 1, Disk: 1}), with(message.Load{Room: 1})
	if !cannotEndorse(full, roomy) || !cannotEndorse(with(message.Load{Disk: 1, Unable: true}), roomy) {
		t.Error("it counts one that can endorse nothing")
	}
	if cannotEndorse(roomy, roomy) || cannotEndorse(with(message.Load{}), roomy) || cannotEndorse(full, full) {
		t.Error("it blames one that has room, has yet to say, or has given this door all its share")
	}
}

func TestADoorIsNamedForNewOrdersOnlyWhileItsHealthAllowsThem(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Up: p.Members(), Serves: true, Peers: make([]slicer.Peer, 3)}})
	o.rations.Turn(p, 0, 1<<40)
	o.health.taken = time.Now().Add(time.Hour)
	for kind, named := range map[api.FaultKind]bool{api.Impaired: true, api.Failing: false, api.Behind: false} {
		o.health.health = api.Health{Operator: 1, Faults: []api.Fault{{Kind: kind}}, Peers: []api.Peer{{Operator: 2, Up: true}, {Operator: 3, Up: true, Unable: true}}}
		if doors := (clerk{o}).Healthy(); doors.Has(1) != named || !doors.Has(2) || doors.Has(3) {
			t.Errorf("one that is %s names %v", kind, doors)
		}
	}
}

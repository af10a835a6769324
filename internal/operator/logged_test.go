package operator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade/upgradetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The ACME server ends an order only on hearing that the log lacks it.
func TestAnOrderWithNoEntryIsStillRuledOutPastTheHorizon(t *testing.T) {
	author := logtest.NewDense(t, mtc.Draft9).Author
	p, bundles := author.Policy, author.Next(0)
	o := open(t, configure(t, p))
	logtest.Must(t, author.Publish(o.store, author.Window, bundles, p.Members()))
	logtest.Must(t, upgradetest.Founded(o.config.Data))
	_, err := o.upgrade.Start(t.Context())
	logtest.Must(t, err)
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Stored: author.Window.Closing.Number}})
	index, err := origins.Open(p, wal.DirOn(nil, t.TempDir()), wal.DirOn(nil, t.TempDir()))
	logtest.Must(t, err)
	defer index.Close()
	o.origins.Store(index)
	closing := &apply.Change{Rules: seal.CurrentRules, Number: 1, Time: p.Close(0)}
	state, err := apply.Found(p).Next(closing)
	logtest.Must(t, err)
	logtest.Must(t, index.Append(1, origins.Slice{Head: state.Head(), Change: closing, Opening: state.Opening()}))
	if _, err := o.Logged(t.Context(), request.ID{}); !errors.Is(err, api.ErrExpired) {
		t.Errorf("a native client is told %v", err)
	}
	if _, err := (acmeIssuer{o}).Logged(t.Context(), request.ID{}); !errors.Is(err, api.ErrUnknown) {
		t.Errorf("the ACME server is told %v", err)
	}
}

// An order from before an upgrade is entered after its own last batch, so it would be called invalid.
func TestAnOrderIsNotRuledOutWhileItsSliceIsSigned(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script, r := originstest.New(t, p), sealtest.Item(p, 1, 0).Request
	r.Method = request.ACME
	script.Enter(r)
	o := open(t, configure(t, p))
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p}})
	o.origins.Store(script.Slices)
	if status, err := (acmeIssuer{o}).Logged(t.Context(), r.ID(p)); status != nil || !errors.As(err, new(*api.RetryError)) {
		t.Errorf("the ACME server is told %v, %v", status, err)
	}
	if record, err := o.entered(r.OrderID(p), 0, 0); err != nil || record.ID != r.ID(p) {
		t.Errorf("its order has the request %v: %v", record.ID, err)
	}
	for _, recovering := range []bool{false, true} {
		o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Recovering: recovering}})
		if _, err := o.entered(mtc.Hash{}, 0, 0); errors.Is(err, api.ErrUnknown) == recovering {
			t.Errorf("recovering: %v, but of another order it says %v", recovering, err)
		}
	}
}

func TestADoorWithAWrongClockTakesNoOrder(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	o := open(t, configure(t, p))
	for _, offset := range []time.Duration{0, time.Hour} {
		peers := slices.Repeat([]slicer.Peer{{Up: true, ClockOffset: offset}}, 6)
		o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Serves: true, Up: p.Members(), Peers: peers}})
		if err := (acmeIssuer{o}).Closed(); strings.Contains(fmt.Sprint(err), "clock") != (offset != 0) {
			t.Errorf("%v from the others it says %v", offset, err)
		}
	}
}

// A slice that the index has yet to get may have entered a request that the last outcome list left waiting.
func TestAnIndexThatIsBehindLetsNoEarlierNoStand(t *testing.T) {
	for _, left := range []*api.Status{{State: api.Rejected}, {State: api.Included, LastChancePassed: true}} {
		if status, err := unsliced(left, nil, slicehost.ErrCatchingUp()); status != nil || !errors.As(err, new(*api.RetryError)) {
			t.Errorf("behind, it says %+v, %v", status, err)
		}
		if status, err := unsliced(left, nil, api.ErrUnknown); status != left || err != nil {
			t.Errorf("caught up, it says %+v, %v", status, err)
		}
	}
}

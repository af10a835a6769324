package operator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade/upgradetest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestTheDeskOutlivesTheSlicer(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	o := open(t, configure(t, p))
	closed := o.view()
	o.follow(runSlicer(t, o).View(), closed)
	if _, err := o.desk.Submit(t.Context(), []*request.Request{sealtest.Item(p, 1, 0).Request}); !errors.As(err, new(*api.RetryError)) {
		t.Errorf("it answers %v", err)
	}
}

func TestANewConsortiumAsksNobodyWhereSlicesBegin(t *testing.T) {
	for _, template := range []policy.Policy{{Instant: true}, {TallyVersion: policy.SlicesOnly}} {
		p, _ := policytest.New(template, 4)
		o := open(t, configure(t, p))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if start, err := o.firstSlice(ctx); start != nil || err != nil || o.upgrade.Waiting() != "" {
			t.Errorf("with instant = %t, it is %s: %v", p.Instant, o.upgrade.Waiting(), err)
		}
		cancel()
	}
}

func TestACallIsHeldThroughTheStart(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o, answer, answered := open(t, configure(t, p)), httptest.NewRecorder(), make(chan struct{})
	logtest.Must(t, o.openACME())
	go func() {
		defer close(answered)
		o.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, acme.Prefix+"directory", nil))
	}()
	time.Sleep(50 * time.Millisecond) // for the call to come first
	close(o.started)
	if <-answered; answer.Code != http.StatusOK {
		t.Errorf("it gets %d: %s", answer.Code, answer.Body)
	}
}

func TestDamagedOrdersWaitForRoomOnTheDisk(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := open(t, configure(t, p))
	logtest.Must(t, upgradetest.Founded(o.config.Data))
	orders := filepath.Join(o.dir.ACME, "orders")
	logtest.Must(t, errors.Join(os.MkdirAll(orders, 0o700), os.WriteFile(filepath.Join(orders, "000005.sst"), nil, 0o600)))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	o.parts.Disk = func(path string, flag int, perm os.FileMode) (disk.File, error) {
		if ctx.Err() != nil || o.currentHealth().Failing == "disk" {
			stop() // so that it ends once it has started
		} else if strings.HasPrefix(path, orders) {
			return nil, &os.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
		}
		return disk.Disk(nil).Open(path, flag, perm)
	}
	if err := o.issue(ctx); !o.hasStarted() {
		t.Fatalf("the operator ends: %v", err)
	}
	if orderstore.Check(orders) == nil {
		t.Error("the damage is not reported")
	}
}

func TestAnOperatorIsForgetfulUntilItHasTheAccounts(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	runAccounts(t, o)
	hearOfNoNotice(t, o)
	var machine *slicehost.Host
	t.Run("its slicer runs and stops", func(t *testing.T) { machine = runSlicer(t, o) })
	machine.View().Forgetful = false
	if o.host.Store(machine); machine.Forgetful() || !o.currentHealth().Forgetful {
		t.Errorf("its slicer is forgetful: %t, and it says %+v", machine.Forgetful(), o.currentHealth())
	}
}

func TestAnOperatorIsForgetfulUntilItHasTheNotice(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	if shareAccounts(t, o, endingtest.New()); !o.isCopying() {
		t.Error("it has asked no peer for the notice, and the next operator may be restored")
	}
	if hearOfNoNotice(t, o); o.isCopying() {
		t.Error("it has everything, and is still copying")
	}
}

type noNotice struct{}

func (noNotice) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func hearOfNoNotice(t *testing.T, o *Operator) {
	var running sync.WaitGroup
	running.Go(func() {
		_ = o.board.Run(t.Context(), o.number, func(int) *http.Client { return &http.Client{Transport: noNotice{}} })
	})
	t.Cleanup(running.Wait)
	logtest.Eventually(t, "it has heard its peers", o.board.IsCopied)
}

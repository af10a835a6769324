package faulty

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// confession is how often a liar says what it has done.
const confession = 500 * time.Millisecond

// faults is the state that an operator's faulty parts share.
type faults struct {
	policy     *policy.Policy
	self       int
	liar       *liar.Script // nil if it is honest
	accomplice *accomplice
	disk       *volatile.Tree
	operator   atomic.Pointer[operator.Operator] // nil until it is open

	mu      sync.Mutex
	changed sync.Cond // of current
	current Settings
	led     map[uint64]int         // the first round in which it has proposed a close, by batch
	empty   map[mtc.Hash]time.Time // the times of the bodies that list no seal, by name
	toldOf  map[uint64]bool        // the batches in which a liar has said that it led a slice
	notices *json.Encoder
}

// Run runs the operator that c describes, until ctx ends. Without a supervisor,
// which is when orders is empty, nothing is wrong with it.
func Run(ctx context.Context, c *config.Config, log *slog.Logger, orders io.Reader, notices io.Writer) error {
	id, err := c.Identity()
	if err != nil {
		return err
	}
	f := &faults{policy: id.Policy, self: id.Number, led: map[uint64]int{}, toldOf: map[uint64]bool{}, empty: map[mtc.Hash]time.Time{}, notices: json.NewEncoder(notices)}
	f.changed.L = &f.mu
	decoder := json.NewDecoder(orders)
	if err := decoder.Decode(&f.current); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("reading the first settings: %w", err)
	}
	if len(f.current.Liars) > 0 {
		f.accomplice = &accomplice{faults: f, ctx: ctx}
		f.liar = liar.NewScript(id.Number, f.accomplice, id.Keyring(), f.current.Liars)
		go pace.Poll(ctx, confession, f.confess)
	}
	if f.disk, err = volatile.New(c.Data, f.diskFault); err != nil {
		return err
	}
	o, err := operator.Open(c, log, f.parts())
	if err != nil {
		return err
	}
	f.operator.Store(o)
	if err := f.apply(f.settings()); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		if err := f.obey(decoder); err != nil {
			log.Error("cannot obey the lab", "error", err)
			fail(err)
		}
	}()
	return o.Run(ctx)
}

func (f *faults) parts() operator.Parts {
	parts := operator.Parts{
		Now:        f.now,
		Disk:       f.disk.Open,
		Space:      f.space,
		Validator:  func(v operator.Validator) operator.Validator { return validator{dating{v, f}, f} },
		Challenges: func(v runner.Validator) runner.Validator { return challenges{v, f} },
		Log:        func(l slicedriver.Log) slicedriver.Log { return publicLog{l, f} },
	}
	parts.Link = func(link operator.Link) operator.Link {
		if f.liar != nil {
			f.accomplice.link, link = link, lyingLink{link, f.liar}
		}
		peers := slices.DeleteFunc(slices.Collect(f.policy.Members().All()), func(n int) bool { return n == f.self })
		return steppingLink{link, f, peers[0], peers[len(peers)-1]}
	}
	parts.Inbox = func(h peer.Handler) peer.Handler { return inbox{h, f} }
	if f.liar != nil {
		parts.Public = func(h http.Handler) http.Handler {
			f.accomplice.door = h
			return &falseFront{honest: h, faults: f}
		}
	}
	return parts
}

// newest returns the policy with the amendments that the operator knows.
func (f *faults) newest() *policy.Policy {
	if o := f.operator.Load(); o != nil {
		return o.Newest()
	}
	return f.policy
}

func (f *faults) settings() Settings {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.current
}

func (f *faults) now() time.Time { return time.Now().Add(f.settings().ClockOffset) }

func (f *faults) space(dir string) (free, size uint64, err error) {
	if free = f.settings().Free; free > 0 {
		return free, DiskSize, nil
	}
	return datadir.Space(dir)
}

// obey applies settings until the supervisor has no more.
func (f *faults) obey(orders *json.Decoder) error {
	for {
		var s Settings
		if err := orders.Decode(&s); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := f.apply(s); err != nil {
			return err
		}
	}
}

func (f *faults) apply(s Settings) error {
	if s.PowerCut {
		return f.cutPower()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.current = s
	f.changed.Broadcast()
	return limitFiles(s.allFull())
}

// confess reports the lies since the last time. It is never done.
func (f *faults) confess() (done bool) {
	if f.liar == nil {
		return false
	}
	if told := f.liar.Told(); len(told) > 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.notify(Notice{Told: told})
	}
	return false
}

// notify needs f.mu. If the supervisor has gone, this process is about to.
func (f *faults) notify(n Notice) { _ = f.notices.Encode(n) }

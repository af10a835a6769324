package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const disks = "testdata/release"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The release lost its power when all four operators had precommitted to batch 1.
// This build must tally that cut to the very same window.
func TestTheReleasesDisks(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(disks)))
	p, err := policy.Load(filepath.Join(dir, "policy.toml"))
	check(t, err)
	locked, held := readLog(t, p, filepath.Join(dir, "operator-1", "wal"))

	clock, all := p.Close(1).Add(time.Second), map[int]*operator{}
	for number := range p.Members().All() {
		all[number] = start(t, p, filepath.Join(dir, fmt.Sprint("operator-", number)), clock, all)
	}
	for ; clock.Before(p.Close(3)); clock = clock.Add(20 * time.Millisecond) {
		for number := range p.Members().All() {
			all[number].step(clock)
		}
	}

	for number, o := range all {
		last, err := o.store.Window(1)
		check(t, err)
		next, err := o.store.Window(2)
		check(t, errors.Join(err, last.Verify(p), next.Verify(p), logstore.Check(o.dir.Log, p)))
		if last.Hash() != locked || last.Head().Size() == 0 || next.Format != window.Format2 || next.Boundary != 2 {
			t.Errorf("operator %d has window %v for the lock on %v, and then format %d", number, last.Hash(), locked, next.Format)
		}
		for batch, head := range next.Batches {
			for index := head.Start; index < head.End; index++ {
				_, _, _, err := o.store.Prove(uint64(batch), index)
				check(t, err)
			}
		}
		for _, id := range held {
			if _, outcome, found := o.node.Summary().Outcomes.Latest(id); !found || outcome.State == tally.Waiting {
				t.Errorf("operator %d has no outcome for request %v", number, id)
			}
		}
	}
}

// readLog returns the window that an operator had precommitted to for batch 1, and
// the requests that it had.
func readLog(t *testing.T, p *policy.Policy, dir string) (locked mtc.Hash, held []request.ID) {
	log, err := wal.Open(wal.Dir(dir), func(_ wal.Entry, load func() ([]byte, error)) error {
		raw, err := load()
		if err != nil {
			return err
		}
		m, err := message.Decode(p, message.NewVerifier(), raw)
		if err != nil {
			return err
		}
		switch body := m.Body.(type) {
		case *message.Unpacked:
			held = append(held, body.IDs...)
		case agree.Votes:
			if body[0].Batch == 1 && body[0].Step == agree.Precommit {
				locked = body[0].Value.Window
			}
		}
		return nil
	})
	check(t, err)
	check(t, log.Close())
	if len(held) == 0 {
		t.Fatal("the disks hold no request")
	}
	return locked, held
}

// An operator is a node on its real files, with real keys, on a perfect network
// and with sites that pass. It is a driver.World and driver.Tools.
type operator struct {
	*wal.Log
	message.Keyring
	t      *testing.T
	policy *policy.Policy
	number int
	all    map[int]*operator
	dir    *datadir.Dir
	store  *logstore.Store
	node   *node.Node
	inbox  []func()
}

func start(t *testing.T, p *policy.Policy, dir string, clock time.Time, all map[int]*operator) *operator {
	keyFile, log := filepath.Join(dir, "keys.pem"), slog.New(slog.DiscardHandler)
	check(t, errors.Join(os.Chmod(keyFile, 0o600), os.Mkdir(datadir.Layout(dir).ACME, 0o700), os.Mkdir(datadir.Layout(dir).Observations, 0o700)))
	k, err := keys.Load(keyFile)
	check(t, err)
	o := &operator{t: t, policy: p, all: all}
	o.number, err = k.Number(p)
	check(t, errors.Join(err, k.Dedicate(p, true, log)))
	o.Keyring = message.NewKeyring(o.number, k)
	o.dir, err = datadir.Open(dir, p, o.number)
	check(t, err)
	check(t, o.dir.Upgrade())
	o.store, err = logstore.Open(o.dir.Log, p, logstore.Config{}, log)
	check(t, err)
	o.node, o.Log, err = driver.Open(node.Config{Policy: p, Self: o.number, Keys: o.Keyring, Boot: 1, Log: log}, wal.Dir(o.dir.WAL), clock)
	check(t, err)
	t.Cleanup(func() { check(t, errors.Join(o.Close(), o.dir.Close())) })
	return o
}

func (o *operator) step(clock time.Time) {
	inbox := o.inbox
	o.inbox = nil
	o.node.Tick(clock)
	for _, input := range inbox {
		input()
	}
	check(o.t, driver.Apply(o.node.Advance(), o))
}

func (o *operator) post(input func()) { o.inbox = append(o.inbox, input) }

func (o *operator) Send(to int, _ peer.Class, raw []byte) {
	m, err := message.Decode(o.policy, o, raw)
	check(o.t, err)
	o.all[to].post(func() { o.all[to].node.Receive(o.number, m) })
}

func (o *operator) SendStored(to int, name mtc.Hash) {
	if raw, err := o.Read(name); err == nil {
		o.Send(to, peer.Bulk, raw)
	}
}

func (o *operator) Start(task node.Task) {
	o.post(func() { o.node.Done(task, driver.Perform(task, o)) })
}

func (o *operator) Validate(c *node.Check) { o.post(func() { o.node.Verdict(c, request.Verdict{}) }) }
func (o *operator) Answer(node.Answer)     { o.t.Error("an answer, though nothing was offered") }
func (o *operator) Keep([]byte)            { o.t.Error("the upgrade makes an operator contradict itself") }

func (o *operator) Publish(w *window.Signed) error { return o.store.Publish(w) }

func (o *operator) StageBatch(t *node.StageBatch) error {
	w, bundles := t.Window, t.Bundles
	return o.store.Stage(w, bundles)
}

func (o *operator) Prove(requests []*request.Request, ids []request.ID) {
	verifier := request.NewVerifier(o.policy)
	for i, r := range requests {
		check(o.t, verifier.Verify(r, ids[i]))
	}
}

package upgrade_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade/upgradetest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// The kinds of message in an earlier release's write-ahead log.
const kindParcel, kindRecord, kindHeader, kindPage, kindDecided = 1, 2, 7, 8, 14

// A world is four operators, of which one may fail. A test writes their past, and plays their cores.
type world struct {
	testing.TB
	history.Author
	peers     *upgradetest.Peers
	operators []*operator

	edge    mtc.Edge
	written []wal.Entry // by the earlier release
	serial  int
	served  map[int]uint64 // the windows of those that still run it
	entered sync.Map       // the request of each entry in format 3, and each request's first batch
	forge   forgery

	unindexed error            // why old entries cannot be found
	revoking  *revocation.List // in the next batch of format 3
}

// A forgery changes what the earlier release decides.
type forgery struct {
	entry  func(p *policy.Policy, subject []byte) []byte
	window func(*window.Window)
}

type operator struct {
	*upgrade.Upgrade
	world  *world
	number int
	data   string
	disk   disk.Disk
	log    *logstore.Store
	stop   func()

	marked                  atomic.Bool
	first                   atomic.Pointer[apply.State]
	issued, checked, amends sync.Map
}

func inWorld(t *testing.T, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(newWorld(t)) })
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, peers: upgradetest.NewPeers()}
	w.Policy, w.Keys = policytest.New(policy.Policy{Start: time.Now().Truncate(time.Hour).Add(-time.Hour), Period: time.Hour, Lifetime: 3}, 4)
	for number := range w.Policy.Members().All() {
		w.operators = append(w.operators, w.emptyOperator(number))
	}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) emptyOperator(number int) *operator {
	o := &operator{world: w, number: number, data: w.TempDir()}
	w.must(os.Mkdir(datadir.Layout(o.data).WAL, 0o700))
	var err error
	o.log, err = logstore.Open(datadir.Layout(o.data).Log, w.Policy.Founding(), logstore.Config{}, slog.New(slog.DiscardHandler))
	w.must(err)
	return o
}

func set(operators ...int) (s policy.Set) {
	for _, operator := range operators {
		s = s.With(operator)
	}
	return s
}

func (w *world) open() uint64 {
	if w.Window == nil {
		return 0
	}
	return w.Window.Number + 1
}

func (w *world) write(kind uint8, name mtc.Hash, body []byte) {
	w.written = append(w.written, wal.Entry{Batch: w.open(), Key: name, Tag: kind, Data: message.Join(message.Kind(kind), body)})
}

// A held is a request, and a line that names it.
type held struct {
	tally.Outcome
	request *request.Request
}

// hold has some operators hold a new request. Its site passes unless its name begins with "bad".
func (w *world) hold(name string, holders ...int) held {
	return w.holdBy(request.HTTP01, name, holders...)
}

func (w *world) holdBy(method request.Method, name string, holders ...int) held {
	r := lanetest.Request(w.open(), 0)
	r.Method, r.Names = method, []string{name + ".test"}
	if method != request.ACME {
		r.Account = nil
		w.must(request.Sign(w.Policy, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), r))
	}
	return w.holdRequest(r, holders...)
}

// holdRevocation is for an owner whose site no longer answers its challenge.
func (w *world) holdRevocation(index uint64, holders ...int) held {
	r := lanetest.Request(w.open(), 0)
	r.Method, r.Names, r.Account = request.HTTP01, []string{fmt.Sprintf("bad%d.test", index)}, nil
	r.Revocation = &request.Revocation{List: revocation.New([]revocation.Range{revocation.One(index)}, nil)}
	w.must(request.Sign(w.Policy, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), r))
	return w.holdRequest(r, holders...)
}

func (w *world) holdRequest(r *request.Request, holders ...int) held {
	parcel, body := lanetest.Parcel(w.open(), r)
	w.write(kindParcel, parcel, body)
	w.record(lane.Record{Holds: []lane.ParcelRef{{Name: parcel, Batch: w.open()}}}, holders...)
	return held{tally.Outcome{ID: r.ID(w.Policy), Parcel: parcel, FirstChance: true}, r}
}

func (w *world) record(c lane.Record, authors ...int) {
	for _, c.Operator = range authors {
		w.serial++
		c.Batch, c.Seq, c.Parent = w.open(), w.serial, mtc.Hash{1}
		body := c.Sign(w.Policy, lanetest.Unsigned)
		w.write(kindRecord, c.Name, body)
	}
}

func (w *world) pass(h held, operators ...int) held {
	w.record(lane.Record{Yes: []request.ID{h.ID}, Checked: time.Now().Unix()}, operators...)
	h.Yes |= set(operators...)
	return h
}

func (w *world) refuse(h held, operators ...int) held {
	no := request.Refusal(request.CAA, 0, "stored")
	w.record(lane.Record{No: []lane.Refusal{{ID: h.ID, Verdict: no}}}, operators...)
	for _, operator := range operators {
		h.No = append(h.No, lane.Objection{Operator: operator, Verdict: no})
	}
	return h
}

func (h held) as(state tally.State) tally.Outcome {
	h.State = state
	return h.Outcome
}

func (w *world) bundles(format window.Format, entries int) []bundle.Bundle {
	author := history.Author{Policy: w.Policy.Founding(), Format: format, Sites: func(uint64, int) (history.Site, bool) {
		return history.Site{Key: lanetest.Request(0, 0).Key, Names: []string{"any.test"}, Validators: w.Policy.Members()}, true
	}}
	return author.Next(entries)
}

// decide has the earlier release decide a batch, and stage it.
func (w *world) decide(outcomes ...tally.Outcome) {
	entries := 0
	for i := range outcomes {
		if outcomes[i].State == tally.Included {
			outcomes[i].Entry = uint64(entries)
			entries++
		}
	}
	subject, err := mtc.AppendSubject(nil, lanetest.Request(0, 0).Key, []string{"any.test"})
	w.must(err)
	var bundles []bundle.Bundle
	entry := w.Policy.Template(w.open()).AppendEntry(nil, subject, uint64(w.Policy.Members()))
	if w.forge.entry != nil {
		entry = w.forge.entry(w.Policy, subject)
	}
	for some := range slices.Chunk(slices.Repeat([][]byte{entry}, entries), bundle.Width) {
		bundles = append(bundles, new(bundle.Builder).Encode(some))
	}
	outline := bundle.OutlineOf(bundles)
	edge, head := window.Format2.AppendBatch(w.edge, outline.Full, outline.Last)
	list := tally.NewList(w.Policy, tally.Header{Format: window.Format2, Batch: w.open(), Edge: edge}, outcomes)
	next := window.Format2.Next(w.Policy, w.Window, head, edge, mtc.Hash{}, list.Name)
	if w.forge.window != nil {
		w.forge.window(next)
	}
	w.write(kindHeader, list.Name, list.Marshal())
	for _, page := range list.Pages {
		w.write(kindPage, page.Name, page.Body)
	}
	var decision wire.Writer
	decision.Bytes(next.Marshal())
	decision.Bool(false)
	if a := w.Policy.Amendment(); a != nil {
		decision.U64(w.Policy.First() - policy.Delay)
		decision.Bytes(a.Marshal())
	}
	w.write(kindDecided, mtc.Hash{}, decision)
	w.Window, w.edge = next, edge
	w.stage(bundles)
}

func (w *world) stage(bundles []bundle.Bundle) {
	for _, o := range w.operators {
		w.must(w.Stage(o.log, w.Window, bundles))
	}
}

func (w *world) publish(signers ...int) {
	signed, err := w.Sign(w.Window, set(signers...))
	w.must(err)
	for _, o := range w.operators {
		w.must(o.log.PublishUnder(w.Policy, signed))
	}
}

// closeSlices is publishSlices, and gives the operators time to act on the batch.
func (w *world) closeSlices(late time.Duration, entered ...held) {
	w.publishSlices(late, entered...)
	settle()
}

// publishSlices publishes a batch of format 3, late by so much, with entries for some requests.
func (w *world) publishSlices(late time.Duration, entered ...held) {
	bundles := w.bundles(window.Format3, len(entered))
	outline, closing := bundle.OutlineOf(bundles), w.Policy.Close(w.open())
	f := w.edge.Open().AppendBundles(outline.Full...).Append(outline.Last...)
	last := window.NextSlice(w.Policy, w.Window, nil, f, window.Contents{Time: closing.UnixMilli() - 1})
	w.Window = window.Close(w.Policy, w.Window, last, f, window.Contents{Time: closing.Add(late).UnixMilli()}, w.revoking)
	w.Before, w.edge = w.edge, f.Edge()
	for i, h := range entered {
		w.entered.Store(w.Window.Head().Start+uint64(i), h.ID)
		w.entered.LoadOrStore(h.ID, w.Window.Number)
	}
	if w.revoking != nil {
		for _, o := range w.operators {
			w.must(o.log.StageRevocations(w.Window.Number, w.revoking))
		}
		w.revoking = nil
	}
	w.stage(bundles)
	w.publish(1, 2, 3)
}

func settle() { time.Sleep(5 * time.Second) }

// leave gives some operators the earlier release's write-ahead log as it is now.
func (w *world) leave(numbers ...int) {
	for _, number := range numbers {
		log, err := wal.Open(wal.Dir(datadir.Layout(w.operators[number-1].data).WAL), wal.Skip)
		w.must(err)
		w.must(log.Commit(w.written))
		w.must(log.Close())
	}
}

func (w *world) start(operators ...*operator) {
	for _, o := range operators {
		o.start()
	}
	settle()
}

func (o *operator) start() {
	w := o.world
	u, err := w.peers.Open(upgrade.Options{
		Self: o.number, Data: o.data, Disk: o.disk, Keys: message.NewKeyring(o.number, w.Keys[o.number-1]), Log: o.log, Logger: slog.New(slog.DiscardHandler),
		Mark: func() error { o.marked.Store(true); return nil },
		Served: func(_ context.Context, operator int) (uint64, error) {
			if windows, up := w.served[operator]; up {
				return windows, nil
			}
			return 0, os.ErrDeadlineExceeded
		},
		Entered: func(id request.ID, before uint64) (bool, error) {
			batch, ok := w.entered.Load(id)
			return ok && batch.(uint64) < before, nil
		},
	})
	w.must(err)
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	o.Upgrade, o.stop = u, func() { cancel(); running.Wait(); _ = u.Close() }
	running.Go(func() {
		if first, err := u.Start(ctx); err == nil {
			o.first.Store(first)
			_ = u.Run(ctx, o, o)
		} else if ctx.Err() == nil {
			w.Error(err)
		}
	})
	w.Cleanup(o.stop)
}

func (o *operator) Issue(r *request.Request, _ policy.Set, news func(slicer.Answer)) func() {
	o.issued.Store(r.Names[0], news)
	return func() { o.issued.Delete(r.Names[0]) }
}

func (o *operator) Amend(_ context.Context, a *policy.Amendment) error {
	o.amends.Store(a.Hash(), true)
	return nil
}

func (o *operator) Submit(job validate.Job) {
	if o.checked.Store(job.ID, job.Request); strings.HasPrefix(job.Request.Names[0], "bad") {
		job.Done(request.Refusal(request.Unauthorized, 0, "fresh"))
	} else {
		job.Done(request.Verdict{Checked: time.Now().Unix()})
	}
}

func has(m *sync.Map, key any) bool {
	_, ok := m.Load(key)
	return ok
}

func (o *operator) packs(h held) bool { return has(&o.issued, h.request.Names[0]) }

func (o *operator) pass(h held) verdict.Fact {
	return o.Desk(nil).Facts(o.log.Policy(), seal.Item{Request: h.request, ID: h.ID, Held: true}).Pass
}

// says returns a request's state, or else the error.
func (o *operator) says(h held) string {
	s, err := o.Status(h.ID)
	if err != nil {
		return err.Error()
	}
	return string(s.State)
}

var unknown = api.ErrUnknown.Error()

// sliced is an index of format 3 that knows only each entry's request.
type sliced struct {
	slicedriver.Origins
	world *world
}

func (sliced) Find(request.ID) ([]slicer.Entry, bool, error) { return nil, false, nil }
func (sliced) Repeats(request.ID) (*revocation.List, error)  { return nil, nil }
func (sliced) Gap() apply.Gap                                { return apply.Gap{} }

func (sliced) Parted(*revocation.List) []uint64 { return nil }
func (sliced) Whole() uint64                    { return 0 }
func (sliced) Listed(mtc.Hash) (bool, error)    { return false, nil }

func (s sliced) FindOld(id request.ID) ([]slicer.Entry, error) {
	if batch, ok := s.world.entered.Load(id); ok && s.world.unindexed == nil {
		return slicedriver.WithOldRevocations([]slicer.Entry{{Batch: batch.(uint64)}}, leapt{}.Whole(), s.world.operators[0].Log.Latest())
	}
	return nil, s.world.unindexed
}

func (s sliced) RequestOf(index uint64) (request.ID, bool, error) {
	found, _ := s.world.entered.Load(index)
	id, ok := found.(request.ID)
	return id, ok, nil
}

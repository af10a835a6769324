package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A world is a log, and what a write-ahead log that is never pruned would have.
type world struct {
	t      testing.TB
	policy *policy.Policy

	mu      sync.Mutex
	windows []*window.Signed
	changed chan struct{}
	stored  map[mtc.Hash][]byte
	peers   map[int]http.Handler
	want    map[request.ID][]Result
	serial  int
}

func newWorld(t testing.TB, period time.Duration) *world {
	p, _ := policytest.New(policy.Policy{Lifetime: 3, Period: period, WindowLength: 24}, 7)
	return &world{
		t: t, policy: p, changed: make(chan struct{}),
		stored: map[mtc.Hash][]byte{}, peers: map[int]http.Handler{}, want: map[request.ID][]Result{},
	}
}

func (w *world) Latest() *window.Signed {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.windows) == 0 {
		return nil
	}
	return w.windows[len(w.windows)-1]
}

func (w *world) Window(n uint64) (*window.Signed, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.windows[n] == nil {
		return nil, errors.New("not copied yet")
	}
	return w.windows[n], nil
}

// swap replaces a window, and returns the old one. Nil is one that is not copied yet.
func (w *world) swap(n uint64, with *window.Signed) *window.Signed {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.windows[n], with = with, w.windows[n]
	close(w.changed)
	w.changed = make(chan struct{})
	return with
}

func (w *world) Changed() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changed
}

func (w *world) read(name mtc.Hash) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stored[name] == nil {
		return nil, wal.ErrNotFound
	}
	return w.stored[name], nil
}

// outcomes returns first chances for new requests of batch t: by turns included and rejected.
func (w *world) outcomes(t uint64, count int) (outcomes []tally.Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(outcomes) < count {
		var requests []*request.Request
		for range min(count-len(outcomes), lane.MaxParcelRequests) {
			w.serial++
			requests = append(requests, lanetest.Request(t, w.serial))
		}
		name, body := lanetest.Parcel(t, requests...)
		w.stored[name] = body
		for i, r := range requests {
			o := tally.Outcome{ID: r.ID(w.policy), State: tally.Included, FirstChance: true, Parcel: name, Position: i, Entry: uint64(i)}
			if o.Yes = w.policy.Members(); i%2 == 1 {
				o.State, o.Finding = tally.Rejected, tally.Finding{No: []lane.Objection{{Operator: 3, Verdict: request.Verdict{Problem: request.CAA, Detail: "why"}}}}
			}
			outcomes = append(outcomes, o)
		}
	}
	return outcomes
}

// publish adds a batch, late by so much. Two liars date their signatures as they like.
func (w *world) publish(late time.Duration, outcomes ...tally.Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := uint64(len(w.windows))
	list := tally.NewList(w.policy, tally.Header{Batch: n}, outcomes)
	w.stored[list.Name] = list.Marshal()
	for _, page := range list.Pages {
		w.stored[page.Name] = page.Body
	}
	for _, o := range outcomes {
		w.want[o.ID] = append(w.want[o.ID], Result{n, o})
	}
	signed := &window.Signed{Window: &window.Window{Number: n, Outcomes: list.Name}}
	honest := uint64(w.policy.Close(n).Add(late).Unix())
	for _, at := range []uint64{n % 2 << 60, n % 2 << 60, honest, honest, honest} {
		signed.Signatures = append(signed.Signatures, window.Signature{Checkpoint: binary.BigEndian.AppendUint64(nil, at)})
	}
	w.windows = append(w.windows, signed)
	close(w.changed)
	w.changed = make(chan struct{})
}

// fill publishes batches of the given sizes, and then enough empty ones to close their requests.
func (w *world) fill(sizes ...int) {
	for _, size := range append(sizes, 0, 0, 0, 0, 0) {
		w.publish(0, w.outcomes(uint64(len(w.windows)), size)...)
	}
}

type link struct {
	*world
	to int
}

func (l link) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	h := l.peers[l.to]
	l.mu.Unlock()
	if h == nil {
		return nil, syscall.ECONNREFUSED
	}
	answer, mux := httptest.NewRecorder(), http.NewServeMux()
	mux.Handle(PeerPattern, h)
	mux.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func (w *world) setPeer(number int, h http.Handler) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peers[number] = h
}

func emptyWAL(mtc.Hash) ([]byte, error) { return nil, wal.ErrNotFound }

// start runs an operator's archive until stop is called or the test ends.
func (w *world) start(o Options) (a *Archive, stop func()) {
	if o.Dir == "" {
		o.Dir = w.t.TempDir()
	}
	o.Policy, o.Log, o.Logger = w.policy, w, slog.New(slog.DiscardHandler)
	o.Caller = func(r *http.Request) int { return len(r.Header.Get("From")) }
	o.Peer = func(to int) *http.Client { return &http.Client{Transport: link{w, to}} }
	a, err := Open(o)
	must(w.t, err)
	w.setPeer(o.Self, a)
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = a.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	w.t.Cleanup(stop)
	return a, stop
}

func find(a *Archive, id request.ID) (*request.Request, []Result, error) {
	r := a.NewReader()
	defer r.Close()
	return r.Find(id)
}

// expect checks that every request has its right answer, or else fails with the given error.
func (w *world) expect(a *Archive, failure error) {
	w.t.Helper()
	reader := a.NewReader()
	defer reader.Close()
	for id, want := range w.want {
		r, got, err := reader.Find(id)
		if !errors.Is(err, failure) || err == nil && (r == nil || r.ID(w.policy) != id || !reflect.DeepEqual(got, want)) {
			w.t.Fatalf("got %+v and %v, want %+v or %v", got, err, want, failure)
		}
	}
}

func settle() { time.Sleep(time.Minute) }

func TestOutcomesAreFoundAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		a, stop := w.start(Options{Self: 1, Read: w.read})
		// A request that comes at the end of its life, waits, and is entered twice.
		late := w.outcomes(0, 1)[0]
		w.publish(0, w.outcomes(0, 1200)...)
		w.publish(0)
		for _, state := range []tally.State{tally.Waiting, tally.Included, tally.Waiting, tally.Included} {
			late.State = state
			w.publish(0, late)
			late.FirstChance = false
		}
		settle()
		w.expect(a, nil)
		if r, results, err := find(a, request.ID{35: 1}); r != nil || results != nil || err != nil {
			t.Errorf("a request that was never made gives %v, %v and %v", r, results, err)
		}
		stop()
		a, _ = w.start(Options{Self: 1, Dir: a.Dir, Read: emptyWAL})
		settle()
		w.expect(a, nil)
	})
}

func TestWriteAheadLogIsKeptUntilTheListIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		var full atomic.Bool
		a, _ := w.start(Options{Self: 1, Read: w.read, Disk: func(path string, flag int, perm fs.FileMode) (disk.File, error) {
			if full.Load() {
				return nil, syscall.ENOSPC
			}
			return disk.Disk(nil).Open(path, flag, perm)
		}})
		full.Store(true)
		w.fill(make([]int, 10)...)
		w.fill(3)
		settle()
		if a.Copied() || a.Err() == nil {
			t.Errorf("with a full disk Copied is %t, and it says %v", a.Copied(), a.Err())
		}
		w.expect(a, ErrNotYet)
		full.Store(false)
		settle()
		if !a.Copied() || a.Err() != nil {
			t.Errorf("with room Copied is %t, and it says %v", a.Copied(), a.Err())
		}
		w.expect(a, nil)
	})
}

// slice adds batches of format 3, after those that have lists.
func (w *world) slice(boundary uint64, batches int) {
	for range batches {
		w.publish(0)
		last := *w.Latest()
		last.Window = &window.Window{Format: window.Format3, Number: last.Number, Boundary3: boundary}
		w.swap(last.Number, &last)
	}
}

func TestListsOutliveTheirFormatForAsLongAsEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.publish(0, w.outcomes(0, 10)...)
		w.slice(1, 100)
		kept, _ := w.start(Options{Self: 1, Read: w.read})
		emptied, _ := w.start(Options{Self: 2, Read: emptyWAL})
		settle()
		for _, a := range []*Archive{kept, emptied} {
			w.expect(a, nil)
			if _, results, err := find(a, request.ID{35: 1}); results != nil || err != nil || a.Missing() > 0 {
				t.Errorf("a request that was never made gives %v and %v, and %d lists are missing", results, err, a.Missing())
			}
		}
		w.slice(1, 80)
		settle()
		w.expect(kept, ErrGone)
	})
}

func TestSlowPeerDoesNotStayFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.fill(1, 1, 1, 1, 1)
		full, _ := w.start(Options{Self: 2, Read: w.read})
		settle()
		for peer := 2; peer <= 7; peer++ {
			w.setPeer(peer, full)
		}
		w.setPeer(3, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) { // the first that operator 1 asks
			time.Sleep(turnTime - time.Second)
			full.ServeHTTP(answer, r)
		}))
		a, _ := w.start(Options{Self: 1, Read: emptyWAL})
		if settle(); a.Missing() > 0 {
			t.Errorf("%d lists are missing", a.Missing())
		}
	})
}

// changing returns a peer that changes what h sends.
func changing(h http.Handler, change func([]byte) []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		honest := httptest.NewRecorder()
		h.ServeHTTP(honest, r)
		_, _ = w.Write(change(honest.Body.Bytes()))
	})
}

func replacing(old, with string) func([]byte) []byte {
	return func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(old), []byte(with)) }
}

func TestLostDiskBelievesNoLiar(t *testing.T) {
	for name, lie := range map[string]func(w *world, honest *Archive) http.Handler{
		"changed reason": func(_ *world, h *Archive) http.Handler { return changing(h, replacing("why", "how")) },
		"changed name":   func(_ *world, h *Archive) http.Handler { return changing(h, replacing("site", "evil")) },
		"cut short": func(_ *world, h *Archive) http.Handler {
			return changing(h, func(b []byte) []byte { return b[:len(b)/3] })
		},
		"has nothing": func(*world, *Archive) http.Handler { return hasNothing },
		"another list": func(_ *world, h *Archive) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.SetPathValue("batch", "4")
				h.ServeHTTP(w, r)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, time.Hour)
				w.fill(600, 5)
				honest, _ := w.start(Options{Self: 2, Read: w.read})
				w.setPeer(2, nil)
				w.setPeer(3, lie(w, honest))
				w.setPeer(4, lie(w, honest))
				w.start(Options{Self: 5, Read: emptyWAL})
				a, _ := w.start(Options{Self: 1, Read: emptyWAL})
				time.Sleep(2 * time.Second)
				w.expect(a, ErrNotYet)
				w.setPeer(2, honest)
				time.Sleep(2 * time.Second)
				w.expect(a, nil)
			})
		})
	}
}

var hasNothing = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) })

func TestListThatNobodyKeptIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.fill(3)
		for peer := 2; peer <= 5; peer++ {
			w.setPeer(peer, hasNothing)
		}
		a, _ := w.start(Options{Self: 1, Read: emptyWAL})
		settle()
		w.expect(a, ErrGone)
		w.start(Options{Self: 7, Read: w.read})
		for range 7 { // Owners who ask make it look again, a list at a time.
			for id := range w.want {
				_, _, _ = find(a, id)
			}
			settle()
		}
		w.expect(a, nil)
	})
}

func TestDamageIsNamedAndRepaired(t *testing.T) {
	zero := func(from, to func(size int) int) func([]byte) []byte {
		return func(b []byte) []byte { clear(b[from(len(b)):to(len(b))]); return b }
	}
	front := func(n int) func(int) int { return func(int) int { return n } }
	back := func(n int) func(int) int { return func(size int) int { return size - n } }
	for name, c := range map[string]struct {
		damage func([]byte) []byte
		alone  bool // it needs no peer
	}{
		"a page":    {damage: zero(front(4096), front(8192))},
		"a request": {damage: replacing("site1.", "site2.")},
		"the index": {damage: zero(back(4000), back(2000)), alone: true},
		"the table": {damage: zero(back(900), back(trailerSize))},
		"cut short": {damage: func(b []byte) []byte { return b[:len(b)-1] }},
		"empty":     {damage: func([]byte) []byte { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, time.Hour)
				w.fill(600)
				peer, _ := w.start(Options{Self: 2, Read: w.read})
				a, _ := w.start(Options{Self: 1, Read: emptyWAL})
				settle()
				w.setPeer(2, nil)
				must(t, Check(a.Dir))
				good, err := os.ReadFile(pathOf(a.Dir, 0))
				must(t, errors.Join(err, os.WriteFile(pathOf(a.Dir, 0), c.damage(bytes.Clone(good)), 0o600)))
				if err := Check(a.Dir); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), pathOf(a.Dir, 0)) {
					t.Errorf("the check gives %v", err)
				}
				for id, want := range w.want {
					if _, got, err := find(a, id); !errors.Is(err, ErrNotYet) && !reflect.DeepEqual(got, want) {
						t.Fatalf("got %+v and %v", got, err)
					}
				}
				if !c.alone {
					if settle(); !errors.Is(a.Err(), ErrDamaged) {
						t.Errorf("health would say %v", a.Err())
					}
					w.setPeer(2, peer)
				}
				settle()
				w.expect(a, nil)
				must(t, errors.Join(a.Err(), Check(a.Dir)))
			})
		})
	}
}

func TestScrubFindsWhatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.fill(3)
		a, _ := w.start(Options{Self: 1, Read: w.read})
		settle()
		must(t, os.Truncate(pathOf(a.Dir, 0), 10))
		time.Sleep(7 * scrubPause)
		must(t, Check(a.Dir))
	})
}

func TestWeekRunsFromPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, outage, week = 2 * time.Hour, 20, 7 * 12
		w := newWorld(t, period)
		a, _ := w.start(Options{Self: 1, Read: w.read})
		w.publish(outage*period, w.outcomes(0, 2)...)
		for n := 1; n <= outage+week; n++ {
			w.publish(time.Duration(max(outage-n, 0)) * period)
			synctest.Wait()
		}
		settle()
		w.expect(a, nil)

		// Without the window that dates them, the lists before are not called gone.
		dating := w.swap(outage-1, nil)
		newcomer, _ := w.start(Options{Self: 2, Read: emptyWAL})
		settle()
		w.expect(newcomer, ErrNotYet)
		w.swap(outage-1, dating)
		settle()
		w.expect(newcomer, nil)

		w.fill(make([]int, 8)...)
		settle()
		w.expect(a, ErrGone)
		if batches, _ := batchesIn(a.Dir); len(batches) > week+2+int(w.policy.Lifetime)+2 {
			t.Errorf("%d files are kept", len(batches))
		}
	})
}

// Whatever a peer sends or a disk has, an answer is right or there is none.
func FuzzSources(f *testing.F) {
	w := newWorld(f, time.Hour)
	w.fill(20)
	a, err := Open(Options{Policy: w.policy, Dir: f.TempDir(), Log: w, Read: w.read, Logger: slog.New(slog.DiscardHandler)})
	must(f, err)
	must(f, a.copyUpTo(f.Context(), 5))
	good, err := os.ReadFile(pathOf(a.Dir, 0))
	must(f, err)
	stored, err := openFile(a.Dir, 0)
	must(f, err)
	var stream bytes.Buffer
	must(f, errors.Join(a.send(f.Context(), &stream, a.serving[0], stored, 0), stored.Close()))
	f.Add(good)
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		must(t, os.WriteFile(pathOf(a.Dir, 0), data, 0o600))
		j, from := &job{Archive: a, name: w.windows[0].Outcomes}, io.Reader(bytes.NewReader(data))
		defer j.close()
		if j.drain(t.Context().Err, untrusted{w.policy, func(int) ([]byte, error) { return readSection(from) }, nil}) == nil {
			must(t, j.finish(t.Context()))
		}
		for id, want := range w.want {
			clear(a.gaps)
			if _, got, err := find(a, id); err == nil && !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v", got)
			}
		}
	})
}

func BenchmarkArchive(b *testing.B) {
	const size = 250_000
	w := newWorld(b, time.Hour)
	w.fill(size)
	a, err := Open(Options{Policy: w.policy, Dir: b.TempDir(), Log: w, Read: w.read})
	must(b, err)
	must(b, a.copyUpTo(b.Context(), 5))
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			must(b, os.Remove(pathOf(a.Dir, 0)))
			_, err := a.copy(b.Context(), 0)
			must(b, err)
		}
		info, err := os.Stat(pathOf(a.Dir, 0))
		must(b, err)
		b.ReportMetric(float64(info.Size())/size, "bytes/outcome")
	})
	b.Run("find", func(b *testing.B) {
		for b.Loop() {
			for id := range w.want {
				_, _, err := find(a, id)
				must(b, err)
				break
			}
		}
	})
}

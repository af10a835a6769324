package observe

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// notesInterval is the time between writes of notes, and between tries at a failing disk.
	notesInterval = 500 * time.Millisecond
	// maxNotes bounds the memory that a stalled disk can cost in notes.
	maxNotes = 64 << 20
)

// A Yes waits for its evidence to be on disk.
type Yes interface {
	// Evidence returns the batch in which the request was made, and what was
	// seen. It returns no observations if the yes is no longer wanted.
	Evidence() (batch uint64, seen []*Observation)
	// Kept says that the evidence is synced. It must not block.
	Kept()
}

// A Writer stores observations. It is safe for concurrent use.
type Writer struct {
	files   *files // belongs to Run
	gap     time.Duration
	log     *slog.Logger
	wake    chan struct{}
	lost    atomic.Uint64
	failing atomic.Bool

	mu       sync.Mutex
	yeses    []Yes
	notes    map[uint64][]*Observation // by batch
	buffered int                       // the size of notes

	unwritten map[uint64][]*Observation // part of the last write, if that failed; only Run touches it
}

// Open returns a Writer for dir, in which notes may take budget bytes. domain returns a hash of
// a name's registered domain, which strangers cannot predict.
func Open(d disk.Disk, dir string, p *policy.Policy, budget int64, domain func(name string) uint64, log *slog.Logger) (*Writer, error) {
	files, err := openFiles(d, dir, p, budget, domain)
	if err != nil {
		return nil, err
	}
	if err := files.recover(); err != nil {
		log.Error("old observations are damaged, or cannot be written", "error", err)
	}
	return &Writer{
		files: files, gap: min(max(p.Period/600, 10*time.Millisecond), 50*time.Millisecond), log: log,
		wake: make(chan struct{}, 1), notes: make(map[uint64][]*Observation),
	}, nil
}

// Keep queues a yes. If the disk fails, the yes waits until it works again.
func (w *Writer) Keep(yes Yes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.yeses = append(w.yeses, yes); len(w.yeses) == 1 {
		pace.Wake(w.wake)
	}
}

// Note queues an observation on which no yes rests, of a request that was made in
// the given batch. It keeps o, since encoding many together is much cheaper.
func (w *Writer) Note(batch uint64, o *Observation) {
	o = o.within(noteRoom)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buffered > maxNotes {
		w.lost.Add(1)
		return
	}
	w.notes[batch] = append(w.notes[batch], o)
	w.buffered += o.size()
}

// LimitNotes sheds the oldest notes beyond so many bytes, while that is under their budget.
func (w *Writer) LimitNotes(bytes int64) { w.files.shed.Store(max(w.files.budget-bytes, 0)) }

// Usage returns the bytes on disk, and how many notes could not be written.
func (w *Writer) Usage() (size int64, lost uint64) { return w.files.size.Load(), w.lost.Load() }

// Failing reports whether the last write of evidence failed.
func (w *Writer) Failing() bool { return w.failing.Load() }

// Run writes until ctx ends, and then writes the notes that are left. A yes after
// a quiet spell is synced at once, and those that follow share their syncs.
func (w *Writer) Run(ctx context.Context) {
	defer w.files.close()
	tick := time.NewTicker(notesInterval)
	defer tick.Stop()
	for {
		select {
		case <-w.wake:
			w.writeEvidence()
			pace.For(ctx, w.gap)
		case <-tick.C:
			w.writeNotes()
			if w.Failing() {
				w.writeEvidence()
			}
		case <-ctx.Done():
			w.writeNotes()
			return
		}
	}
}

func (w *Writer) writeEvidence() {
	w.mu.Lock()
	yeses := w.yeses
	w.yeses = nil
	w.mu.Unlock()
	evidence := make(map[uint64][]*Observation)
	yeses = slices.DeleteFunc(yeses, func(yes Yes) bool {
		batch, seen := yes.Evidence()
		if len(seen) > 0 {
			evidence[batch] = append(evidence[batch], seen...)
		}
		return len(seen) == 0
	})
	if len(evidence) == 0 {
		evidence = w.unwritten // No yes waits for it any more, but only a write shows that the disk is mended.
	}
	w.unwritten = nil
	for batch, seen := range evidence {
		if err := w.files.append(series{batch: batch}, seen); err != nil {
			w.unwritten = map[uint64][]*Observation{batch: seen[:1]}
			w.putBack(yeses, err)
			return
		}
	}
	if w.failing.Swap(false) && len(yeses) > 0 {
		w.log.Info("observations are being written again")
	}
	for _, yes := range yeses {
		yes.Kept()
	}
}

func (w *Writer) putBack(yeses []Yes, err error) {
	if !w.failing.Swap(true) {
		w.log.Error("observations cannot be written, so this operator says yes to nothing", "error", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.yeses = append(yeses, w.yeses...)
}

func (w *Writer) writeNotes() {
	w.mu.Lock()
	notes := w.notes
	w.notes, w.buffered = make(map[uint64][]*Observation), 0
	w.mu.Unlock()
	for batch, seen := range notes {
		if w.Failing() || w.files.append(series{batch: batch, notes: true}, seen) != nil {
			w.lost.Add(uint64(len(seen)))
		}
	}
	if err := w.files.prune(); err != nil {
		w.log.Error("old observations cannot be removed", "error", err)
	}
}

// Published says how many windows the log has.
func (w *Writer) Published(windows uint64) { w.files.windows.Store(windows) }

// Follow takes a policy that has come into force, whose lifetime may be another.
func (w *Writer) Follow(p *policy.Policy) { w.files.policy.Store(p) }

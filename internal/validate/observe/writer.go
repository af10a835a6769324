package observe

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/policy"
)

const (
	flushInterval = 500 * time.Millisecond
	// maxBuffered bounds the memory that a stalled disk can cost.
	maxBuffered = 64 << 20
	// filesInBudget sets the size of a file, and so how much is pruned at a time.
	filesInBudget = 16
	// window is how far back compression looks, and what a reader must hold.
	window = 128 << 10
)

// A Writer stores observations within a disk budget. It is safe for concurrent use.
type Writer struct {
	dir    string
	policy *policy.Policy
	budget int64
	log    *slog.Logger
	size   atomic.Int64
	lost   atomic.Uint64

	mu       sync.Mutex
	pending  map[uint64][]*Observation // by batch
	buffered int

	// These belong to Run.
	text    bytes.Buffer
	encoder *zstd.Encoder
	files   []*file          // oldest first
	current map[uint64]*file // by batch: those that may be appended to
	failing bool
}

// Open returns a Writer that keeps at most budget bytes in dir.
func Open(dir string, p *policy.Policy, budget int64, log *slog.Logger) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	files, err := listFiles(dir)
	if err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithSingleSegment(false))
	if err != nil {
		return nil, err
	}
	w := &Writer{
		dir: dir, policy: p, budget: budget, log: log, encoder: encoder, files: files,
		pending: make(map[uint64][]*Observation), current: make(map[uint64]*file),
	}
	for _, f := range files {
		w.size.Add(f.size)
	}
	return w, nil
}

// Add queues an observation of a request that was made in the given batch. It never
// waits for the disk. It keeps o, since encoding many together is much cheaper.
func (w *Writer) Add(batch uint64, o *Observation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buffered > maxBuffered {
		w.lost.Add(1)
		return
	}
	w.pending[batch] = append(w.pending[batch], o)
	w.buffered += o.size()
}

// Usage returns the bytes on disk, and how many observations could not be written.
func (w *Writer) Usage() (size int64, lost uint64) { return w.size.Load(), w.lost.Load() }

// Run writes until ctx ends, and then writes what is left.
func (w *Writer) Run(ctx context.Context) {
	tick := time.NewTicker(flushInterval)
	defer tick.Stop()
	for running := true; running; w.flush() {
		select {
		case <-tick.C:
		case <-ctx.Done():
			running = false
		}
	}
}

func (w *Writer) flush() {
	w.mu.Lock()
	pending := w.pending
	w.pending, w.buffered = make(map[uint64][]*Observation), 0
	w.mu.Unlock()
	for batch, observations := range pending {
		w.text.Reset()
		lines := json.NewEncoder(&w.text)
		for _, o := range observations {
			if lines.Encode(o) != nil {
				w.lost.Add(1)
			}
		}
		err := w.write(batch, w.encoder.EncodeAll(w.text.Bytes(), nil))
		if err != nil {
			w.lost.Add(uint64(len(observations)))
			if !w.failing {
				w.log.Error("observations are being lost", "error", err)
			}
		}
		w.failing = err != nil
	}
	w.prune()
}

func (w *Writer) write(batch uint64, frame []byte) error {
	f := w.current[batch]
	if f == nil || f.size > w.budget/filesInBudget {
		f = &file{batch: batch, stamp: time.Now().UnixNano()}
	}
	delete(w.current, batch)
	out, err := os.OpenFile(f.path(w.dir), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if at, listed := slices.BinarySearchFunc(w.files, f, byAge); !listed {
		w.files = slices.Insert(w.files, at, f)
	}
	n, err := out.Write(frame)
	f.size += int64(n)
	w.size.Add(int64(n))
	if err = cmp.Or(err, out.Close()); err == nil || n == 0 {
		w.current[batch] = f
	}
	return err
}

// prune removes the oldest files while they are over budget or of no live certificate.
func (w *Writer) prune() {
	for len(w.files) > 0 {
		f := w.files[0]
		if w.size.Load() <= w.budget && time.Now().Before(w.policy.NotAfter(f.batch+w.policy.Lifetime)) {
			return
		}
		if err := os.Remove(f.path(w.dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			w.log.Error("old observations cannot be removed", "error", err)
		}
		if w.current[f.batch] == f {
			delete(w.current, f.batch)
		}
		w.files = w.files[1:]
		w.size.Add(-f.size)
	}
}

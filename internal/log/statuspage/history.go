package statuspage

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// sampleBundles is how many bundles of a batch are read to see who validated
// it. Reading them all would take minutes after each restart.
const sampleBundles = 4

// lateAfter is in seconds. Times are rounded down to one, and clocks differ.
const lateAfter = 2

// A summary is what the overview shows of one batch.
type summary struct {
	Number, Size uint64
	held         policy.Set // the signatures on its own window; none if that is not held
	signers      policy.Set // those of them that were made before the next window
	late         policy.Set // those of the signers that came well after the quorum
	// Within bounds the time from the close to the quorum's last signature. It
	// is in whole seconds, and zero if the window is not held.
	Within time.Duration

	signedIn [policy.MaxOperator + 1]int32 // likewise for each of the signers, in seconds

	heldUp bool       // it was overdue
	absent policy.Set // then, by the operators' word

	sampled   int                         // entries
	validated [policy.MaxOperator + 1]int // of those, by operator
}

// A history remembers the summaries of the live batches. All that they say is
// read from the log, so a new mirror shows the same past as an operator.
type history struct {
	store *logstore.Store

	mu    sync.Mutex
	known map[uint64]summary
}

// of returns a summary of each batch of w, oldest first.
func (h *history) of(w *window.Signed) []summary {
	h.mu.Lock()
	defer h.mu.Unlock()
	summaries, known := make([]summary, len(w.Batches)), make(map[uint64]summary, len(w.Batches))
	var reads errgroup.Group // The first viewer after a start waits for them all.
	reads.SetLimit(4)
	for i, head := range w.Batches {
		n, s := w.First()+uint64(i), &summaries[i]
		*s = h.known[n]
		s.Number, s.Size = n, head.Size()
		if h.store.WindowSigners(n) != s.held {
			reads.Go(func() error { h.readWindow(s); return nil })
		}
		if s.sampled == 0 && s.Size > 0 {
			reads.Go(func() error { h.sample(s); return nil })
		}
	}
	_ = reads.Wait() // None fails.
	for _, s := range summaries {
		known[s.Number] = s
	}
	h.known = known
	return summaries
}

// readWindow takes the publication time from the checkpoint cosignatures, which
// begin with the second in which they were made. What the store cannot read
// now is left blank, and tried again for the next viewer.
func (h *history) readWindow(s *summary) {
	p := h.store.Policy()
	w, err := h.store.Window(s.Number)
	if err != nil || len(w.Signatures) < p.Quorum {
		return
	}
	var times []uint64
	for _, signature := range w.Signatures {
		// One that signed the window after a later one gave no time, and was away.
		if at := binary.BigEndian.Uint64(signature.Checkpoint); at != 0 {
			times, s.signers = append(times, at), s.signers.With(signature.Operator)
		}
	}
	if len(times) == 0 {
		return
	}
	slices.Sort(times)
	const longest = 1 << 30 // seconds; a lying signer can write any time
	quorumAt := times[min(p.Quorum, len(times))-1]
	within := func(at uint64) int32 { return int32(min(max(int64(at)-p.Close(s.Number).Unix(), 0), longest)) + 1 }
	for _, signature := range w.Signatures {
		at := binary.BigEndian.Uint64(signature.Checkpoint)
		if s.signedIn[signature.Operator] = within(at); at > quorumAt && at-quorumAt > lateAfter {
			s.late = s.late.With(signature.Operator)
		}
	}
	s.held, s.Within = w.Signers(), time.Duration(within(quorumAt))*time.Second
}

// sample counts the validators in a few bundles, spread evenly over the batch.
func (h *history) sample(s *summary) {
	batch, err := h.store.OpenBatch(s.Number)
	if err != nil {
		return
	}
	defer batch.Close()
	var decoder bundle.Decoder
	total := bundle.Count(batch.Head)
	picks := min(total, sampleBundles)
	for pick := range picks {
		data, err := batch.Append(nil, pick*total/picks)
		if err != nil {
			return
		}
		contents, err := decoder.Decode(data)
		if err != nil {
			return
		}
		for _, b := range contents.Entries {
			if entry, err := mtc.ParseEntry(b); err == nil {
				s.sampled++
				for operator := range policy.Set(entry.Validators).All() {
					s.validated[operator]++
				}
			}
		}
	}
}

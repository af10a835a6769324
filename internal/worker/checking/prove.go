package checking

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/request"
)

const (
	// proveWait is how long the core waits for a worker before it checks proofs itself.
	proveWait = time.Second
	// maxAsked is the bytes of proofs and finalize calls that workers may have at once. Clients
	// and peers choose how many there are, and a link that has too much queued breaks.
	maxAsked = 8 << 20
)

// Prove has the least busy worker check some requests' proofs, as proof.Check would. It
// returns nil if there is none with room, or none answers in time.
func (w *Workers) Prove(requests []*request.Request) []error {
	r, size := w.leastBusy(), 0
	for _, req := range requests {
		size += req.Size()
	}
	if r == nil || size > link.MaxItem*3/4 || !w.asked.TryAcquire(int64(size)) {
		return nil
	}
	defer w.asked.Release(int64(size))
	t := &task{Prove: make([][]byte, len(requests))}
	for i, req := range requests {
		t.Prove[i] = req.Append(nil)
	}
	reasons := r.ask(t, len(requests))
	if len(reasons) != len(requests) {
		return nil
	}
	errs := make([]error, len(requests))
	for i, reason := range reasons {
		if reason != "" {
			errs[i] = errors.New(request.Printable(reason, request.MaxDetailSize))
		}
	}
	return errs
}

// VerifyFinalize returns the key that a worker gets from acme.VerifyFinalize, or nil if none does in time.
func (w *Workers) VerifyFinalize(body, key []byte, names []string) (subject []byte) {
	r, size := w.leastBusy(), len(body)+len(key)
	for _, name := range names {
		size += len(name)
	}
	if r == nil || !w.asked.TryAcquire(int64(size)) {
		return nil
	}
	defer w.asked.Release(int64(size))
	if answer := r.ask(&task{Finalize: &finalize{body, key, names}}, 1); len(answer) == 1 && answer[0] != "" {
		return []byte(answer[0])
	}
	return nil
}

func (w *Workers) leastBusy() (r *remote) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, other := range w.present {
		if !other.late.Load() && (r == nil || other.proving.Load() < r.proving.Load()) {
			r = other
		}
	}
	return r
}

// ask returns the worker's answer to a task of so many proofs, or nil if none comes in time.
func (r *remote) ask(t *task, proofs int) []string {
	r.proving.Add(int64(proofs))
	defer r.proving.Add(-int64(proofs))
	answer := make(chan []string, 1)
	r.mu.Lock()
	if r.proofs == nil {
		r.mu.Unlock()
		return nil
	}
	r.last++
	t.ID, r.proofs[r.last] = r.last, answer
	r.mu.Unlock()
	r.link.Send(t)

	select {
	case reasons := <-answer:
		return reasons
	case <-time.After(proveWait):
		r.late.Store(true) // first, since the answer may be coming just now
		if r.takeProof(t.ID) == nil {
			r.late.Store(false)
		}
		return nil
	}
}

func (r *remote) takeProof(id uint64) chan<- []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer := r.proofs[id]
	delete(r.proofs, id)
	return answer
}

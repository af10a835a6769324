package validate

import (
	"time"

	"github.com/lantern-trust/lantern/request"
)

// findings are what the names of an order have shown so far. An owner should not find its faults
// one request at a time, so a no waits a moment for the names that are under way, and blames all that fail.
type findings struct {
	failed  map[uint8]bool   // by index, for each name that has passed or has failed for good: which it did
	refusal *request.Verdict // the final no, while it waits
}

// found notes the end of a name's last attempt.
func (o *order) found(index uint8, failed bool) {
	if len(o.names) == 1 {
		return
	}
	o.mu.Lock()
	if o.findings.failed == nil {
		o.findings.failed = make(map[uint8]bool)
	}
	o.findings.failed[index] = failed
	ready := o.findings.refusal != nil && o.allFound()
	o.mu.Unlock()
	if ready {
		o.settleRefusal()
	}
}

// fail takes a name's final no. It starts no further name.
func (o *order) fail(verdict request.Verdict) {
	o.mu.Lock()
	first := o.findings.refusal == nil
	if first {
		o.findings.refusal = &verdict
	}
	o.mu.Unlock()
	if o.found(verdict.Name, true); len(o.names) == 1 {
		o.settleRefusal()
	} else if first && !o.over.Load() {
		time.AfterFunc(o.v.linger(), o.settleRefusal)
	}
}

// allFound reports whether every name that was queued has its result. It needs mu.
func (o *order) allFound() bool { return len(o.findings.failed) >= int(o.queued.Load()) }

// refused reports whether a final no is waiting.
func (o *order) refused() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.findings.refusal != nil
}

func (o *order) settleRefusal() {
	o.mu.Lock()
	verdict := *o.findings.refusal
	for index, failed := range o.findings.failed {
		if failed && index != verdict.Name {
			verdict.Others = verdict.Others.With(index)
		}
	}
	o.mu.Unlock()
	o.settle(verdict)
}

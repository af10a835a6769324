package validate

import (
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

// A delay is what a host that throttles adds to a challenge's deadline.
type delay struct {
	host atomic.Uint64 // that its name waits for, while it has failed in no other way
	by   atomic.Int64
	tell func() // may be nil
}

// due returns when a challenge's verdict is.
func (o *order) due() time.Time { return o.deadline.Add(time.Duration(o.delay.by.Load())) }

// postpone leaves a challenge time for a visit after a wait, as far as it may be postponed.
func (o *order) postpone(wait time.Duration) {
	if by := min(time.Since(o.deadline)+wait+o.timeout+o.v.linger(), line.HostPatience); o.isChallenge() && int64(by) > o.delay.by.Load() {
		o.delay.by.Store(int64(by))
	}
}

func (o *order) expireAtDeadline() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expiry = time.AfterFunc(time.Until(o.due()), o.expire)
}

// expire gives a challenge the verdict that it has so far, unless its host is still working towards it.
func (o *order) expire() {
	if o.v.service(o.delay.host.Load()) >= schedule.Serving {
		o.postpone(0)
	}
	if time.Now().Before(o.due()) && !o.over.Load() {
		if o.expireAtDeadline(); o.delay.tell != nil {
			o.delay.tell()
		}
		return
	}
	verdict := request.Verdict{Problem: request.ServerInternal, Detail: "this operator could not check the name in time"}
	o.mu.Lock()
	if o.passing != nil {
		verdict = *o.passing
	}
	o.mu.Unlock()
	o.settle(verdict)
}

package faulty

import (
	"time"

	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// dating dates each yes by the operator's wrong clock, as a machine would that had
// only that one. The validator's own timers keep the true time.
type dating struct {
	operator.Validator
	*faults
}

func (d dating) Submit(job validate.Job) {
	done := job.Done
	job.Done = func(v request.Verdict) {
		if v.Checked != 0 {
			v.Checked += int64(d.settings().ClockOffset / time.Second)
		}
		done(v)
	}
	d.Validator.Submit(job)
}

package faulty

import (
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/validate"
)

// A validator may be slow, or may not check at all.
type validator struct {
	operator.Validator
	*faults
}

func (v validator) Submit(job validate.Job) {
	if v.liar != nil {
		if verdict, lying, silent := v.liar.Verdict(job.Request.Batch); lying {
			if !silent {
				job.Done(verdict)
			}
			return
		}
	}
	if delay := v.settings().ValidationDelay; delay > 0 {
		time.AfterFunc(delay, func() { v.Validator.Submit(job) })
		return
	}
	v.Validator.Submit(job)
}

// challenges is to an ACME order's challenges what validator is to requests.
type challenges struct {
	runner.Validator
	*faults
}

func (v challenges) SubmitChallenge(c validate.Challenge) {
	if v.liar != nil {
		if verdict, lying, silent := v.liar.Verdict(c.Batch); lying {
			if !silent {
				c.Done(verdict)
			}
			return
		}
	}
	delay := v.settings().ValidationDelay
	c.Deadline = c.Deadline.Add(delay)
	time.AfterFunc(delay, func() { v.Validator.SubmitChallenge(c) })
}

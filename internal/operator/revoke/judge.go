// Package revoke gives an operator's own verdict on a revocation, and refuses early
// a key that has been listed. The last word on such a key is package verdict's.
//
// A verdict rests on the operator's log and its [Origins], both of which
// are checked against signed heads, so no peer can sway it. While either lacks
// what a verdict needs, the operator waits and does not say no.
package revoke

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// retryPause is the time between two looks at the jobs that have to wait.
const retryPause = 200 * time.Millisecond

// Options are the parts of an operator that a Judge works with.
type Options struct {
	Log      *logstore.Store
	Names    *nameindex.Index // may be nil
	Origins  Origins
	Accounts account.Keeper
	Orders   order.Storage
	Board    *Board
	// Validate gives the verdict on a request's names and account.
	Validate func(validate.Job)
	Now      func() time.Time
	Logger   *slog.Logger
}

// A Judge is safe for concurrent use.
type Judge struct {
	Options
	queues     *queues
	complaints rate.Sometimes
	negations  atomic.Pointer[[]negation]
}

// New returns a judge. Only while Run runs does it decide revocations.
func New(o Options) *Judge {
	return &Judge{Options: o, queues: newQueues(), complaints: rate.Sometimes{Interval: time.Minute}}
}

// Submit takes any request whose proof has been verified. It never blocks.
func (j *Judge) Submit(job validate.Job) {
	if job.Request.Revocation != nil {
		j.queues.add(job.Door, task{job.Need, func() error { return j.decide(job) }})
		return
	}
	if v := j.ScreenSubject(job.Request.Key); !v.Yes() {
		job.Done(v)
		return
	}
	if j.ScreenKey(job.Request.Account).Final {
		job.Done(verdict.ListedAccount())
		return
	}
	j.Validate(job)
}

// isListed reports whether a list, or a slice since the last, has the key with a hash.
// It fails if it finds none, and this operator lacks some of them.
func (j *Judge) isListed(key mtc.Hash) (bool, error) {
	slices, closed := j.Origins.Slices(), order.NextBatch(j.Log)
	if slices != nil {
		if slices.Listed(key) {
			return true, nil
		}
		_, open := slices.Last()
		closed = max(closed, max(open, 1)-1) // The slices still have the batch whose window is being signed.
	}
	if closed > 0 {
		if listed, err := j.Log.KeyListed(key, closed-1); listed || err != nil {
			return listed, err
		}
	}
	if slices == nil {
		return false, logstore.ErrNotYet
	}
	return false, nil
}

// ScreenSubject refuses early a key that is to be certified. It passes one of which it cannot tell, since the endorsers look again.
func (j *Judge) ScreenSubject(spki []byte) request.Verdict {
	if err := rules.OneForm(spki); err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	if v := j.ScreenKey(spki); v.Final {
		return v
	}
	return request.Verdict{}
}

// ScreenKey refuses, for a front door, a key that is listed in any form. A no that is not final means that it cannot tell.
func (j *Judge) ScreenKey(spki []byte) request.Verdict {
	switch listed, err := rules.AnyListed(j.isListed, spki); {
	case listed:
		return request.Refusal(request.BadPublicKey, 0, "the key has been revoked as compromised; make a new key")
	case err != nil:
		return request.Verdict{Problem: request.ServerInternal, Detail: "this operator is fetching the lists of compromised keys"}
	}
	return request.Verdict{}
}

// Screen is a front door's verdict on a revocation, short of any challenge. A no
// that is not final means "try later".
func (j *Judge) Screen(r *request.Request) request.Verdict {
	verdict, err := j.examine(r)
	if waitsForAccount(err) {
		return request.Verdict{Problem: request.ServerInternal, Detail: err.Error()}
	} else if err != nil {
		j.note(err)
		return request.Verdict{Problem: request.ServerInternal, Detail: excuse(err)}
	}
	return verdict
}

func (j *Judge) decide(job validate.Job) error {
	verdict, err := j.examine(job.Request)
	switch {
	case err != nil:
	case !verdict.Yes():
		job.Done(verdict)
	case job.Request.Method.IsChallenge():
		j.Validate(job)
	default:
		job.Done(request.Verdict{Checked: j.Now().Unix()})
	}
	return err
}

// Run works until ctx ends, and then returns nil. It uses one core, whatever comes.
func (j *Judge) Run(ctx context.Context) error {
	j.queues.run(ctx, j.note)
	return nil
}

// note logs why a verdict has to wait, unless that is in the course of things.
func (j *Judge) note(err error) {
	if !errors.Is(err, archive.ErrNotYet) && !errors.Is(err, logstore.ErrNotYet) && !waitsForAccount(err) {
		j.complaints.Do(func() { j.Logger.Warn("a revocation has to wait for its verdict", "error", err) })
	}
}

package validate

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/request"
)

// A keyTest is the slow test that is due for one or both of a request's keys.
type keyTest struct {
	subject, account []byte // copies, so that the request need not be kept
}

// untestedKeys returns nil if neither of a job's keys is due for the slow test.
// A revocation's subject key is not being certified, and may well be weak.
func untestedKeys(job *Job) *keyTest {
	t, req := keyTest{}, job.Request
	if req.Revocation == nil && rules.IsRSA(req.Key) {
		t.subject = bytes.Clone(req.Key)
	}
	if rules.IsRSA(req.Account) {
		t.account = bytes.Clone(req.Account)
	}
	if t.subject == nil && t.account == nil {
		return nil
	}
	return new(t)
}

// approve takes an order that has passed all but the slow test of its keys, on which
// junk must cost nothing, and sends it on to its yes. It never blocks.
func (o *order) approve() {
	if o.untested == nil {
		o.v.observations.Keep(o)
		return
	}
	if o.need() == Unwanted {
		o.abandon()
		return
	}
	o.v.crew.take(&Step{Kind: TestKeys, Key: o.untested.subject, AccountKey: o.untested.account}, whenDone(func(r *Result) {
		switch {
		case r.Lost, r.Ours:
			o.approve()
		case r.Failure != nil:
			o.refuse(request.Refusal(r.Failure.Problem, 0, r.Failure.Detail))
		default:
			o.v.observations.Keep(o)
		}
	}))
}

// testWait is how long a client's call waits for a checker's test of its key.
const testWait = time.Second

// CheckKey is [Rules.CheckKey], with the slow test left to the checkers if any is a worker.
// Unless one passes the key in time, it is tested here.
func (v *Validator) CheckKey(spki []byte) error {
	if err := v.checkKeyQuickly(spki); err != nil || !v.primes.Due(spki) {
		return err
	}
	if slices.ContainsFunc(*v.crew.usable.Load(), func(h *hand) bool { return h.Checker != v.prober }) {
		passed := make(chan bool, 1)
		v.crew.take(&Step{Kind: TestKeys, AccountKey: spki}, whenDone(func(r *Result) {
			ok := !r.Lost && r.Failure == nil
			if ok {
				v.primes.Remember(spki) // here, so that it precedes the checker's dismissal
			}
			passed <- ok
		}))
		select {
		case ok := <-passed:
			if ok {
				return nil
			}
		case <-time.After(testWait):
		}
	}
	return v.primes.Check(spki)
}

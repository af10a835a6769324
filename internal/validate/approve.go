package validate

import (
	"bytes"

	"github.com/lantern-trust/lantern/request"
)

// keys are copies of a request's keys, so that the request need not be kept for them.
type keys struct{ subject, account []byte }

// untestedKeys returns nil if neither of a request's keys is due for the slow test.
// A revocation's subject key is not being certified, and may well be weak.
func (r *Rules) untestedKeys(req *request.Request) *keys {
	var k keys
	if req.Revocation == nil && r.primes.Due(req.Key) {
		k.subject = bytes.Clone(req.Key)
	}
	if r.primes.Due(req.Account) {
		k.account = bytes.Clone(req.Account)
	}
	if k.subject == nil && k.account == nil {
		return nil
	}
	return new(k)
}

// approve takes an order that has passed all but the slow test of its keys, on which
// junk must cost nothing, and sends it on to its yes. It never blocks.
func (o *order) approve() {
	if o.untested == nil {
		o.v.observations.Keep(o)
		return
	}
	go func() {
		if o.need() == Unwanted {
			o.abandon()
		} else if err := o.v.primes.Check(o.untested.subject); err != nil {
			o.refuse(request.Refusal(request.BadPublicKey, 0, err.Error()))
		} else if err := o.v.primes.Check(o.untested.account); err != nil {
			o.refuse(request.Refusal(request.BadPublicKey, 0, ofAccount+err.Error()))
		} else {
			o.v.observations.Keep(o)
		}
	}()
}

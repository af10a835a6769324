package order

import (
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// readReleased decodes an order as the first or the second release stored it, which was always whole.
func (o *Order) readReleased(r *wire.Reader, release int) {
	o.Terms = readTerms(r)
	o.Results = make([]Result, len(o.Names))
	for i := range o.Results {
		o.Results[i] = Result{Tried: r.Bool(), Verdict: readVerdict(r)}
	}
	if r.Count(len(o.Names)) > 0 {
		o.Authzs = make([]Authz, len(o.Names))
	}
	for i := range o.Authzs {
		o.Authzs[i] = Authz{State: readState(r), Method: request.Method(r.U8()), At: r.Time()}
		r.Bytes() // the client's request for the challenge
		o.Authzs[i].Problem = r.Bytes()
	}
	o.Passes, o.Failed, o.Missed = r.Bytes(), policy.Set(r.U64()), policy.Set(r.U64())
	o.Replaces, o.KeyHash = string(r.Bytes()), r.Hash()
	_, _ = r.U64(), r.Bytes() // the batch that it waited for, and its receipt
	if release == 1 {
		if o.IsOwn() {
			o.Owner, _ = request.Thumbprint(o.Account) // the key has signed for the order
		}
		return
	}
	o.Owner, o.Reserved = string(r.Bytes()), r.Hash()
	for i := range o.Results {
		o.Results[i].Method, o.Results[i].Verdict.Checked = request.Method(r.U8()), r.Time()
	}
	for i := range o.Authzs {
		o.Authzs[i].Results = readResults(r)
	}
}

// renounced is the detail of a result that took the place of an operator's own, when a release that
// shared deactivations was told of one. It outranks that operator's pass. No site can choose a whole detail.
const renounced = "its owner has deactivated the authorization"

func isRenounced(r Result) bool { return r.Verdict.Detail == renounced }

// IsRecalled reports whether an earlier release knew only from the peers' noes that an authorization had failed.
func (a *Authz) IsRecalled() bool { return a.State == Invalid && a.Method == 0 && len(a.Problem) == 0 }

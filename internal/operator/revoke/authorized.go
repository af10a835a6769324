package revoke

import (
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// checkControl checks that the signer has shown control of all the names: to this operator,
// in ACME orders that have not expired, or else by having a certificate for them.
func (q *inquiry) checkControl(r *request.Request, index uint64) error {
	cited, err := order.CitedOrders(r)
	if err != nil {
		return refuse(request.Malformed, "%v", err)
	} else if cited == nil {
		return q.checkWarrant(r, r.Revocation.Warrant, index)
	}
	var passed []string
	for _, id := range cited {
		o, err := q.Orders.Order(id)
		// One batch more than the front door allows, since a window may come between the two.
		if errors.Is(err, order.ErrUnknown) || err == nil && o.Expired(q.policy, max(q.next, 1)-1) {
			continue
		} else if err != nil {
			return err
		}
		if err := q.checkKeyNotListed(o.Account, r.Account, "an order that is to show control of the names is another account's"); err != nil {
			return err
		}
		for i, result := range o.Results {
			if result.ShowsControl() {
				passed = append(passed, o.Names[i])
			}
		}
	}
	if i := slices.IndexFunc(r.Names, func(name string) bool { return !slices.Contains(passed, name) }); i >= 0 {
		return refusal{request.Refusal(request.Unauthorized, i, "the account has no valid authorization for this name that this operator has checked")}
	}
	return nil
}

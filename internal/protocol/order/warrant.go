package order

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An account may revoke a certificate for whose names it has valid authorizations
// (RFC 8555, section 7.6). Its front door names their orders in an unsigned member of the
// JWS, and each operator looks at its own results for those. The warrant has their hash,
// so that nobody can send the same request with others.
const (
	ordersMember = "lanternOrders"
	ordersMark   = "\xff\xff\xff\xff" // in the place of a warrant's batch
)

// CiteOrders makes a revocation rest on the authorizations of some orders.
func CiteOrders(r *request.Request, orders []mtc.Hash) error {
	proof, err := setMember(r.Proof, ordersMember, orders)
	if err != nil {
		return err
	}
	r.Proof, r.Revocation.Warrant = proof, warrantFor(orders)
	return FitRevocation(r)
}

// CitedOrders returns what [CiteOrders] was given, or nil if it was not called.
func CitedOrders(r *request.Request) ([]mtc.Hash, error) {
	if string(r.Revocation.Warrant[:len(ordersMark)]) != ordersMark {
		return nil, nil
	}
	var (
		members map[string]json.RawMessage
		orders  []mtc.Hash
	)
	signed, _, _ := bytes.Cut(r.Proof, []byte{0})
	if json.Unmarshal(signed, &members) != nil || json.Unmarshal(members[ordersMember], &orders) != nil ||
		len(orders) == 0 || len(orders) > len(r.Names) {
		return nil, fmt.Errorf("the proof must have 1 to %d orders as its %q", len(r.Names), ordersMember)
	}
	if warrantFor(orders) != r.Revocation.Warrant {
		return nil, errors.New("the warrant is for other orders than the proof has")
	}
	return orders, nil
}

func warrantFor(orders []mtc.Hash) request.ID {
	digest := sha256.New()
	for _, id := range orders {
		digest.Write(id[:])
	}
	return request.ID(digest.Sum([]byte(ordersMark)))
}

// CitesAnotherDoors reports whether a revocation from a front door cites a stored order that is not that door's.
// Only an order's own door knows whether its authorizations have been deactivated.
func CitesAnotherDoors(r *request.Request, door int, orders Storage) bool {
	cited, _ := CitedOrders(r) // With an error its proof does not hold.
	return slices.ContainsFunc(cited, func(id mtc.Hash) bool {
		o, err := orders.Order(id)
		return err == nil && !o.MayPack(door) || err != nil && !errors.Is(err, ErrUnknown)
	})
}

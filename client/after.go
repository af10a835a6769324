package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/request"
)

// leastAfter has, by subjectOf, the least After of the orders in one call of ObtainAll.
type (
	leastAfter    map[string]uint64
	leastAfterKey struct{}
)

func subjectOf(r *request.Request) string { return string(r.Key) + strings.Join(r.Names, " ") }

func withLeastAfter(ctx context.Context, orders []Order) context.Context {
	all := make(leastAfter)
	for _, o := range orders {
		if after, known := all[subjectOf(o.Request)]; !known || o.After < after {
			all[subjectOf(o.Request)] = o.After
		}
	}
	return context.WithValue(ctx, leastAfterKey{}, all)
}

// checkNew refuses an entry that the owner of r had before asking.
func checkNew(ctx context.Context, r *request.Request, index uint64) error {
	all, _ := ctx.Value(leastAfterKey{}).(leastAfter)
	if after := all[subjectOf(r)]; after > 0 && index <= after {
		return fmt.Errorf("entry %d is older than the request", index)
	}
	return nil
}

package operator

import (
	"context"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
)

// Status implements acme.Issuer. An order that was valid must stay so while the node is catching up
// or cannot write, so an outcome that is final is then read from the archive.
func (c clerk) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := c.ownStatus(ctx, ids...)
	for i, id := range ids {
		if !errors.As(errs[i], new(*api.RetryError)) {
			continue
		}
		if final := c.finalStatus(id); final != nil {
			statuses[i], errs[i] = final, nil
		}
	}
	return statuses, errs
}

// finalStatus returns nil unless this operator's disk has a request's certificate or its rejection.
func (o *Operator) finalStatus(id request.ID) *api.Status {
	latest := o.store.Latest()
	if latest == nil {
		return nil
	}
	d := describer{session: &session{Operator: o}, reader: o.archive.NewReader()} // What is settled needs no node.
	defer d.reader.Close()
	r, results, _ := d.reader.FindThrough(id, latest.Number) // A later list that is missing changes nothing that is final.
	if r == nil || !slices.ContainsFunc(results, func(o archive.Result) bool { return o.State != tally.Waiting }) {
		return nil
	}
	if status, err := d.settled(r, results, true); err == nil && status.Settled() {
		return status
	}
	return nil
}

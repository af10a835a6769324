package operator

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Logged returns what the log alone says of a request. Its error is api.ErrUnknown, api.ErrExpired or an
// *api.RetryError. A request is unknown only if the index has all of the windows that the log served before
// the call.
func (o *Operator) Logged(_ context.Context, id request.ID) (*api.Status, error) {
	r, ok := o.reading()
	if !ok {
		return nil, slicehost.ErrCatchingUp()
	}
	status, err := r.Describe(id)
	if status == nil && err == nil {
		if status, err = o.upgrade.Status(id); errors.Is(err, api.ErrUnknown) {
			err = r.Absence(id)
		}
	}
	return status, o.explain(err)
}

// entered is [slicehost.Reading.Order].
func (o *Operator) entered(order mtc.Hash, from, to uint64) (apply.Record, error) {
	r, ok := o.reading()
	if !ok {
		return apply.Record{}, slicehost.ErrCatchingUp()
	}
	record, err := r.Order(order, from, to)
	return record, o.explain(err)
}

func (o *Operator) hasEntry(id request.ID) bool {
	index := o.origins.Load()
	if index == nil {
		return false
	}
	found, err := index.Find(id)
	return err == nil && len(found.Entries) > 0
}

func (o *Operator) reading() (_ slicehost.Reading, ok bool) {
	index := o.origins.Load()
	if index == nil {
		return slicehost.Reading{}, false
	}
	r := slicehost.Read(o.store, o.view, index)
	return r, o.origins.Load() == index // The view may be of a later life of the core.
}

// explain turns the failure of a read into one for a client.
func (o *Operator) explain(err error) error {
	if err == nil || errors.Is(err, api.ErrUnknown) || errors.Is(err, api.ErrExpired) || errors.As(err, new(*api.RetryError)) {
		return err
	}
	if h := o.host.Load(); h != nil {
		h.Report(err)
	}
	o.log.Debug("cannot describe a request", "error", err)
	return &api.RetryError{Reason: "this operator is fetching the request's batch from the others", After: time.Second}
}

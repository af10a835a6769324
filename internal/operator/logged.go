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
	describe := r.Describe
	if o.upgrade.Owes(id) {
		describe = func(id request.ID) (*api.Status, error) { return r.DescribeHeld(id, o.upgrade.Held) }
	}
	status, err := describe(id)
	if status == nil && err == nil {
		status, err = o.upgrade.Status(id)
		status, err = unsliced(status, err, r.Absence(id))
	}
	return status, o.explain(err)
}

// unsliced weighs what an earlier release left of a request against what it means that the index lacks it.
// An index that is behind may lack the slice that has changed all but a certificate or a revocation.
func unsliced(left *api.Status, err, absence error) (*api.Status, error) {
	stands := left != nil && (left.Certificate != nil || left.State == api.Revoked)
	if errors.Is(err, api.ErrUnknown) || !stands && errors.As(absence, new(*api.RetryError)) {
		return nil, absence
	}
	return left, err
}

// doubtOfExpiry is [slicehost.Reading.DoubtOfExpiry].
func (o *Operator) doubtOfExpiry(id request.ID) error {
	r, ok := o.reading()
	if !ok {
		return slicehost.ErrCatchingUp()
	}
	return o.explain(r.DoubtOfExpiry(id))
}

// enteredBefore is [origins.Origins.Entered].
func (o *Operator) enteredBefore(id request.ID, batch uint64) (bool, error) {
	index := o.origins.Load()
	if index == nil {
		return false, slicehost.ErrCatchingUp()
	}
	return index.Entered(id, batch)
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
	found, err := index.FindOld(o.Newest(), id)
	return err == nil && len(found.Entries) > 0
}

func (o *Operator) reading() (_ slicehost.Reading, ok bool) {
	index := o.origins.Load()
	if index == nil {
		return slicehost.Reading{}, false
	}
	r := slicehost.Read(o.store, o.view, index)
	r.OldestOrder = func() uint64 { return o.acme.Orders.OldestLive() }
	return r, o.origins.Load() == index // The view may be of a later life of the slicer.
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

package operator

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/request"
)

// A halted operator withholds its endorsement from new certificates, and that is all: no certificate exists without
// a quorum's. So one or two halts stop nobody, even at their own doors. The doors only tell owners why they must wait.

const (
	// haltPause is how often the operator looks for a halt.
	haltPause = 200 * time.Millisecond
	// haltRetry is when owners are told to come back, while the halts alone leave no quorum.
	haltRetry = time.Minute
)

// halted returns this operator's reason, or "". It does not block.
func (o *Operator) halted() string { return *o.halt.Load() }

// readHalt keeps the last state if it fails.
func (o *Operator) readHalt() error {
	reason, err := datadir.Halted(o.config.Data)
	was := o.halt.Load()
	if err != nil || was != nil && *was == reason {
		return err
	}
	if reason != "" {
		o.halt.Store(&reason) // It must not wait for the disk.
		o.log.Warn("halted: endorsing no new certificate", "reason", reason)
	}
	// The trail has the line already, unless the file was changed by hand or came from a backup.
	if err := o.trail().AddHalt(reason); err != nil && reason == "" {
		return err
	}
	if o.halt.Store(&reason); reason == "" && was != nil {
		o.log.Info("resumed")
	}
	return nil
}

// followHalt runs until ctx ends, and may hang beyond that.
func (o *Operator) followHalt(ctx context.Context) {
	for pace.For(ctx, haltPause) {
		_ = o.readHalt() // Health tells of a failing disk.
	}
}

// refusalForHalt is not final, so that the request goes on after the halt.
func (o *Operator) refusalForHalt(it seal.Item) request.Verdict {
	if reason := o.halted(); reason != "" && it.Request.Revocation == nil && !it.Mends() {
		return request.Verdict{Problem: request.ServerInternal, Detail: "this operator has halted: " + reason}
	}
	return request.Verdict{}
}

// stoppedByHalts returns why this door can get no new certificate, if halts have a part in that. It does not block.
func (o *Operator) stoppedByHalts() *api.RetryError { return whyHalted(o.view()) }

func whyHalted(v *slicehost.View) *api.RetryError {
	halted := v.Halted()
	if halted == 0 {
		return nil
	}
	inForce := v.Policy.At(v.Batch)
	if (v.Up & inForce.Members() &^ halted).Len() >= inForce.Quorum {
		return nil
	}
	halts := api.Halts{}
	halts.Add(v.Self.Operator, v.Self.Load.Halted)
	for _, p := range v.Peers {
		halts.Add(p.Operator, p.Load.Halted)
	}
	if halts.Stop(inForce) {
		return &api.RetryError{Reason: "issuance is halted; " + halts.String(), After: haltRetry}
	}
	return &api.RetryError{Reason: "too few of the other operators can be reached, and " + halts.String(), After: time.Second}
}

package operator

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/internal/validate"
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

// A haltState is read as one, so that no pass gets through between a halt and its end.
type haltState struct {
	reason  string    // "" unless it is halted
	resumed time.Time // the first whole second after its last halt
}

// halted returns this operator's reason, or "". It does not block.
func (o *Operator) halted() string { return o.halt.Load().reason }

// readHalt keeps the last state if it fails. It may take a second.
func (o *Operator) readHalt() error {
	reason, err := datadir.Halted(o.config.Data)
	was := o.halt.Load()
	if err != nil || was != nil && was.reason == reason {
		return err
	}
	if reason != "" {
		o.halt.Store(&haltState{reason: reason})
		o.log.Warn("halted: endorsing no new certificate", "reason", reason)
		_ = o.trail().AddHalt(reason) // A halt does not depend on the disk.
		return nil
	}
	// The trail has the line already, unless the file was changed by hand or came from a backup.
	if err := o.trail().AddHalt(""); err != nil {
		return err
	}
	resume := trail.Line{Time: time.Now()}
	if was != nil {
		o.log.Info("resumed")
	} else if resume, err = o.trail().Last(trail.Resume); err != nil {
		return err
	}
	// Checks are dated in whole seconds, so the halt lasts until the next. Another may begin meanwhile.
	resumed := resume.Time.Truncate(time.Second).Add(time.Second)
	time.Sleep(min(time.Until(resumed), time.Second))
	if again, err := datadir.Halted(o.config.Data); err != nil || again != "" {
		_ = o.trail().AddHalt(again) // With the same reason as before, it would get no line.
		return o.readHalt()
	}
	o.halt.Store(&haltState{resumed: resumed})
	return nil
}

// followHalt runs until ctx ends, and may hang beyond that.
func (o *Operator) followHalt(ctx context.Context) {
	for pace.For(ctx, haltPause) {
		_ = o.readHalt() // Health tells of a failing disk.
	}
}

// despiteHalts returns what is left of this operator's pass of a request. A halt may be over a fault in its
// checks, so none from before the halt's end gives a request its first entry.
func (o *Operator) despiteHalts(pass verdict.Fact, it seal.Item, k kind) verdict.Fact {
	switch halt := o.halt.Load(); {
	case !pass.Holds(), it.Request.Revocation != nil, it.Mends():
		return pass
	case halt.reason != "":
		return verdict.Of(request.Verdict{Problem: request.ServerInternal, Detail: "this operator has halted: " + halt.reason})
	case !validate.Began(pass.Verdict).Before(halt.resumed), time.Until(halt.resumed) > slicer.MaxDrift: // That clock was wrong.
		return pass
	case k == nativeKind: // Its response is still up, and its door asks again.
		o.desk.Forget(it.ID)
		return verdict.Fact{}
	}
	return verdict.Of(request.Refusal(request.Unauthorized, 0, "this operator has resumed from a halt since it checked the names, and no longer counts that check; order again"))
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

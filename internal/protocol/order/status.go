package order

import "github.com/lantern-trust/lantern/policy"

// A Status is what a client is told of an order or an authorization (RFC 8555, section 7.1.6).
type Status string

// The statuses. An order has only the first five.
const (
	StatusPending     Status = "pending"
	StatusReady       Status = "ready"
	StatusProcessing  Status = "processing"
	StatusValid       Status = "valid"
	StatusInvalid     Status = "invalid"
	StatusDeactivated Status = "deactivated"
	StatusExpired     Status = "expired"
)

// Logged is what an operator's log has of a finalized order. It leaves revocations out: they end
// certificates, and the log does not say whether one came before an entry's last signature.
type Logged uint8

const (
	// LoggedUnsure means that the log cannot tell, or was not asked.
	LoggedUnsure Logged = iota
	// LoggedAbsent means that no batch before [View.Next] has it.
	LoggedAbsent
	// LoggedRejected means that it was rejected in a batch of an earlier format, or in the upgrade from that.
	LoggedRejected
	// LoggedEntered means that it is bound to be settled, or has an entry whose signatures are still being stored.
	LoggedEntered
	// LoggedShort means that its entry lacks a validator's signature.
	LoggedShort
	// LoggedStandalone means that it has a certificate, only in that form.
	LoggedStandalone
	// LoggedCompact means that it has a certificate in that form.
	LoggedCompact
)

// A View is what an operator knows of an order, beside the [Order] itself.
type View struct {
	Policy *policy.Policy // the newest
	Self   int
	// Knows is [Machine.Knows].
	Knows bool
	// Next is the first batch that is not published. It must be read before the log is.
	Next uint64
	// WholeSince is no earlier than the Next that it had when it last stopped, or lost orders to damage.
	WholeSince uint64
	Logged     Logged
	// Ended says that the time for which its owner may fetch its certificate is over.
	Ended bool
	// PeersShareStamp is what a [Machine.Survey] has found. It matters only if [Order.NeedsSurvey] says so.
	PeersShareStamp bool
}

// Status returns what a client is told of the order.
func (o *Order) Status(v View) Status {
	switch {
	case o.Abandoned != "":
		return StatusInvalid
	case !o.IsFinalized() && len(o.Unsent) == 0:
		return o.statusBeforeFinalize(v)
	case v.Logged == LoggedCompact, v.Logged == LoggedStandalone && !o.Wishes().Compact:
		return StatusValid
	case v.Logged == LoggedRejected,
		v.Logged == LoggedShort && v.Ended, // A signature can come at any time, so only expiry ends the wait for it.
		o.hasMissedItsBatches(v) && (v.PeersShareStamp || !o.NeedsSurvey(v)):
		return StatusInvalid
	}
	return StatusProcessing
}

// MayHaveEnded reports whether "processing" is only a guess. The operator may have said "valid" or "invalid" before a
// restart, or before it lost a peer that stored the signatures, so it must say that it cannot tell.
func (o *Order) MayHaveEnded(v View) bool {
	return o.Status(v) == StatusProcessing && (v.Logged == LoggedUnsure || v.Logged == LoggedEntered || o.mayHaveLostItsStamp(v) || o.hasMissedItsBatches(v))
}

// mayHaveLostItsStamp reports whether an order has no entry, and this operator may have ended it by a stamp that it has
// lost with its disk. That was before [View.WholeSince], or else at the order's front door, where no peer need have the stamp.
func (o *Order) mayHaveLostItsStamp(v View) bool {
	mayHaveEnded := min(v.WholeSince, v.Next) > o.Batch+1 || o.door() == v.Self && o.Expired(v.Policy, v.Next)
	return v.Logged == LoggedAbsent && !o.IsOwn() && !o.Stamped && mayHaveEnded
}

func (o *Order) statusBeforeFinalize(v View) Status {
	status := StatusReady
	for name := range o.Authzs {
		switch o.AuthzStatus(v, name) {
		case StatusValid:
		case StatusPending:
			status = StatusPending
		default:
			return StatusInvalid
		}
	}
	return status
}

// AuthzStatus returns what a client is told of one name of this front door's order.
func (o *Order) AuthzStatus(v View, name int) Status {
	switch state := o.Authzs[name].State; {
	case state > Valid:
		return Status(state.String())
	case o.Expired(v.Policy, v.Next):
		return StatusExpired
	case state == Valid:
		return StatusValid
	}
	return StatusPending
}

func (o *Order) hasMissedItsBatches(v View) bool {
	return v.Logged == LoggedAbsent && o.IsOver(v.Policy, v.Next)
}

// NeedsSurvey reports whether an order is over by this operator's stamp, and could still get an entry by another.
// Until the order expires, a front door that loses its disk can give it a new one.
func (o *Order) NeedsSurvey(v View) bool {
	expired := o.Expired(v.Policy, v.Next) || o.CameTooLate(v.Policy)
	return o.hasMissedItsBatches(v) && !o.IsPastEntry(v.Policy, v.Next) && (!expired || !o.IsOwn() || !v.Knows)
}

// CameTooLate reports whether an order's last batch closed before its front door could pack it.
func (o *Order) CameTooLate(p *policy.Policy) bool { return o.Stamped && o.Expired(p, o.Stamp) }

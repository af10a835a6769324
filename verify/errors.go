package verify

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// The errors that Verify wraps.
var (
	// ErrInvalid means that the consortium did not issue these bytes.
	ErrInvalid = errors.New("certificate is not valid")
	// ErrNotYetValid means that the time is before its notBefore,
	// and that no signature shows the clock to be slow.
	ErrNotYetValid = errors.New("certificate is not yet valid")
	// ErrExpired means that it is out of date, or its batch has left the window.
	ErrExpired = errors.New("certificate has expired")
	// ErrRevoked means that the consortium has taken it back. The error is a *RevokedError.
	ErrRevoked = errors.New("certificate is revoked")
	// ErrWrongName means that it does not cover the name.
	ErrWrongName = errors.New("certificate is for another name")
	// ErrWindowTooOld means that it claims a batch after the newest window held.
	// A newer view will tell whether it is genuine.
	ErrWindowTooOld = errors.New("window is too old for the certificate")
)

var (
	errMayBeAmended = errors.New("unless the policy has been amended since the window held")
	errMayBeCompact = errors.New("unless a newer window lists its subtree")
)

// ErrRollback is wrapped by Update for a view older than the one held.
var ErrRollback = errors.New("view is out of date")

// RevokedError says how a certificate was revoked. It wraps ErrRevoked.
type RevokedError struct{ window.Revocation }

func (e *RevokedError) Error() string {
	if e.Key {
		return fmt.Sprintf("%v: batch %d lists its key as compromised", ErrRevoked, e.Batch)
	}
	return fmt.Sprintf("%v: batch %d took it back", ErrRevoked, e.Batch)
}

func (e *RevokedError) Unwrap() error { return ErrRevoked }

// MissingSignersError means that a certificate is in its batch, but too few of
// its validators are known to have signed that. A newer view may have them.
type MissingSignersError struct {
	Batch      uint64
	Validators policy.Set // as the entry lists them
	Signers    policy.Set // all that have signed the batch's head
	Quorum     int
}

// Missing returns the validators that have not signed.
func (e *MissingSignersError) Missing() policy.Set { return e.Validators &^ e.Signers }

func (e *MissingSignersError) Error() string {
	return fmt.Sprintf("only %d of the certificate's validators have signed batch %d, want %d: no signature from operator %v",
		(e.Validators & e.Signers).Len(), e.Batch, e.Quorum, e.Missing())
}

// ConflictError means that quorums signed two windows which contradict each
// other, so that more operators are faulty than the consortium tolerates.
// Anyone with the policy can check the two windows: keep and publish them.
type ConflictError struct {
	A, B  *window.Signed // A.Number <= B.Number
	cause error
}

// Culprits returns the operators that signed both windows.
func (e *ConflictError) Culprits() policy.Set { return e.A.Signers() & e.B.Signers() }

func (e *ConflictError) Error() string {
	return fmt.Sprintf("the log has forked: %v, and operators %v signed both", e.cause, e.Culprits())
}

// NeedsView reports whether a newer view could turn an error of Verify into success.
func NeedsView(err error) bool {
	return errors.Is(err, ErrWindowTooOld) || errors.Is(err, errMayBeAmended) || errors.Is(err, errMayBeCompact) ||
		errors.As(err, new(*MissingSignersError))
}

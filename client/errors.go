package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A RefusedError means that more operators than may be lying would not take a
// request. Sending it again will not help.
type RefusedError struct {
	Problems map[int]*api.Problem // by operator
}

func (e *RefusedError) Error() string {
	var b strings.Builder
	b.WriteString("the request was refused:")
	for _, operator := range slices.Sorted(maps.Keys(e.Problems)) {
		fmt.Fprintf(&b, "\n  operator %d: %v", operator, e.Problems[operator])
	}
	return b.String()
}

// Is matches api.ErrExpired if that is what every refusal said.
func (e *RefusedError) Is(target error) bool {
	for _, problem := range e.Problems {
		if problem.Type != api.TypeExpired {
			return false
		}
	}
	return target == api.ErrExpired
}

// compromised reports whether every refusal says that the key to certify is listed. The
// type alone would not do: it is also that of a weak key, and of a listed account.
func (e *RefusedError) compromised() bool {
	for _, p := range e.Problems {
		if !isCompromised(p) {
			return false
		}
	}
	return true
}

func isCompromised(p *api.Problem) bool {
	return p.Type == request.BadPublicKey.String() && strings.HasPrefix(p.Detail, "the key has been revoked as compromised")
}

func isStale(p *api.Problem) bool { return p.Type == api.TypeExpired }

// A RejectedError means that more operators than may be lying report the
// request as rejected.
type RejectedError struct {
	Status *api.Status // each door's own verdict, and all else that so many say alike
	// Failed has the names that more operators than may be lying blame. Others may fail too: operators
	// try no other name while the first fails, and do not wait for a slow one once they have a no.
	Failed []string
	// Until is zero if the rejection is final. Otherwise it holds only so far: operators that lied may say yes at
	// another door, so the request can be issued until then. Keep it, and [Client.Wait] can tell afterwards.
	Until time.Time
}

func (e *RejectedError) Error() string {
	var b strings.Builder
	b.WriteString("the request was rejected")
	if e.Status.Batch != nil {
		fmt.Fprintf(&b, " in batch %d", *e.Status.Batch)
	}
	if e.Status.Detail != "" {
		b.WriteString(": " + e.Status.Detail)
	}
	for _, v := range e.Status.Verdicts {
		fmt.Fprintf(&b, "\n  operator %d: %v", v.Operator, v)
	}
	switch names := e.Status.Names; {
	case len(names) < 2 || len(e.Failed) == 0:
	case len(e.Failed) == 1 && e.Failed[0] == names[0]:
		fmt.Fprintf(&b, "\nthe first name, %s, failed, so the others were not checked", names[0])
	default:
		fmt.Fprintf(&b, "\nthese names failed: %s; one that is slow to answer may fail too", strings.Join(e.Failed, " "))
	}
	if !e.Until.IsZero() {
		fmt.Fprintf(&b, "\nthat is the answer so far, and final when the request expires at %s; you can send a new one now", e.Until.UTC().Format(time.RFC3339))
	}
	return b.String()
}

// blamed returns those of a request's names that more than so many operators have refused for good.
func blamed(names []string, verdicts []api.Verdict, faults int) []string {
	by := make(map[string]policy.Set)
	for _, v := range verdicts {
		if v.Final && !v.Yes && v.Problem != request.ServerInternal.String() && v.Operator >= 1 && v.Operator <= policy.MaxOperator {
			for _, name := range append(strings.Fields(v.Others), v.Name) {
				by[name] = by[name].With(v.Operator)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return by[name].Len() <= faults })
}

// noes counts the operators that found fault with the site or the request.
func (e *RejectedError) noes() (count int) {
	for _, v := range e.Status.Verdicts {
		if !v.Yes && v.Problem != request.ServerInternal.String() {
			count++
		}
	}
	return count
}

// An UnusableError means that the request is in the log, but too few of its
// validators have signed, and it will not be entered again. Send a new request.
type UnusableError struct {
	Status *api.Status
}

func (e *UnusableError) Error() string {
	return fmt.Sprintf("the request is in the log, but its certificate does not verify: operators %v validated it and have not signed",
		slices.Collect(e.Status.MissingSigners.All()))
}

// An UncheckedError means that a revocation is acknowledged, and that the context ended before
// its batch's signed list could be checked. It takes effect all the same.
type UncheckedError struct {
	Batch  uint64
	Closes time.Time
	Cause  error // wraps the context's error
}

func (e *UncheckedError) Error() string {
	return fmt.Sprintf("the revocation is acknowledged, and takes effect when batch %d closes at %s; its signed list has not been checked: %v",
		e.Batch, e.Closes.UTC().Format(time.RFC3339), e.Cause)
}

func (e *UncheckedError) Unwrap() error { return e.Cause }

// explain adds to err what was still awaited, and the latest setback. That goes
// in as text only: it is one operator's word.
func explain(err error, awaited string, setback error) error {
	if setback == nil || errors.Is(setback, err) {
		return err
	}
	return fmt.Errorf("%w, with no %s yet; last, %s", err, awaited, setback.Error())
}

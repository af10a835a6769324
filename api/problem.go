package api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/request"
)

var (
	// ErrUnknown means that the operator has not seen the request.
	ErrUnknown = errors.New("the operator does not know this request")
	// ErrExpired means that the request is too old for the operator to take,
	// or to remember. If it was included, its certificate can be rebuilt from
	// the log.
	ErrExpired = errors.New("the request is too old")
)

// A RetryError means that the operator cannot answer now. It promises nothing,
// and the same call may be made again, here or at another operator.
type RetryError struct {
	Reason string
	After  time.Duration
	// InLine says that the request has a place in this operator's line, which the same
	// request takes up when it is sent here again. Another operator is no quicker.
	InLine bool
}

func (e *RetryError) Error() string { return "try later: " + e.Reason }

// A RejectedError is one front door's rejection of a request, with each operator's verdict.
type RejectedError struct{ Status *Status }

func (e *RejectedError) Error() string {
	return fmt.Sprintf("the request was rejected: %v", e.Status.Verdicts)
}

// The problem types of this API, beside those of [request.Problem].
const (
	TypeUnknown  = "unknownRequest"
	TypeExpired  = "expired"
	TypeTryLater = "tryLater"
	TypeTooLarge = "tooLarge"
)

// A Problem is an error on the wire: the body of a failed call, or the answer
// to one request of a bulk call.
type Problem struct {
	Type   string `json:"type"`
	Name   string `json:"name,omitempty"` // the name that it concerns, if any
	Detail string `json:"detail"`
	// RetryAfter is in seconds, and goes with TypeTryLater.
	RetryAfter float64 `json:"retry_after,omitempty"`
	// InLine is that of a RetryError.
	InLine bool `json:"in_line,omitempty"`
}

func (p *Problem) Error() string {
	if p.Name != "" {
		return p.Type + ": " + p.Name + ": " + p.Detail
	}
	return p.Type + ": " + p.Detail
}

// NewProblem returns the wire form of err. It says nothing of an error that
// this package does not define, which may be the operator's private affair.
func NewProblem(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	if retry, ok := errors.AsType[*RetryError](err); ok {
		return &Problem{Type: TypeTryLater, Detail: retry.Reason, RetryAfter: retry.After.Seconds(), InLine: retry.InLine}
	}
	switch {
	case errors.Is(err, ErrUnknown):
		return &Problem{Type: TypeUnknown, Detail: err.Error()}
	case errors.Is(err, ErrExpired):
		return &Problem{Type: TypeExpired, Detail: err.Error()}
	}
	return &Problem{Type: request.ServerInternal.String(), Detail: "the operator failed to answer"}
}

// Err undoes [NewProblem]: it returns ErrUnknown, ErrExpired, a *RetryError,
// or else p itself.
func (p *Problem) Err() error {
	switch p.Type {
	case TypeUnknown:
		return ErrUnknown
	case TypeExpired:
		return ErrExpired
	case TypeTryLater:
		seconds := min(max(p.RetryAfter, 0), math.MaxInt32)
		return &RetryError{Reason: p.Detail, After: time.Duration(seconds * float64(time.Second)), InLine: p.InLine}
	}
	return p
}

// StatusCode returns the HTTP status of a call that fails with p.
func (p *Problem) StatusCode() int {
	switch p.Type {
	case TypeUnknown:
		return http.StatusNotFound
	case TypeExpired:
		return http.StatusGone
	case TypeTryLater:
		return http.StatusServiceUnavailable
	case TypeTooLarge:
		return http.StatusRequestEntityTooLarge
	case request.ServerInternal.String():
		return http.StatusInternalServerError
	}
	return http.StatusBadRequest
}

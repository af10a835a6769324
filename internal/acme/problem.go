package acme

import (
	"fmt"
	"net/http"
	"time"
)

const errorNamespace = "urn:ietf:params:acme:error:"

// The error types of RFC 8555, section 6.7, that no verdict brings with it.
const (
	typeAccountDoesNotExist   = "accountDoesNotExist"
	typeAlreadyReplaced       = "alreadyReplaced" // RFC 9773
	typeBadCSR                = "badCSR"
	typeBadNonce              = "badNonce"
	typeBadPublicKey          = "badPublicKey"
	typeBadSignatureAlgorithm = "badSignatureAlgorithm"
	typeInvalidContact        = "invalidContact"
	typeInvalidProfile        = "invalidProfile" // draft-ietf-acme-profiles
	typeMalformed             = "malformed"
	typeOrderNotReady         = "orderNotReady"
	typeRateLimited           = "rateLimited"
	typeRejectedIdentifier    = "rejectedIdentifier"
	typeServerInternal        = "serverInternal"
	typeUnauthorized          = "unauthorized"
	typeUnsupportedContact    = "unsupportedContact"
	typeUnsupportedIdentifier = "unsupportedIdentifier"
)

// A problem is a problem document (RFC 7807).
type problem struct {
	Type        string      `json:"type"`
	Detail      string      `json:"detail"`
	Status      int         `json:"status"`
	Identifier  *identifier `json:"identifier,omitempty"` // only in a subproblem
	Subproblems []*problem  `json:"subproblems,omitempty"`
	Algorithms  []string    `json:"algorithms,omitempty"`

	location   string
	retryAfter time.Duration
	final      bool // a repeat of the call would fare no better
	unpaid     bool // the door has no disk for it
}

func (p *problem) Error() string { return p.Detail }

func newProblem(status int, kind, format string, args ...any) *problem {
	return &problem{Type: errorNamespace + kind, Status: status, Detail: fmt.Sprintf(format, args...)}
}

func badRequest(kind, format string, args ...any) *problem {
	return newProblem(http.StatusBadRequest, kind, format, args...)
}

func malformed(format string, args ...any) *problem {
	return badRequest(typeMalformed, format, args...)
}

func unauthorized(format string, args ...any) *problem {
	return newProblem(http.StatusForbidden, typeUnauthorized, format, args...)
}

func notFound(format string, args ...any) *problem {
	return newProblem(http.StatusNotFound, typeMalformed, format, args...)
}

// forgotten is notFound for an order. Only this type makes mod_md order again.
func forgotten(detail string) *problem {
	return newProblem(http.StatusNotFound, typeUnauthorized, "%s", detail)
}

// tryLater is a refusal that is the CA's own doing, and promises nothing.
func tryLater(after time.Duration, reason string) *problem {
	p := newProblem(http.StatusServiceUnavailable, typeServerInternal, "try again later: %s", reason)
	p.retryAfter = jitter(max(after, time.Second))
	return p
}

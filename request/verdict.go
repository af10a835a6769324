package request

import (
	"fmt"
	"strings"
)

// A Problem is the kind of reason for a no. The kinds are error types of
// RFC 8555, section 6.7. Their numbers are stored and signed.
type Problem uint8

// The problems. Zero means none.
const (
	Malformed Problem = 1 + iota
	RejectedIdentifier
	BadPublicKey
	CAA
	DNS
	Connection
	TLS
	Unauthorized
	IncorrectResponse
	RateLimited
	ServerInternal
	AlreadyRevoked
)

// String returns the last part of the ACME error type, such as "caa", and ""
// for no problem.
func (p Problem) String() string {
	if p > AlreadyRevoked {
		return fmt.Sprintf("problem%d", uint8(p))
	}
	return [...]string{
		Malformed:          "malformed",
		RejectedIdentifier: "rejectedIdentifier",
		BadPublicKey:       "badPublicKey",
		CAA:                "caa",
		DNS:                "dns",
		Connection:         "connection",
		TLS:                "tls",
		Unauthorized:       "unauthorized",
		IncorrectResponse:  "incorrectResponse",
		RateLimited:        "rateLimited",
		ServerInternal:     "serverInternal",
		AlreadyRevoked:     "alreadyRevoked",
	}[p]
}

// MaxDetailSize is the size of the longest detail in a verdict.
const MaxDetailSize = 200

// A Verdict is one operator's answer to a request. The zero value is a yes.
type Verdict struct {
	Problem Problem
	// Final says that no yes will follow this no. A no for a passing cause,
	// such as a time-out, is not final.
	Final bool
	// Name is the index, in the request's names, of the one that failed.
	Name uint8
	// Others are the names besides that one which had failed by then.
	Others NameSet
	// Detail says what the operator saw, in at most MaxDetailSize bytes of
	// printable ASCII. It does not repeat the name, so that equal reasons are
	// stored once.
	Detail string
	// Checked is, in a yes, when the oldest of the CAA lookups behind it began, in
	// Unix seconds. A yes without it dates from the opening of its request's batch.
	Checked int64
}

// Yes reports whether the operator validated the request.
func (v Verdict) Yes() bool { return v.Problem == 0 }

// Refusal returns a final no for the name at an index, with any text as its detail.
func Refusal(problem Problem, name int, detail string) Verdict {
	return Verdict{Problem: problem, Final: true, Name: uint8(name), Detail: Printable(detail, MaxDetailSize)}
}

// Printable cuts outside text to at most size bytes of printable ASCII, which
// is safe to store, log and show on a terminal.
func Printable(text string, size int) string {
	text = strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, text)
	return text[:min(len(text), size)]
}

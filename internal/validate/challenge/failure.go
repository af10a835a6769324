package challenge

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

// A Cause sorts failures by what the caller must do next.
type Cause uint8

// The causes.
const (
	Final     Cause = iota // the answer was wrong: reject
	Passing                // there was no usable answer: try again
	Silent                 // likewise, and finding that out took all the time allowed
	Throttled              // the site asked for a pause, or its visits must make room
	Local                  // this machine is short of something, or has no route: blame nobody
)

// A Failure is why an attempt did not pass.
type Failure struct {
	Problem    request.Problem
	Cause      Cause
	Detail     string        // does not repeat the name; a site's bytes are cut short and quoted
	RetryAfter time.Duration // what a throttling site asked for, if anything
	// FreshAfter is set if a final failure rests on records that the resolver may have
	// kept from before the owner's edit. A lookup that much later settles it.
	FreshAfter time.Duration
	Distrusted bool // the resolver was not believed, which is no fault of the name's

	// The rest stay in the process that made the attempt.

	// Crowded marks a Local failure that comes of other names' load, and shows no fault of this machine.
	Crowded bool
	// Port is set if the failure is that no connection could be made to it.
	Port uint16
	// Lookup is set if the failure is that of one question to the resolver.
	Lookup *resolver.LookupError
}

// maxCacheTime is how long a resolver is taken to keep an answer at most.
const maxCacheTime = time.Minute

// FromCache marks a final failure that rests on a DNS answer with the given TTL.
func (f *Failure) FromCache(ttl time.Duration) *Failure {
	f.FreshAfter = min(max(ttl, 0), maxCacheTime) + time.Second // a TTL is rounded down
	return f
}

// AtTarget says that a failure rests on the records of a CNAME's target, unless that is empty. Its owner
// could not mend them at the name itself, which can have no other record.
func (f *Failure) AtTarget(target string) *Failure {
	if target != "" {
		f.Detail = fmt.Sprintf("at %.80s, a CNAME's target: %s", target, f.Detail)
	}
	return f
}

func (f *Failure) Error() string { return f.Problem.String() + ": " + f.Detail }

func final(problem request.Problem, format string, args ...any) *Failure {
	return &Failure{Problem: problem, Detail: fmt.Sprintf(format, args...)}
}

// LookupFailure describes an error from the resolver, which may always pass.
func LookupFailure(err error) *Failure {
	if files.Exhausted(err) {
		return &Failure{Problem: request.ServerInternal, Cause: Local, Detail: err.Error()}
	}
	if errors.Is(err, resolver.ErrBusy) {
		return &Failure{Problem: request.ServerInternal, Cause: Local, Crowded: true, Detail: err.Error()}
	}
	f := &Failure{Problem: request.DNS, Cause: Passing, Detail: err.Error(), Distrusted: errors.Is(err, resolver.ErrDistrusted)}
	if errors.Is(err, resolver.ErrTimeout) {
		f.Cause = Silent
	} else if errors.Is(err, resolver.ErrNoTCP) {
		f.Problem = request.ServerInternal
	}
	f.Lookup, _ = errors.AsType[*resolver.LookupError](err)
	return f
}

// These mark the step at which a connection failed.
var (
	errDial      = errors.New("connecting")
	errHandshake = errors.New("the TLS handshake failed")
)

// connectionFailure describes an exchange that ended without an answer. It leaves
// out this machine's own address and port, so that equal reasons read the same.
func connectionFailure(to netip.AddrPort, err error) *Failure {
	f := &Failure{Problem: request.Connection, Cause: Passing}
	errno, _ := errors.AsType[syscall.Errno](err)
	netErr, _ := errors.AsType[net.Error](err)
	timeout := netErr != nil && netErr.Timeout()
	switch {
	case errors.Is(err, guard.ErrReserved):
		f.Cause, f.Detail = Final, guard.ErrReserved.Error()
	case isShortage(errno, to.Addr()):
		f.Problem, f.Cause, f.Detail = request.ServerInternal, Local, errno.Error()
	case errors.Is(err, guard.ErrBlocked) && to.Addr().Is4(): // IPv6 is not required of an operator
		f.Cause, f.Detail = Local, errno.Error()
	case timeout && errors.Is(err, errDial):
		f.Cause, f.Detail = Silent, "timed out connecting; this operator cannot tell whether a firewall at the site's end or its own is in the way"
	case timeout:
		f.Cause, f.Detail = Silent, "connected, then timed out waiting for an answer"
	case errno != 0:
		f.Detail = errno.Error()
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		f.Detail = "the connection closed before the answer was complete"
	case errors.Is(err, errHandshake):
		f.Problem, f.Cause, f.Detail = request.TLS, Final, fmt.Sprintf("%+.120q", err)
		if text := err.Error(); strings.HasSuffix(text, "handshake failure") || strings.Contains(text, "unsupported type of public key") {
			f.Detail = "the TLS handshake failed: no key or cipher in common; an RSA-PSS or ML-DSA key cannot be used"
		}
	default:
		f.Cause, f.Detail = Final, fmt.Sprintf("the answer is not HTTP: %+.100q", err)
	}
	if errors.Is(err, errDial) {
		f.Port = to.Port()
	}
	f.Detail = to.String() + ": " + f.Detail
	return f
}

// isShortage reports whether the error is this machine's own. One without IPv6
// says that it has no address to send from, which is no shortage.
func isShortage(errno syscall.Errno, to netip.Addr) bool {
	switch errno {
	case syscall.ENOBUFS, syscall.ENETDOWN, syscall.EADDRINUSE:
		return true
	}
	return files.Exhausted(errno) || errno == syscall.EADDRNOTAVAIL && to.Is4()
}

// Package serving lets workers run an operator's public listener. A worker has the
// clients' connections, and checks most of their signatures. Every handler, and all
// state, stays in the core, so any worker can take any call.
//
// ACME's calls are small and many, and go as items on a link. Any other is a stream of
// its own, since its body or its answer may be large.
package serving

import (
	"crypto/sha256"
	"net/url"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// The hub's paths.
const (
	linkPath   = link.Root + "Serve"
	streamPath = link.Root + "Call"
)

// The headers in which a streamed call has what a [call] has in its fields.
const (
	headerTarget = "Lantern-Target"
	headerSource = "Lantern-Source"
	headerRoom   = "Lantern-Room"
)

// maxBody is one byte more than an ACME call to a path may have, so that its handler can refuse it.
func maxBody(path string) int { return acme.MaxBody(path) + 1 }

// maxCall leaves room for the largest header that a listener takes.
func maxCall(path string) int { return maxBody(path) + 32<<10 }

func goesOnLink(u *url.URL) bool {
	return strings.HasPrefix(u.Path, acme.Prefix) && (u.RawPath == "" || strings.HasPrefix(u.EscapedPath(), acme.Prefix))
}

// A report goes from the worker to the core. One field is set, beside the call's ID.
type report struct {
	ID   uint64
	Call *call
	// Waited goes with a Call that the worker has had for a while.
	Waited time.Duration
	// Signed answers a task's Key.
	Signed *bool
	// Over says that the client has its answer, or has gone.
	Over bool
	// Leaving asks for the answers to all parked calls, now and from now on.
	Leaving bool
	// Expiry is that of the worker's HTTPS certificate, in Unix seconds.
	Expiry int64
}

// A call is what the ACME server reads of an HTTP request.
type call struct {
	Method      string
	Target      string
	Source      string // the client's host:port
	ContentType string
	Origin      string
	Body        []byte
	Room        serve.Room // that the worker has to keep it waiting
	// SignedBy is the hash of a key under which the worker has already checked it.
	SignedBy digest
	Agent    string // the start of its User-Agent
	Host     string // likewise
}

const maxAgent, maxHost = 128, 260

type digest [sha256.Size]byte

func (c *call) size() int {
	return len(c.Method) + len(c.Target) + len(c.Source) + len(c.ContentType) + len(c.Origin) + len(c.Agent) + len(c.Host) + len(c.Body)
}

// A task goes from the core to the worker. One field is set, beside the call's ID.
type task struct {
	ID uint64
	// Welcome begins a link.
	Welcome bool
	// Key asks whether the call is signed by it.
	Key []byte
	// Park says that the answer will be long in coming.
	Park bool
	// Answer has no status if the core could give none.
	Answer *serve.Reply
	// NoRoom says that the call was not looked at, and may be offered again.
	NoRoom bool
	// Presence goes with the welcome, and whenever it changes.
	Presence *presence
}

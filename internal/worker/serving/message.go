// Package serving lets workers run an operator's public listener. A worker has the
// clients' connections, and checks most of their signatures. Every handler, and all
// state, stays in the core, so any worker can take any call.
//
// ACME's calls are small and many, and go as items on a link. Any other is a stream of
// its own, since its body or its answer may be large.
package serving

import (
	"crypto/sha256"
	"net/http"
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

func goesOnLink(u *url.URL) bool { return strings.HasPrefix(u.EscapedPath(), acme.Prefix) }

// A report goes from the worker to the core. One field is set, beside the call's ID.
type report struct {
	ID   uint64 `cbor:"1,keyasint,omitempty"`
	Call *call  `cbor:"2,keyasint,omitempty"`
	// Waited goes with a Call that the worker has had for a while.
	Waited time.Duration `cbor:"6,keyasint,omitempty"`
	// Signed answers a task's Key.
	Signed *bool `cbor:"3,keyasint,omitempty"`
	// Over says that the client has its answer, or has gone.
	Over bool `cbor:"4,keyasint,omitempty"`
	// Leaving asks for the answers to all parked calls, now and from now on.
	Leaving bool `cbor:"5,keyasint,omitempty"`
	// Expiry is that of the worker's HTTPS certificate, in Unix seconds.
	Expiry int64 `cbor:"7,keyasint,omitempty"`
}

// A call is what the ACME server reads of an HTTP request.
type call struct {
	Method      string     `cbor:"1,keyasint"`
	Target      string     `cbor:"2,keyasint"`
	Source      string     `cbor:"3,keyasint"` // the client's host:port
	ContentType string     `cbor:"4,keyasint,omitempty"`
	Origin      string     `cbor:"5,keyasint,omitempty"`
	Body        []byte     `cbor:"6,keyasint,omitempty"`
	Room        serve.Room `cbor:"7,keyasint,omitempty"` // that the worker has to keep it waiting
	// SignedBy is the hash of a key under which the worker has already checked it.
	SignedBy digest `cbor:"9,keyasint,omitzero"`
	Agent    string `cbor:"11,keyasint,omitempty"` // the start of its User-Agent
	Host     string `cbor:"12,keyasint,omitempty"` // likewise
}

const maxAgent, maxHost = 128, 260

type digest [sha256.Size]byte

func (c *call) size() int {
	return len(c.Method) + len(c.Target) + len(c.Source) + len(c.ContentType) + len(c.Origin) + len(c.Agent) + len(c.Host) + len(c.Body)
}

// A task goes from the core to the worker. One field is set, beside the call's ID.
type task struct {
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// Welcome begins a link.
	Welcome bool `cbor:"2,keyasint,omitempty"`
	// Key asks whether the call is signed by it.
	Key []byte `cbor:"3,keyasint,omitempty"`
	// Park says that the answer will be long in coming.
	Park   bool    `cbor:"4,keyasint,omitempty"`
	Answer *answer `cbor:"5,keyasint,omitempty"`
	// NoRoom says that the call was not looked at, and may be offered again.
	NoRoom bool `cbor:"6,keyasint,omitempty"`
	// Presence goes with the welcome, and whenever it changes.
	Presence *presence `cbor:"7,keyasint,omitempty"`
}

// An answer with no status means that the core could give none.
type answer struct {
	Status int      `cbor:"1,keyasint,omitempty"`
	Header []string `cbor:"2,keyasint,omitempty"` // names and values in turn
	Body   []byte   `cbor:"3,keyasint,omitempty"`
}

func (a *answer) write(w http.ResponseWriter) {
	for i := 0; i+1 < len(a.Header); i += 2 {
		w.Header().Add(a.Header[i], a.Header[i+1])
	}
	w.WriteHeader(a.Status)
	_, _ = w.Write(a.Body) // fails only if the client has gone
}

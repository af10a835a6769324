package serve

import (
	"math"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// To refuse a client in words takes a handshake, so a flood must be stopped before that. To drop a client's SYN takes nothing, and
// it tries again or goes to the name's next address. That serves a burst. But such a client keeps trying for minutes, so an
// overload would long outlast its cause. Once it has lasted, the port is closed instead.
//
// A busy process looks too seldom to stop a flood in time, so the kernel's queue is short while the port is open. A full one drops
// the last packets of handshakes, and a close would reset those clients. So it is long again as soon as the port drops SYNs.
// That does not save a client to which the kernel has given a SYN cookie.

const (
	// leastPace is the connections a second, for each core, with which a server that sheds begins again.
	leastPace = 16
	// saved is how many seconds of unused connections it keeps. Clients that were dropped together come back together.
	saved = 5
	// leastQueued is the shortest that the kernel's queue is.
	leastQueued = 16
	// shedding is how long it goes on so after it last kept clients out, and how far back it looks for its pace.
	shedding = 10 * time.Second
	// lasting is how long it sheds before it refuses connections.
	lasting = 30 * time.Second
	// anyBacklog leaves the limit to the kernel.
	anyBacklog = math.MaxInt32
)

// A portState is what a port does with a SYN.
type portState int

const (
	portOpen portState = iota
	portDrops
	portClosed
)

// A valve paces the connections of a shared name, from when its server is busy until the flood is over. It is safe for concurrent use.
type valve struct {
	mu                    sync.Mutex
	began, shutAt, looked time.Time // it began to shed, last kept clients out, and last looked
	limited               bool
	credit                float64 // connections
	pace                  float64 // connections a second
}

// take counts a connection, and reports whether more may come.
func (v *valve) take() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pace, v.credit = v.pace+1/shedding.Seconds(), v.credit-1
	return !v.limited || v.credit > 0
}

// look is called after each followPause, and also returns how long the kernel's queue may be. The server learns of a connection only some calls later, so when it has
// room again it gets no more than twice its late pace.
func (v *valve) look(now time.Time, busy bool) (_ portState, backlog int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	since := min(now.Sub(v.looked), time.Second).Seconds()
	v.looked, v.pace = now, v.pace*(1-since/shedding.Seconds())
	rate := 2*v.pace + float64(leastPace*pace.Cores())
	if v.limited = now.Sub(v.shutAt) < shedding; !v.limited {
		v.began, v.credit = now, rate
	}
	spent := v.credit <= 0
	if v.credit = min(v.credit+rate*since, saved*rate); busy {
		v.credit = min(v.credit, 0)
	}
	if busy || spent {
		v.limited, v.shutAt = true, now
	}
	switch {
	case !v.limited:
		return portOpen, anyBacklog
	case v.credit > 0:
		return portOpen, max(int(v.credit), leastQueued)
	case now.Sub(v.began) < lasting:
		return portDrops, anyBacklog
	}
	return portClosed, anyBacklog
}

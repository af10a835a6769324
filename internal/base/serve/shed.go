package serve

import (
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// To refuse a client in words takes a handshake and three calls, which is a fifth of what it takes to serve it.
// To drop its SYN takes nothing, and it tries again or goes to the name's next address. That serves a burst. But such a
// client keeps trying for minutes, so an overload would long outlast its cause. Once it has lasted, the port is closed instead.

const (
	// queued is how many seconds of handshakes the kernel keeps for a server that sheds, and leastQueued how many at least.
	queued, leastQueued = 5, 16
	// leastPace is the connections a second, for each core, with which it begins again.
	leastPace = 2
	// shedding is how long a server goes on so after it was last busy or kept a connection waiting, and how far back it looks for its pace.
	shedding = 10 * time.Second
	// lasting is how long it sheds before a busy server refuses connections.
	lasting = 30 * time.Second
)

// A valve paces the connections of a shared name while its server is busy. It is safe for concurrent use.
type valve struct {
	mu      sync.Mutex
	busyAt  time.Time
	began   time.Time // to shed
	limited bool
	taken   int     // since the last look
	refused bool    // the last that asked since then
	credit  float64 // connections
	pace    float64 // connections a second
}

// wait returns when a connection may be taken.
func (v *valve) wait() {
	for !v.take() {
		time.Sleep(followPause / 10)
	}
}

func (v *valve) take() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.refused = v.limited && v.credit < 1; v.refused {
		return false
	}
	v.taken, v.credit = v.taken+1, max(v.credit-1, 0)
	return true
}

// look is called after each followPause, and returns how long the kernel's queue may be, or zero for no socket at all. The server learns of a
// connection only some calls later, so when it has room again it gets no more than twice its late pace.
func (v *valve) look(now time.Time, busy bool) (backlog int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pace += (float64(v.taken) - v.pace*followPause.Seconds()) / shedding.Seconds()
	if now.Sub(v.busyAt) >= shedding {
		v.began = now
	}
	if busy || v.limited && v.refused {
		v.busyAt = now
	}
	step := (2*v.pace + float64(leastPace*pace.Cores())) * followPause.Seconds()
	if v.taken, v.refused, v.credit = 0, false, min(v.credit, 1)+step; busy {
		v.credit = 0
	}
	if v.limited = now.Sub(v.busyAt) < shedding; !v.limited {
		return math.MaxInt32 // The kernel has a limit of its own.
	}
	if busy && now.Sub(v.began) >= lasting {
		return 0
	}
	return max(int(queued*v.pace), leastQueued)
}

// open lets all through until the next look.
func (v *valve) open() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.limited = false
}

func setBacklog(ln *net.TCPListener, backlog int) {
	control(ln, func(fd int) {
		_ = unix.Listen(fd, backlog) // It is listening already.
	})
}

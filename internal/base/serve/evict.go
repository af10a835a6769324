package serve

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A connection is among the waiting from when its client has the turn. That client may have
// taken its turn long ago, and the listener be the one that is late. So the socket is
// asked before any is cut off.

// makeRoom reports whether a new connection is better off here than in the kernel's queue, once
// silent ones have gone. It leaves room for the calls of those that are in.
func (b *budget) makeRoom() bool {
	b.mu.Lock()
	victims, ok := b.evictTo(min(b.part(forBodies), b.part(forSmall)-b.connCost), nil, b.isUnsafe)
	b.mu.Unlock()
	closeAll(victims)
	return ok
}

// shed closes a connection that has long been silent, if there is one. Those may fit
// the budget, and yet have the last of the process's files.
func (b *budget) shed() bool {
	b.mu.Lock()
	victims, _ := b.evictTo(b.used-1, nil, func(c *conn) bool { return time.Since(c.since) >= settled })
	b.mu.Unlock()
	closeAll(victims)
	return len(victims) > 0
}

// closeSilent is for a server that is stopping. It closes the connections on which no call seems to be coming.
func (b *budget) closeSilent() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for at := b.waiting.Front(); at != nil && time.Since(at.Value.(*conn).since) > parting; at = at.Next() {
		if c := at.Value.(*conn); c.waits == forHead && (c.called || time.Since(c.since) > lastCall) {
			c.part()
		}
	}
}

func closeAll(conns []*conn) {
	for _, c := range conns {
		c.dismiss()
	}
}

// The methods below need mu.

// evictTo releases connections until at most limit is in use, and reports whether it got there.
func (b *budget) evictTo(limit int64, spared *conn, mayGo func(*conn) bool) (victims []*conn, ok bool) {
	for b.used > limit {
		if b.taken() > limit { // Nobody is cut off in vain.
			return victims, false
		}
		victim := b.victim(spared, mayGo)
		if victim == nil {
			return victims, false
		}
		if b.spare(victim) {
			continue
		}
		b.release(victim)
		b.evicted++
		victims = append(victims, victim)
	}
	return victims, true
}

// victim returns a connection other than spared that may go, and whose client keeps it waiting, or nil.
// Of the longest waiting, it is the one whose source has most.
func (b *budget) victim(spared *conn, mayGo func(*conn) bool) *conn {
	for range candidates {
		var victim *conn
		at := b.waiting.Front()
		for i := 0; i < candidates && at != nil; i, at = i+1, at.Next() {
			if c := at.Value.(*conn); c != spared && (victim == nil || b.held[c.source] > b.held[victim.source]) && mayGo(c) {
				victim = c
			}
		}
		if victim == nil || victim.isBlocked() {
			return victim
		}
		b.waitAnew(victim)
	}
	return nil
}

// isUnsafe reports whether c must give way to a new connection or a small call.
func (b *budget) isUnsafe(c *conn) bool { return time.Since(c.since) >= grace || !b.hasGrace(c) }

// hasGrace is false for a source that has much. Between calls a proxy's connections are nobody's.
func (b *budget) hasGrace(c *conn) bool {
	return c.proxied && !c.inCall.Load() || b.hasLittle(c.source, 0)
}

// waitAnew does not count the time so far against c's client.
func (b *budget) waitAnew(c *conn) {
	if c.place != nil {
		c.line.MoveToBack(c.place)
		c.since = time.Now()
	}
}

// isBlocked reports whether c can do nothing until its client does.
func (c *conn) isBlocked() bool {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok || c.waits&forEnd != 0 {
		return true
	}
	if c.waits&forSpace != 0 {
		return !isReady(tcp, unix.POLLOUT)
	}
	received := c.received.Load() // first, since Read adds to it only after it has stopped reading
	return c.reading.Load() && !hasMoreThan(tcp, received)
}

func isReady(c syscall.Conn, event int16) (ready bool) {
	control(c, func(fd int) {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
		ready = n > 0 || err != nil // it was interrupted
	})
	return ready
}

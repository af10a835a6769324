package source

import (
	"context"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
)

// PendingConns holds the connections that have yet to show who they are. When it is full,
// the source that has most loses its oldest, so a crowd pushes out only its own.
// Its size is its share of the process's files. One goroutine owns it.
type PendingConns struct {
	size   int
	guests []guest // oldest first
	counts map[Source]int
}

type guest struct {
	from      Source
	handshake context.Context
	end       context.CancelFunc
}

// Enter returns the context of a new connection's handshake.
func (l *PendingConns) Enter(ctx context.Context, from Source, timeout time.Duration) (context.Context, context.CancelFunc) {
	if l.size == 0 {
		l.size = files.OfProcess().ForHandshakes()
	}
	if len(l.guests) == l.size {
		l.guests = slices.DeleteFunc(l.guests, func(g guest) bool { return g.handshake.Err() != nil })
	}
	if len(l.guests) == l.size {
		l.evict()
	}
	handshake, end := context.WithTimeout(ctx, timeout)
	l.guests = append(l.guests, guest{from, handshake, end})
	return handshake, end
}

func (l *PendingConns) evict() {
	if clear(l.counts); l.counts == nil {
		l.counts = make(map[Source]int)
	}
	most := 0
	for _, g := range l.guests {
		l.counts[g.from]++
		most = max(most, l.counts[g.from])
	}
	i := slices.IndexFunc(l.guests, func(g guest) bool { return l.counts[g.from] == most })
	l.guests[i].end()
	l.guests = slices.Delete(l.guests, i, i+1)
}

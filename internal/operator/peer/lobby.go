package peer

import (
	"context"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// A lobby holds the connections that have yet to show who they are. When it is full,
// the source that has most loses its oldest, so a crowd pushes out only its own.
// One goroutine owns it.
type lobby struct {
	guests []guest // oldest first
	counts map[source.Source]int
}

type guest struct {
	from      source.Source
	handshake context.Context
	end       context.CancelFunc
}

// enter returns the context of a new connection's handshake.
func (l *lobby) enter(ctx context.Context, from source.Source) (context.Context, context.CancelFunc) {
	if len(l.guests) == maxHandshakes {
		l.guests = slices.DeleteFunc(l.guests, func(g guest) bool { return g.handshake.Err() != nil })
	}
	if len(l.guests) == maxHandshakes {
		l.evict()
	}
	handshake, end := context.WithTimeout(ctx, handshakeTimeout)
	l.guests = append(l.guests, guest{from, handshake, end})
	return handshake, end
}

func (l *lobby) evict() {
	if clear(l.counts); l.counts == nil {
		l.counts = make(map[source.Source]int)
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

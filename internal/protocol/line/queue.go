package line

// A Queue is a line of calls that are open, so no place is paused or has a ticket. Its user
// says how each owner stands, and when there is no room. The zero value is empty.
type Queue[T any] struct{ flows flows[T] }

// Len returns the number of places.
func (q *Queue[T]) Len() int { return q.flows.root.places }

// An order makes about a dozen calls after its first, so at these weights orders end faster than they begin.
var (
	underWay = step{"under way", 24}
	// The operators have spent most of what an order costs by its finalize.
	finishing = step{"finishing", 96}
	starting  = step{"starting", 1}
)

// Join takes a new place, whose source has a weight. A queue that is full drops one, which it
// returns: the newest of whoever is furthest over its weight. That may be p.
func (q *Queue[T]) Join(p *Place[T], s Standing, weight float64, full bool) (dropped *Place[T]) {
	path := path{underWay, underWay, {p.Source, weight}}
	if s == Finishing {
		path[0] = finishing
	} else if s != UnderWay {
		path[0], path[1] = starting, standings[s]
	}
	if q.Len() == 0 {
		q.flows.byKey = map[flowKey[T]]*flow[T]{}
	} else if full {
		if dropped = q.flows.victim(path); dropped == nil {
			return p
		}
		q.flows.remove(dropped)
	}
	q.flows.add(p, path, false)
	return dropped
}

// Leave gives up a place, if it is in the queue.
func (q *Queue[T]) Leave(p *Place[T]) {
	if p.Waiting() {
		q.flows.remove(p)
	}
}

// Next removes and returns the place whose turn it is, or nil.
func (q *Queue[T]) Next() *Place[T] {
	p := q.flows.next()
	if p != nil {
		q.flows.remove(p)
	}
	return p
}

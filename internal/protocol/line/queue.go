package line

// A Queue is a line of calls that are open, so no place is paused or has a ticket. Its user
// says how each owner ranks, and when there is no room. The zero value is empty.
type Queue[T any] struct{ flows flows[T] }

// A Rank is a kind of call. Ranks share a Queue's turns by their weights, and then their sources and accounts do equally.
type Rank struct {
	Name   string
	Weight float64
}

func (r Rank) path(o Owner) path { return path{{r.Name, r.Weight}, {o.Source, 1}, {o.Account, 1}} }

// Len returns the number of places.
func (q *Queue[T]) Len() int { return q.flows.root.places }

// Ahead returns at most how many of the present places would go before an owner's new one.
func (q *Queue[T]) Ahead(o Owner, r Rank) int { return q.flows.ahead(r.path(o)) }

// Sources returns how many have a place in a rank.
func (q *Queue[T]) Sources(r Rank) int {
	if f := q.flows.byKey[flowKey[T]{&q.flows.root, r.Name}]; f != nil {
		return len(f.all)
	}
	return 0
}

// Join takes a new place, at the end of its rank's round or else at the front. A queue that is full
// drops one, which it returns: the newest of whoever is furthest over its weight. That may be p.
func (q *Queue[T]) Join(p *Place[T], r Rank, front, full bool) (dropped *Place[T]) {
	path := r.path(p.Owner)
	if q.Len() == 0 {
		q.flows.byKey = map[flowKey[T]]*flow[T]{}
	} else if full {
		if dropped = q.flows.victim(path); dropped == nil {
			return p
		}
		q.flows.remove(dropped)
	}
	q.flows.add(p, path, front)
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

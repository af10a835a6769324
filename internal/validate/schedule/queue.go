package schedule

import (
	"cmp"
	"math"
	"slices"
)

// accountBuckets bounds the memory that fairness takes. Accounts whose hashes
// fall in one bucket share a turn.
const accountBuckets = 1 << 12

// An item is a waiting task.
type item struct {
	task     Task
	target   uint64
	cohort   uint32
	fallback uint32
	account  uint16 // its bucket
	weight   uint8
	rolling  bool
	next     *item
}

// A list is a first-in, first-out queue.
type list struct{ head, tail *item }

func (l *list) push(it *item) {
	if l.head == nil {
		l.head = it
	} else {
		l.tail.next = it
	}
	l.tail = it
}

func (l *list) pop() *item {
	it := l.head
	if it != nil {
		l.head, it.next = it.next, nil
	}
	if l.head == nil {
		l.tail = nil
	}
	return it
}

// A rota lets accounts take turns.
type rota struct {
	cohort uint32
	weight int
	turns  list            // each account's oldest item
	behind map[uint16]list // its other items; present if it has a turn and is not alone
}

func (r *rota) push(it *item) {
	r.weight += int(it.weight)
	if r.turns.head == nil {
		r.turns.push(it) // most rotas never hold more, and need no map
		return
	}
	if len(r.behind) == 0 {
		r.behind = map[uint16]list{r.turns.head.account: {}}
	}
	rest, hasTurn := r.behind[it.account]
	if hasTurn {
		rest.push(it)
	} else {
		r.turns.push(it)
	}
	r.behind[it.account] = rest
}

func (r *rota) pop() *item {
	it := r.turns.pop()
	if it == nil {
		return nil
	}
	r.weight -= int(it.weight)
	it.cohort = r.cohort
	rest := r.behind[it.account]
	if successor := rest.pop(); successor != nil {
		r.turns.push(successor)
		r.behind[it.account] = rest
	} else {
		delete(r.behind, it.account)
	}
	return it
}

// cohorts has a rota for each cohort that is waiting, earliest first. With one
// rota for all, a busy account's tasks could wait behind newer ones for ever.
type cohorts []rota

func (c *cohorts) push(it *item) {
	if it.rolling {
		it.cohort = c.roll(it.cohort)
	}
	i, found := slices.BinarySearchFunc(*c, it.cohort, func(r rota, cohort uint32) int { return cmp.Compare(r.cohort, cohort) })
	if !found {
		*c = slices.Insert(*c, i, rota{cohort: it.cohort})
	}
	(*c)[i].push(it)
}

// roll moves the rota of the rolling tasks on to a cohort, unless it is beyond, and returns where it is.
func (c *cohorts) roll(cohort uint32) uint32 {
	i := slices.IndexFunc(*c, func(r rota) bool { return r.turns.head.rolling })
	if i < 0 {
		return cohort
	}
	if r := &(*c)[i]; r.cohort >= cohort {
		return r.cohort
	}
	(*c)[i].cohort = cohort
	slices.SortFunc(*c, func(a, b rota) int { return cmp.Compare(a.cohort, b.cohort) })
	return cohort
}

func (c *cohorts) pop() *item {
	if len(*c) == 0 {
		return nil
	}
	it := (*c)[0].pop()
	if (*c)[0].turns.head == nil {
		*c = slices.Delete(*c, 0, 1)
	}
	return it
}

// A rank orders tasks by priority and then by cohort, the lowest first.
type rank uint64

// noRank is that of an empty queue.
const noRank rank = math.MaxUint64

// spare reports whether a rank is that of nothing urgent.
func (r rank) spare() bool { return r>>32 != rank(Urgent) }

// reviewed is how many spare tasks are asked again each time that one is chosen.
const reviewed = 3

// A queue yields urgent tasks before spare ones, and drops the unwanted.
type queue struct {
	urgent cohorts
	// A spare task may become urgent or unwanted under a load that never lets up,
	// so all are asked again in rounds, which move them from unasked to spare.
	spare, unasked cohorts
}

func (q *queue) empty() bool { return len(q.urgent)+len(q.spare)+len(q.unasked) == 0 }

func (q *queue) push(it *item) { q.urgent.push(it) }

// choose settles which task pop will return, and returns its rank.
func (q *queue) choose() rank {
	q.review()
	for !q.empty() {
		from, wanted := q.source()
		it := (*from)[0].turns.head
		priority := it.task.Priority()
		if priority <= wanted {
			return rank(priority)<<32 | rank((*from)[0].cohort)
		}
		q.file(from.pop(), priority)
	}
	return noRank
}

// weight returns that of the tasks that are not known to be spare.
func (q *queue) weight() (total int) {
	for i := range q.urgent {
		total += q.urgent[i].weight
	}
	return total
}

// pop removes the task that was chosen.
func (q *queue) pop() *item {
	from, _ := q.source()
	return from.pop()
}

// source returns where the next task is, and the priority of those there.
func (q *queue) source() (*cohorts, Priority) {
	switch {
	case len(q.urgent) > 0:
		return &q.urgent, Urgent
	case len(q.spare) > 0:
		return &q.spare, Spare
	}
	return &q.unasked, Spare
}

func (q *queue) review() {
	if len(q.unasked) == 0 {
		q.spare, q.unasked = q.unasked, q.spare
	}
	for i := 0; i < reviewed && len(q.unasked) > 0; i++ {
		it := q.unasked.pop()
		q.file(it, it.task.Priority())
	}
}

func (q *queue) file(it *item, priority Priority) {
	switch priority {
	case Urgent:
		q.urgent.push(it)
	case Spare:
		q.spare.push(it)
	case Unwanted:
		it.task.Drop()
	}
}

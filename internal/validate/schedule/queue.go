package schedule

import (
	"cmp"
	"slices"
)

// accountBuckets bounds the memory that fairness takes. Accounts whose hashes
// fall in one bucket share a turn.
const accountBuckets = 1 << 12

// An item is a waiting task.
type item struct {
	task    Task
	target  uint64
	cohort  uint32
	account uint16 // its bucket
	next    *item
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
	turns  list            // each account's oldest item
	behind map[uint16]list // its other items; present if it has a turn
}

func (r *rota) push(it *item) {
	if r.behind == nil {
		r.behind = make(map[uint16]list)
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
	i, found := slices.BinarySearchFunc(*c, it.cohort, func(r rota, cohort uint32) int { return cmp.Compare(r.cohort, cohort) })
	if !found {
		*c = slices.Insert(*c, i, rota{cohort: it.cohort})
	}
	(*c)[i].push(it)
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

// A queue yields urgent tasks before spare ones, and drops the unwanted.
type queue struct{ urgent, spare cohorts }

func (q *queue) empty() bool { return len(q.urgent)+len(q.spare) == 0 }

func (q *queue) push(it *item) { q.urgent.push(it) }

// pop asks each task for its priority as it comes up. It also asks one spare
// task, which may have become urgent or unwanted under a load that never lets up.
func (q *queue) pop() *item {
	if !q.spareOnly() {
		if it := q.spare.pop(); it != nil {
			q.file(it, it.task.Priority())
		}
	}
	for !q.empty() {
		from, wanted := &q.urgent, Urgent
		if q.spareOnly() {
			from, wanted = &q.spare, Spare
		}
		it := from.pop()
		priority := it.task.Priority()
		if priority <= wanted {
			return it
		}
		q.file(it, priority)
	}
	return nil
}

func (q *queue) spareOnly() bool { return len(q.urgent) == 0 }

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

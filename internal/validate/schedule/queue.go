package schedule

import (
	"slices"
)

// accountBuckets bounds the memory that fairness takes. Accounts whose hashes
// fall in one bucket share a turn.
const accountBuckets = 1 << 12

// An item is a waiting task.
type item struct {
	task    Task
	target  uint64
	account uint16 // its bucket
	weight  uint8
	group   uint8
	again   bool
	ahead   bool
	next    *item
}

// fresh returns its weight, unless it has had a turn.
func (it *item) fresh() int {
	if it.again {
		return 0
	}
	return int(it.weight)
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

func (l *list) pushFront(it *item) {
	if it.next, l.head = l.head, it; l.tail == nil {
		l.tail = it
	}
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

func (l *list) hasUnwanted() bool {
	for it := l.head; it != nil; it = it.next {
		if it.task.Priority() == Unwanted {
			return true
		}
	}
	return false
}

// A rota lets accounts take turns.
type rota struct {
	group  uint8
	weight int
	fresh  int             // of that weight
	turns  list            // each account's oldest item
	behind map[uint16]list // its other items; present if it has a turn and is not alone
}

func (r *rota) push(it *item) {
	r.weight, r.fresh = r.weight+int(it.weight), r.fresh+it.fresh()
	if r.turns.head == nil {
		r.turns.push(it) // most rotas never hold more, and need no map
		return
	}
	if len(r.behind) == 0 {
		r.behind = map[uint16]list{r.turns.head.account: {}}
	}
	rest, hasTurn := r.behind[it.account]
	switch {
	case !hasTurn:
		r.turns.push(it)
	case it.ahead:
		rest.pushFront(it)
	default:
		rest.push(it)
	}
	r.behind[it.account] = rest
}

func (r *rota) pop() *item {
	it := r.turns.pop()
	if it == nil {
		return nil
	}
	r.weight, r.fresh = r.weight-int(it.weight), r.fresh-it.fresh()
	rest := r.behind[it.account]
	if successor := rest.pop(); successor != nil {
		r.turns.push(successor)
		r.behind[it.account] = rest
	} else {
		delete(r.behind, it.account)
	}
	return it
}

// sweep drops the unwanted, and keeps the order of the rest.
func (r *rota) sweep() {
	found := r.turns.hasUnwanted()
	for _, rest := range r.behind {
		found = found || rest.hasUnwanted()
	}
	if !found {
		return
	}
	kept := rota{group: r.group}
	for it := r.pop(); it != nil; it = r.pop() {
		if it.task.Priority() == Unwanted {
			it.task.Drop()
		} else {
			kept.push(it)
		}
	}
	*r = kept
}

// groups has a rota for each group that is waiting, the next to have a turn first.
type groups []rota

func (g *groups) push(it *item) {
	i := slices.IndexFunc(*g, func(r rota) bool { return r.group == it.group })
	if i < 0 {
		i, *g = len(*g), append(*g, rota{group: it.group})
	}
	(*g)[i].push(it)
}

func (g *groups) pop() *item {
	if len(*g) == 0 {
		return nil
	}
	first := (*g)[0]
	it := first.pop()
	if *g = slices.Delete(*g, 0, 1); first.turns.head != nil {
		*g = append(*g, first)
	}
	return it
}

// none is the priority of an empty queue.
const none = Unwanted

// reviewed is how many spare tasks are asked again each time that one is chosen.
const reviewed = 3

// A triage yields urgent tasks before spare ones, and drops the unwanted.
type triage struct {
	urgent groups
	// A spare task may become urgent or unwanted under a load that never lets up,
	// so all are asked again in rounds, which move them from unasked to spare.
	spare, unasked groups
}

func (q *triage) empty() bool { return len(q.urgent)+len(q.spare)+len(q.unasked) == 0 }

func (q *triage) push(it *item) { q.urgent.push(it) }

// choose settles which task pop will return, and returns its priority.
func (q *triage) choose() Priority {
	q.review()
	for !q.empty() {
		from, wanted := q.source()
		it := (*from)[0].turns.head
		priority := it.task.Priority()
		if priority <= wanted {
			return priority
		}
		q.file(from.pop(), priority)
	}
	return none
}

// weight returns that of the tasks that are not known to be spare.
func (q *triage) weight() (total int) {
	for i := range q.urgent {
		total += q.urgent[i].weight
	}
	return total
}

// accounts returns how many of those tasks have a turn in one round.
func (q *triage) accounts() (total int) {
	for i := range q.urgent {
		total += max(len(q.urgent[i].behind), 1)
	}
	return total
}

// fresh is weight, for the tasks that have never had a turn.
func (q *triage) fresh() (total int) {
	for i := range q.urgent {
		total += q.urgent[i].fresh
	}
	return total
}

// pop removes the task that was chosen.
func (q *triage) pop() *item {
	from, _ := q.source()
	return from.pop()
}

// source returns where the next task is, and the priority of those there.
func (q *triage) source() (*groups, Priority) {
	switch {
	case len(q.urgent) > 0:
		return &q.urgent, Urgent
	case len(q.spare) > 0:
		return &q.spare, Spare
	}
	return &q.unasked, Spare
}

// sweep drops the unwanted, wherever they stand.
func (q *triage) sweep() {
	for _, g := range []*groups{&q.urgent, &q.spare, &q.unasked} {
		for i := range *g {
			(*g)[i].sweep()
		}
		*g = slices.DeleteFunc(*g, func(r rota) bool { return r.turns.head == nil })
	}
}

func (q *triage) review() {
	if len(q.unasked) == 0 {
		q.spare, q.unasked = q.unasked, q.spare
	}
	for i := 0; i < reviewed && len(q.unasked) > 0; i++ {
		it := q.unasked.pop()
		q.file(it, it.task.Priority())
	}
}

func (q *triage) file(it *item, priority Priority) {
	switch priority {
	case Urgent:
		q.urgent.push(it)
	case Spare:
		q.spare.push(it)
	case Unwanted:
		it.task.Drop()
	}
}

package slicesim

import (
	"container/heap"
	"time"
)

// after puts something on the agenda.
func (r *run) after(d time.Duration, do func()) {
	r.serial++
	heap.Push(&r.agenda, &event{r.now + max(0, d), r.serial, do})
}

// during does something at a random time in the storm, unless that has ended early.
func (r *run) during(do func()) {
	r.after(r.UpTo(r.storm), func() {
		if !r.ended {
			do()
		}
	})
}

type event struct {
	at     time.Duration
	serial uint64 // breaks ties
	do     func()
}

// An agenda is a heap of events, the earliest first.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

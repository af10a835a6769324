package line

import (
	"cmp"
	"container/heap"
)

// A path leads to an owner's places: by its standing, its source and its account.
type path [3]step

type step struct {
	key    string
	weight float64
}

// A flow is a node of the tree that paths make, and a place is a leaf. A flow's children
// take turns by self-clocked fair queueing: each has a tag, the least goes next, and
// a turn adds its names over the child's weight. A child that is not calling keeps
// its tag, so it is first when it comes back, but has saved up only that one turn.
type flow[T any] struct {
	step
	parent *flow[T]
	place  *Place[T] // of a leaf
	tag    float64
	serial uint64 // breaks ties, by seniority

	places  int
	clock   float64 // the greatest tag that has had a turn
	weights float64 // of its children
	calling byTag[T]
	all     byLoad[T]

	tagIndex, loadIndex int // in its parent's heaps; tagIndex is -1 unless it is calling
}

func (f *flow[T]) load() float64 { return float64(f.places) / f.weight }

// setCalling passes up the tree whether a leaf may have a turn.
func (f *flow[T]) setCalling(calling bool) {
	for ; f.parent != nil && calling != (f.tagIndex >= 0); f = f.parent {
		if calling {
			heap.Push(&f.parent.calling, f)
		} else if heap.Remove(&f.parent.calling, f.tagIndex); len(f.parent.calling) > 0 {
			return
		}
	}
}

type flowKey[T any] struct {
	parent *flow[T]
	key    string
}

// flows is the tree. A flow lasts while it has a place.
type flows[T any] struct {
	root   flow[T]
	byKey  map[flowKey[T]]*flow[T]
	serial uint64
}

// add hangs a place from its path, whose weights then hold. New flows join the end of their round, or else its front.
func (t *flows[T]) add(p *Place[T], path path, front bool) {
	t.serial++
	at := &t.root
	for _, s := range path {
		child := t.byKey[flowKey[T]{at, s.key}]
		if child == nil {
			child = &flow[T]{step: s, tag: at.clock, serial: t.serial}
			if !front {
				child.tag += 1 / s.weight
			}
			t.byKey[flowKey[T]{at, s.key}] = child
			at.adopt(child)
		}
		at.weights, child.weight = at.weights+(s.weight-child.weight), s.weight
		at = child
	}
	p.leaf = flow[T]{step: step{weight: 1}, place: p, serial: cmp.Or(p.leaf.serial, t.serial)}
	at.adopt(&p.leaf)
	for f := &p.leaf; f != nil; f = f.parent {
		if f.places++; f.parent != nil {
			heap.Fix(&f.parent.all, f.loadIndex)
		}
	}
	p.leaf.setCalling(true)
}

func (f *flow[T]) adopt(child *flow[T]) {
	child.parent, child.tagIndex = f, -1
	f.weights += child.weight
	heap.Push(&f.all, child)
}

func (t *flows[T]) remove(p *Place[T]) {
	p.leaf.setCalling(false)
	for f := &p.leaf; f.parent != nil; f = f.parent {
		if f.places--; f.places > 0 {
			heap.Fix(&f.parent.all, f.loadIndex)
			continue
		}
		heap.Remove(&f.parent.all, f.loadIndex)
		f.parent.weights -= f.weight
		delete(t.byKey, flowKey[T]{f.parent, f.key})
	}
	t.root.places--
	p.leaf.parent = nil
}

// first returns the place whose turn it is, or nil.
func (t *flows[T]) first() *Place[T] {
	f := &t.root
	for len(f.calling) > 0 {
		f = f.calling[0]
	}
	return f.place
}

// next is first, and charges the place's flows for the turn.
func (t *flows[T]) next() *Place[T] {
	p := t.first()
	if p == nil {
		return nil
	}
	for f := p.leaf.parent; f.parent != nil; f = f.parent {
		f.parent.clock = max(f.parent.clock, f.tag)
		f.tag = f.parent.clock + float64(p.Names)/f.weight
		heap.Fix(&f.parent.calling, f.tagIndex)
	}
	return p
}

// victim returns the place that a new one on a path displaces, or nil if the newcomer
// would itself be the furthest over its weight.
func (t *flows[T]) victim(path path) *Place[T] {
	at := &t.root
	for _, s := range path {
		own, places := t.byKey[flowKey[T]{at, s.key}], 1
		if own != nil {
			places += own.places
		}
		if f := at.all[0]; f.load() > float64(places)/s.weight {
			for f.place == nil {
				f = f.all[0]
			}
			return f.place
		}
		if at = own; at == nil {
			break
		}
	}
	return nil
}

// ahead returns at most how many of the present places go before a new one on a path,
// if all have as many names.
func (t *flows[T]) ahead(path path) int {
	var chain [len(path) + 1]*flow[T]
	chain[0] = &t.root
	for i, s := range path {
		chain[i+1] = t.byKey[flowKey[T]{chain[i], s.key}]
	}
	turns := 1.0 // its own among them
	if account := chain[len(path)]; account != nil {
		turns += float64(account.places)
	}
	for i := len(path) - 1; i >= 0; i-- {
		if f := chain[i]; f != nil {
			turns += f.beside(chain[i+1], turns/path[i].weight)
		}
	}
	return int(turns) - 1
}

// beside returns at most how many turns a flow's children have in some rounds, but for one
// child, which may be nil. If there are many, it does not look at each.
func (f *flow[T]) beside(own *flow[T], rounds float64) (turns float64) {
	if len(f.all) > 16 {
		own = cmp.Or(own, &flow[T]{})
		return min(rounds*(f.weights-own.weight), float64(f.places-own.places))
	}
	for _, child := range f.all {
		if child != own {
			turns += min(rounds*child.weight, float64(child.places))
		}
	}
	return turns
}

// byTag is a heap of flows, the next to have a turn first.
type byTag[T any] []*flow[T]

func (h byTag[T]) Len() int { return len(h) }

func (h byTag[T]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].tag, h[j].tag), cmp.Compare(h[i].serial, h[j].serial)) < 0
}

func (h byTag[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].tagIndex, h[j].tagIndex = i, j
}

func (h *byTag[T]) Push(f any) {
	f.(*flow[T]).tagIndex = len(*h)
	*h = append(*h, f.(*flow[T]))
}

func (h *byTag[T]) Pop() any {
	f := pop((*[]*flow[T])(h))
	f.tagIndex = -1
	return f
}

// byLoad is a heap of flows, the furthest over its weight first, and then the newest.
type byLoad[T any] []*flow[T]

func (h byLoad[T]) Len() int { return len(h) }

func (h byLoad[T]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].load(), h[j].load()), cmp.Compare(h[i].serial, h[j].serial)) > 0
}

func (h byLoad[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].loadIndex, h[j].loadIndex = i, j
}

func (h *byLoad[T]) Push(f any) {
	f.(*flow[T]).loadIndex = len(*h)
	*h = append(*h, f.(*flow[T]))
}

func (h *byLoad[T]) Pop() any { return pop((*[]*flow[T])(h)) }

func pop[T any](h *[]*flow[T]) *flow[T] {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}

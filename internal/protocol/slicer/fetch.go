package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// firstRetry is how long a peer has to answer before another is asked. Its own next turn
	// comes after as long, and then after twice as long, up to sixteen times.
	firstRetry = 500 * time.Millisecond
	// maxNames is how many names a peer is served in a round of pulses.
	maxNames = 256
)

// A fetcher asks peers for what is missing. The parts say anew in each step what they need, and
// what they no longer name is forgotten. Each peer has its own timer for each want, and no
// message touches a timer, so nothing that one peer does can put off asking another.
type fetcher struct {
	*env
	peers *peers

	wants  map[mtc.Hash]*want
	needed []*want // in this step
	asked  int     // counts the asks
}

// A need is something that is missing.
type need struct {
	name   mtc.Hash
	from   policy.Set    // the peers that should have it
	atOnce int           // how many of them may owe an answer at one time
	after  time.Duration // for which it may still be on its way
	recall *message.Recall
}

type want struct {
	need
	since  time.Time
	needed bool
	asks   map[int]ask // by peer
}

type ask struct {
	at       time.Time
	tries    int
	answered bool
}

func (f *fetcher) need(n need) {
	w := f.wants[n.name]
	if w == nil {
		w = &want{since: f.now, asks: map[int]ask{}}
		f.wants[n.name] = w
	}
	if !w.needed {
		w.need, w.needed, f.needed = n, true, append(f.needed, w)
	}
	w.from |= n.from
}

// recall needs part of the past.
func (f *fetcher) recall(r message.Recall, from policy.Set) {
	f.need(need{name: f.nameOf(r), from: from, atOnce: 1, recall: &r})
}

func (f *fetcher) nameOf(r message.Recall) mtc.Hash {
	return wire.Name(f.newest, "recall", r.Marshal())
}

// answered notes a peer's answer to a recall, and reports whether it owed one.
func (f *fetcher) answered(r message.Recall, peer int) bool {
	w := f.wants[f.nameOf(r)]
	if w == nil {
		return false
	}
	a := w.asks[peer]
	if a.tries == 0 || a.answered {
		return false
	}
	a.answered = true
	w.asks[peer] = a
	return true
}

// isRepeated reports whether a recall that is needed has been sent more than once.
func (f *fetcher) isRepeated(r message.Recall) bool {
	tries := 0
	for _, a := range f.wants[f.nameOf(r)].asks {
		tries += a.tries
	}
	return tries > 1
}

// fetch sends the asks that are due.
func (f *fetcher) fetch() {
	names := map[int]message.Want{}
	for _, w := range f.needed {
		for _, p := range f.choose(w) {
			f.asked++
			w.asks[p.number], p.lastAsk = ask{at: f.now, tries: w.asks[p.number].tries + 1}, f.asked
			f.due(f.now.Add(firstRetry))
			if w.recall != nil {
				f.mention(only(p.number), frame(message.SliceRecall, w.recall))
			} else if len(names[p.number]) < maxNames {
				names[p.number] = append(names[p.number], w.name)
			}
		}
	}
	for _, p := range f.peers.all {
		if len(names[p.number]) > 0 {
			f.mention(only(p.number), frame(message.SliceWant, names[p.number]))
		}
	}
	for name, w := range f.wants {
		if !w.needed {
			delete(f.wants, name)
		}
		w.needed = false
	}
	f.needed = nil
}

// choose returns the peers to ask now: those that have failed least, and then those that have rested longest.
func (f *fetcher) choose(w *want) (chosen []*remote) {
	if !f.due(w.since.Add(w.after)) {
		return nil
	}
	room := w.atOnce
	for _, p := range f.peers.all {
		switch a := w.asks[p.number]; {
		case a.tries > 0 && !f.due(a.at.Add(firstRetry)):
			room--
		case !w.from.Has(p.number) || !f.peers.isUp(p):
		case a.tries == 0 || f.due(a.at.Add(firstRetry<<min(a.tries-1, 4))):
			chosen = append(chosen, p)
		}
	}
	slices.SortStableFunc(chosen, func(a, b *remote) int {
		if d := w.asks[a.number].tries - w.asks[b.number].tries; d != 0 {
			return d
		}
		return a.lastAsk - b.lastAsk
	})
	return chosen[:min(len(chosen), max(room, 0))]
}

// ripening is how long what a peer announces may still be on its way from its author.
func (e *env) ripening() time.Duration { return max(e.tick/4, 100*time.Millisecond) }

package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	firstRetry  = 500 * time.Millisecond // doubles, up to eight times as long
	fetchBudget = 8192                   // names served to a peer in a round of gossip
)

// A want is a name that has been asked for.
type want struct {
	ancestors int       // that were asked for with it
	reported  bool      // a report leads to it
	above     lane.Load // of the chain between
	outcomes  bool      // it is part of an outcome list

	tries   int
	tried   policy.Set
	owed    *remote // was asked last, had named it, and has not yet been blamed
	asked   *remote
	askedAt time.Time
	retryAt time.Time
	pass    int // the last that needed it
}

// fetch asks for a name, unless it has done so lately. Each peer that should
// have it is asked once without a long wait; later tries go round the others too.
func (n *Node) fetch(name mtc.Hash, from *remote, as want) {
	if from != nil && !n.isUp(from) {
		from = nil
	}
	old := cmp.Or(n.wants[name], &want{})
	old.outcomes = old.outcomes || as.outcomes
	untried := from != nil && !old.tried.Has(from.number)
	waiting := n.now.Before(old.retryAt) && (!untried || n.now.Sub(old.askedAt) < firstRetry)
	if old.pass, n.suspect = n.passes, true; waiting || n.isComing(old) {
		old.reported = old.reported || as.reported
		return
	}
	p := from
	if from == nil || !untried && old.tries%2 == 1 {
		up := slices.DeleteFunc(slices.Clone(n.peers), func(p *remote) bool { return !n.isUp(p) })
		if len(up) == 0 {
			return
		}
		turn := old.tries
		if from != nil {
			turn /= 2
		}
		p = up[(int(name[0])+turn)%len(up)]
	}
	p.fetches = append(p.fetches, message.Wanted{Name: name, Ancestors: as.ancestors})
	if as.tries, as.tried, as.outcomes, as.pass = old.tries+1, old.tried, old.outcomes, n.passes; p == from {
		as.owed, as.tried = p, as.tried.With(p.number)
	}
	as.asked, as.askedAt, as.retryAt = p, n.now, n.now.Add(firstRetry<<min(old.tries/2, 3))
	n.wants[name] = &as
}

// fetchLost asks a front door for a parcel that it has reminded this operator
// of. Only the door says that there is such a parcel, so it makes no want.
func (n *Node) fetchLost(door *remote, name mtc.Hash) {
	if n.now.Sub(door.lostAt) >= firstRetry {
		door.lost, door.lostAt = map[mtc.Hash]bool{}, n.now
	}
	if !door.lost[name] && len(door.lost) < message.MaxNames {
		door.lost[name], door.fetches = true, append(door.fetches, message.Wanted{Name: name})
	}
}

// isComing reports whether the peer that was asked is busy sending what else it
// was asked for. A liar could drag that out, so it is believed only for a while.
func (n *Node) isComing(w *want) bool {
	return w.asked != nil && n.now.Sub(w.asked.answeredAt) < firstRetry/2 && n.now.Sub(w.askedAt) < n.pace.ripen
}

// arrived returns how a name was wanted, if it was.
func (n *Node) arrived(name mtc.Hash) want {
	w := n.wants[name]
	if w == nil {
		return want{}
	}
	if w.asked != nil {
		w.asked.answeredAt = n.now
	}
	delete(n.wants, name)
	return *w
}

// expect notes that the parent of what has just arrived is coming behind it.
func (n *Node) expect(parent mtc.Hash, child want) {
	if child.ancestors > 0 {
		child.ancestors--
		child.askedAt, child.retryAt = n.now, n.now.Add(firstRetry)
		n.wants[parent] = &child
	}
}

// blame notes who has named something and then not sent it.
func (n *Node) blame() {
	for _, w := range n.wants {
		if w.owed != nil && n.now.Sub(w.askedAt) >= firstRetry && !n.isComing(w) {
			w.owed.failedAt, w.owed = n.now, nil
		}
	}
}

// serve answers a peer's fetch from the disk.
func (n *Node) serve(p *remote, wanted message.Fetching) {
	var names []mtc.Hash
	for _, w := range wanted {
		for name, left := w.Name, w.Ancestors; left >= 0 && name != (mtc.Hash{}) && p.budget > 0; left-- {
			names, name = append(names, name), n.parentOf(name, left > 0)
			p.budget--
		}
	}
	n.afterSync(func(w World) {
		for _, name := range names {
			w.SendStored(p.number, name)
		}
	})
}

// parentOf returns what comes before a record or an outcome list, or zero.
func (n *Node) parentOf(name mtc.Hash, wanted bool) mtc.Hash {
	if !wanted {
		return mtc.Hash{}
	}
	if link := n.pool.Complete(name); link != nil && link.Up != nil {
		return link.Up.Name
	}
	for _, list := range n.history {
		if list.Name == name {
			return list.Previous
		}
	}
	return mtc.Hash{}
}

package lane

import (
	"iter"
	"unique"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Reason is a no. Half of real traffic fails, for few distinct reasons, so
// equal ones are kept once.
type Reason = unique.Handle[request.Verdict]

// An Objection is one operator's no.
type Objection struct {
	Operator int
	request.Verdict
}

// Noes holds short lists of noes, one for each request, at 16 bytes a no. The
// zero value is empty.
type Noes struct {
	pages []*[tablePage]no
	used  NoList // the highest that has been handed out
	free  NoList
}

// A NoList names a list in a Noes. Zero is the empty list.
type NoList uint32

type no struct {
	reason   Reason
	next     NoList
	operator uint8
}

func (n *Noes) at(l NoList) *no { return &n.pages[l/tablePage][l%tablePage] }

// All yields a list's noes, in no particular order.
func (n *Noes) All(l NoList) iter.Seq[Objection] {
	return func(yield func(Objection) bool) {
		for ; l != 0 && yield(Objection{int(n.at(l).operator), n.at(l).reason.Value()}); l = n.at(l).next {
		}
	}
}

// Of returns the place of an operator's no in a list. If it has none, the place
// is new and holds the zero Reason, and the caller must fill it.
func (n *Noes) Of(l *NoList, operator int) *Reason {
	for at := *l; at != 0; at = n.at(at).next {
		if int(n.at(at).operator) == operator {
			return &n.at(at).reason
		}
	}
	at := n.take()
	*n.at(at), *l = no{next: *l, operator: uint8(operator)}, at
	return &n.at(at).reason
}

func (n *Noes) take() (l NoList) {
	if n.free != 0 {
		l, n.free = n.free, n.at(n.free).next
		return l
	}
	n.used++
	if int(n.used/tablePage) == len(n.pages) {
		n.pages = append(n.pages, new([tablePage]no))
	}
	return n.used
}

// Remove takes some operators' noes out of a list.
func (n *Noes) Remove(l *NoList, operators policy.Set) {
	for *l != 0 {
		at := *l
		if first := n.at(at); operators.Has(int(first.operator)) {
			*l, *first, n.free = first.next, no{next: n.free}, at
		} else {
			l = &first.next
		}
	}
}

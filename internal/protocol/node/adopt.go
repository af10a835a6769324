package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// adoptionGrace is how long an operator tries to compute a published batch for
// itself. That is cheaper than fetching it, if the lanes are nearly all here.
const adoptionGrace = 2 * time.Second

// An adopter catches up with a window that a quorum signed without this operator.
type adopter struct {
	ahead   *window.Signed
	since   time.Time
	headers map[mtc.Hash]*tally.Header
	pages   map[mtc.Hash]*tally.Page
	stale   bool // something has come since adopt last looked

	lacksHeader  mtc.Hash
	lacksHeaders int // counting those before it
	lacksPages   []mtc.Hash
}

func (n *Node) receiveWindow(w *window.Signed) {
	switch h := n.head; {
	case h != nil && w.Number == h.Number && w.Hash() == h.hash:
		n.addSignatures(w.Signatures...)
	case h != nil && n.contradictsHead(w):
		n.Log.Error("a quorum has signed a window that contradicts this operator's", "batch", w.Number, "signers", w.Signers())
		if n.published != nil {
			n.accuseOf(0, message.Window, n.published.Marshal(), w.Marshal())
		}
	case w.Number < n.height.number:
	case n.ahead == nil:
		n.adopter = adopter{ahead: w, since: n.now, stale: true, headers: map[mtc.Hash]*tally.Header{}, pages: map[mtc.Hash]*tally.Page{}}
	case w.Number > n.ahead.Number:
		n.ahead, n.stale = w, true
	}
}

func (n *Node) contradictsHead(w *window.Signed) bool {
	if w.Number < n.head.Number {
		return n.head.Extends(w.Window) != nil
	}
	return w.Extends(n.head.Window) != nil
}

func (n *Node) receiveHeader(h *tally.Header, raw []byte) {
	if wanted := n.arrived(h.Name); wanted.outcomes && n.ahead != nil {
		n.headers[h.Name], n.stale = h, true
		n.store(n.ahead.Number, h.Name, raw)
		n.expect(h.Previous, wanted)
	}
}

func (n *Node) receivePage(page *tally.Page, raw []byte) {
	if n.arrived(page.Name).outcomes && n.ahead != nil {
		n.pages[page.Name], n.stale = page, true
		n.store(n.ahead.Number, page.Name, raw)
	}
}

// adopt takes the window ahead as decided, once the outcome lists behind it are
// here. They are all that the next tally needs; the log follows by itself.
func (n *Node) adopt() bool {
	w := n.ahead
	if w == nil || !n.stale || w.Number == n.height.number && !n.due(n.since.Add(adoptionGrace)) {
		return false
	}
	n.stale, n.suspect = false, true
	history := n.assemble(w.Outcomes)
	if n.lacksHeaders > 0 || len(n.lacksPages) > 0 {
		return false
	}
	n.Log.Info("caught up", "from_batch", n.height.number, "to_batch", w.Number+1)
	n.history = history
	n.pool.Recheck()
	n.decide(&message.Decision{Window: w.Window})
	return true
}

// assemble follows the chain of outcome lists back from one, and notes what it lacks.
func (n *Node) assemble(name mtc.Hash) (history tally.History) {
	n.lacksHeaders, n.lacksPages = 0, nil
	known := map[mtc.Hash]*tally.List{}
	for _, list := range n.history {
		known[list.Name] = list
	}
	for left := historyAfter(n.Policy, n.ahead.Number); left > 0; left-- {
		list := known[name]
		if list == nil {
			header := n.headers[name]
			if header == nil {
				n.lacksHeader, n.lacksHeaders = name, left
				break
			}
			list = &tally.List{Header: *header}
			for _, page := range header.PageNames {
				if list.Pages = append(list.Pages, n.pages[page]); n.pages[page] == nil {
					n.lacksPages = append(n.lacksPages, page)
				}
			}
		}
		history, name = append(history, list), list.Previous
	}
	slices.Reverse(history)
	return history
}

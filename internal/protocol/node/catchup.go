package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// catchupGrace is how long an operator tries to compute a published batch for
// itself. That is cheaper than fetching it, if the lanes are nearly all here.
const catchupGrace = 2 * time.Second

// catchup gathers what is behind a window that a quorum signed without this operator.
type catchup struct {
	*env
	fetcher *fetcher
	accuser *accuser
	signer  *signer
	lanes   *lanes

	target
}

type target struct {
	ahead   *window.Signed // nil unless this operator is behind
	since   time.Time
	bare    bool // it was then recovering, with nothing of the lanes of its next batch
	headers map[mtc.Hash]*tally.Header
	pages   map[mtc.Hash]*tally.Page
	stale   bool // something has come since complete last looked

	lacksHeader  mtc.Hash
	lacksHeaders int // counting those before it
	lacksPages   []mtc.Hash
}

func (c *catchup) receiveWindow(w *window.Signed) {
	switch s := c.signer; {
	case s.contradicts(w.Window):
		c.Log.Error("a quorum has signed a window that contradicts this operator's", "batch", w.Number, "signers", w.Signers())
		if s.published != nil {
			c.accuser.accuseOf(0, message.Window, s.published.Marshal(), w.Marshal())
		}
	case w.Number+1 == s.next():
		s.add(w.Signatures...)
	case w.Number < s.next():
	case c.ahead == nil:
		c.target = target{ahead: w, since: c.now, stale: true, headers: map[mtc.Hash]*tally.Header{}, pages: map[mtc.Hash]*tally.Page{}}
		c.bare = s.peers.recovering() && len(c.lanes.Tips(s.next(), s.next())) == 0
	case w.Number > c.ahead.Number:
		c.ahead, c.stale = w, true
	}
}

// reached ends the catching up, if a batch that is now decided was its goal.
func (c *catchup) reached(batch uint64) {
	if ahead := c.ahead; ahead != nil && ahead.Number <= batch {
		c.target = target{}
		c.receiveWindow(ahead)
	}
}

func (c *catchup) receiveHeader(from int, h *tally.Header, raw []byte) {
	c.fetcher.answered(from, h.Name)
	if c.fetcher.wantsOutcomes(h.Name) && c.ahead != nil && c.headers[h.Name] == nil {
		c.headers[h.Name], c.stale = h, true
		c.store(c.ahead.Number, h.Name, raw)
		c.fetcher.expectList(h.Previous, h.Name)
	}
}

func (c *catchup) receivePage(from int, page *tally.Page, raw []byte) {
	c.fetcher.answered(from, page.Name)
	if c.fetcher.wantsOutcomes(page.Name) && c.ahead != nil && c.pages[page.Name] == nil {
		c.pages[page.Name], c.stale = page.Abridged(c.newest, true), true
		c.store(c.ahead.Number, page.Name, raw)
	}
}

// mustSkip reports whether there is a window ahead that this operator will not compute.
func (c *catchup) mustSkip() bool {
	return c.ahead != nil && (c.bare || c.ahead.Number > c.signer.next())
}

// complete returns the window ahead and its outcome lists, once all are here.
func (c *catchup) complete() (*window.Window, tally.History) {
	w := c.ahead
	if w == nil || !c.stale || w.CheckKnown(c.newest) != nil || !c.mustSkip() && !c.due(c.since.Add(catchupGrace)) {
		return nil, nil
	}
	c.stale, c.fetcher.suspect = false, true
	history := c.assemble(w.Outcomes)
	if c.lacksHeaders > 0 || len(c.lacksPages) > 0 {
		return nil, nil
	}
	return w.Window, history
}

// assemble follows the chain of outcome lists back from one, and notes what it lacks.
func (c *catchup) assemble(name mtc.Hash) (history tally.History) {
	c.lacksHeaders, c.lacksPages = 0, nil
	known := map[mtc.Hash]*tally.List{}
	for _, list := range c.signer.history {
		known[list.Name] = list
	}
	for left := tally.HistoryLength(c.newest, c.ahead.Number); left > 0; left-- {
		list := known[name]
		if list == nil {
			header := c.headers[name]
			if header == nil {
				c.lacksHeader, c.lacksHeaders = name, left
				break
			}
			list = &tally.List{Header: *header}
			for _, page := range header.PageNames {
				list.Pages = append(list.Pages, c.pages[page])
				if c.pages[page] == nil {
					c.lacksPages = append(c.lacksPages, page)
				}
			}
		}
		history, name = append(history, list), list.Previous
	}
	slices.Reverse(history)
	return history
}

package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

// A copier gets the endings that the table lacks, after a leap or the loss of the table: newest first, and a
// page at a time. The table keeps how far it has come, and checks each page, so the slicer only asks.
type copier struct {
	*env
	peers   *peers
	fetcher *fetcher
	storer  *storer

	reached ending.Chain // that the stores had when the last task began
	gap     ending.Gap   // as that task left it
	busy    bool
	pages   []*message.Endings // in order of arrival, and one at most from each peer
	from    []int
}

// isDone reports whether the table lacked nothing at the last look.
func (c *copier) isDone() bool { return c.gap.IsEmpty() }

func (c *copier) wanted() message.Recall {
	return message.Recall{Kind: message.SliceEndings, From: c.gap.From + 1, To: c.gap.To.Count}
}

// receive takes one page for each time that a peer was asked.
func (c *copier) receive(from int, m *message.Endings) {
	if m.Asked == c.wanted() && !slices.Contains(c.from, from) && c.fetcher.answered(m.Asked, from) {
		c.pages, c.from = append(c.pages, m), append(c.from, from)
	}
}

func (c *copier) repair() {
	if stored := c.storer.stored.Endings(); !c.busy && (stored != c.reached || len(c.pages) > 0) {
		task := &CopyEndings{reached: stored}
		if len(c.pages) > 0 {
			task.page, c.pages, c.from = c.pages[0].Page, c.pages[1:], c.from[1:]
		}
		c.busy, c.reached = true, stored
		c.start(task)
	}
	if !c.gap.IsEmpty() && c.peers.recovered {
		c.fetcher.recall(c.wanted(), c.others())
	}
}

func (c *copier) copied(t *CopyEndings) {
	if c.busy = false; t.gap != c.gap {
		c.gap, c.pages, c.from = t.gap, nil, nil
	}
}

// CopyEndings is a call of Run. No two run at once.
type CopyEndings struct {
	task
	reached ending.Chain
	page    ending.Page // empty if it only looks
	gap     ending.Gap  // the result
}

// Run stores the page if it is true, and finds what the table lacks of the slices that the stores have.
func (t *CopyEndings) Run(l *ending.Log) error {
	if err := l.Append(ending.Page{Before: t.reached}); err != nil {
		return err
	}
	err := l.Fill(t.page)
	t.gap = l.Gap()
	return err
}

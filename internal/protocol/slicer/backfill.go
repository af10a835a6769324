package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// pagesEarly is how many of one peer's pages may wait for their turn, beside the next.
const pagesEarly = 2

// backfill gets the records of the entries and the grants that a leap passed over, newest first. It asks several peers
// at once, each for another page. The index keeps how far it has come, and a task checks each page in turn.
type backfill struct {
	*env
	peers   *peers
	fetcher *fetcher

	gap     apply.Gap   // as the last task left it
	entries mtc.Subtree // of the gap's last batch, likewise
	known   bool        // no start or leap has come since that task began
	batch   uint64      // that was open then. Each close lets a batch expire.
	task    *Backfill   // that is running, and has not been overtaken by a leap
	busy    bool
	pages   []offer // in order of arrival, and one at most from each peer for each question
	// ahead is how many pages are asked for beside the next. It halves when one is late, so that a slow link is not filled.
	ahead int
}

type offer struct {
	from int
	*message.Records
}

// isDone reports whether the index has the record of every live entry and grant.
func (b *backfill) isDone() bool { return b.known && b.gap.IsEmpty() }

func (b *backfill) wanted() message.Recall {
	if b.gap.LacksOnlyGrants() {
		return message.Recall{Kind: message.SliceGrants, From: b.gap.To, To: b.gap.Grants.Count}
	}
	return message.Recall{Kind: message.SliceRecords, From: b.gap.To, To: b.gap.End}
}

// following returns the pages of records that come after the one that is wanted, in its batch.
func (b *backfill) following() (recalls []message.Recall) {
	r := b.wanted()
	for r.To = min(r.To, b.entries.End); r.Kind == message.SliceRecords && len(recalls) < b.ahead; recalls = append(recalls, r) {
		if r.To = pageStart(r.To); r.To <= b.entries.Start {
			break
		}
	}
	return recalls
}

// isToCome reports whether a page is the one that is wanted, or may be later.
func (b *backfill) isToCome(r message.Recall) bool {
	next := b.wanted()
	return r == next || r.Kind == message.SliceRecords && next.Kind == r.Kind && r.From == next.From && r.To < next.To
}

func (b *backfill) find(r message.Recall) int {
	return slices.IndexFunc(b.pages, func(o offer) bool { return o.Asked == r })
}

// receive takes one page for each time that a peer was asked.
func (b *backfill) receive(from int, r *message.Records) {
	early := 0
	for _, o := range b.pages {
		if o.from == from && o.Asked == r.Asked {
			return
		} else if o.from == from {
			early++
		}
	}
	if !b.isToCome(r.Asked) || r.Asked != b.wanted() && early >= pagesEarly || !b.fetcher.answered(r.Asked, from) {
		return
	}
	b.pages = append(b.pages, offer{from, r})
	if b.fetcher.isRepeated(r.Asked) {
		b.ahead /= 2
	} else { // A peer reads one page at a time for this operator.
		b.ahead = min(b.ahead+1, (b.peers.reachable()&b.others()).Len()-1)
	}
}

func (b *backfill) repair() {
	next := b.wanted()
	if i := b.find(next); !b.busy && !b.isDone() && (!b.known || i >= 0 || b.batch != b.state.Batch()) {
		b.busy, b.batch, b.task = true, b.state.Batch(), &Backfill{policy: b.newest}
		if i >= 0 {
			b.task.page = &b.pages[i].Page
			b.pages = slices.Delete(b.pages, i, i+1)
		}
		b.start(b.task)
	}
	if !b.known || b.gap.IsEmpty() || !b.peers.recovered { // Catching up comes first.
		return
	}
	// The next stays needed while it is checked, so that the peer of a false one has had its turn.
	if b.task != nil && b.task.page != nil {
		b.fetcher.recall(next, 0)
	} else {
		b.fetcher.recall(next, b.others())
	}
	for _, r := range b.following() {
		if b.find(r) < 0 {
			b.fetcher.recall(r, b.others())
		}
	}
}

func (b *backfill) filled(t *Backfill) {
	if b.busy = false; t != b.task {
		return
	}
	b.gap, b.entries, b.known, b.task = t.gap, t.entries, true, nil
	b.pages = slices.DeleteFunc(b.pages, func(o offer) bool { return !b.isToCome(o.Asked) })
}

func (b *backfill) leapt() { b.known, b.task = false, nil }

// A Fillable is the stores as a [Backfill] needs them.
type Fillable interface {
	// Gap returns what the index lacks of the live batches in format 3, since a [Follow].
	Gap() apply.Gap
	// Window returns a published window, or nil.
	Window(batch uint64) (*window.Signed, error)
	// Fill stores a true page, which makes one gap the other. It need do nothing if the gap has changed.
	Fill(was, left apply.Gap, page *apply.Page) error
}

// Backfill is a call of Run. No two run at once.
type Backfill struct {
	task
	policy *policy.Policy
	page   *apply.Page // nil if it only looks

	// The results.
	gap     apply.Gap
	entries mtc.Subtree
}

// Run stores the page if it is true, and finds what is still lacking.
func (t *Backfill) Run(f Fillable) error {
	signed, err := t.look(f)
	if signed == nil || t.page == nil {
		return err
	}
	if left, ok := t.gap.Less(t.policy, signed.Window, t.page); ok {
		if err := f.Fill(t.gap, left, t.page); err != nil {
			return err
		}
	}
	_, err = t.look(f)
	return err
}

// look returns the window of the gap's last batch, or nil.
func (t *Backfill) look(f Fillable) (signed *window.Signed, err error) {
	if t.gap, t.entries = f.Gap(), (mtc.Subtree{}); t.gap.IsEmpty() {
		return nil, nil
	}
	if signed, err = f.Window(t.gap.To - 1); signed != nil {
		t.entries = signed.Head()
	}
	return signed, err
}

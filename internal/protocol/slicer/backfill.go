package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// backfill gets the records of the entries and the grants that a leap passed over, newest first and a page at a time.
// The index keeps how far it has come, and a task checks each page, so the core only asks.
type backfill struct {
	*env
	peers   *peers
	fetcher *fetcher

	gap   apply.Gap // as the last task left it
	known bool      // no start or leap has come since that task began
	batch uint64    // that was open then. Each close lets a batch expire.
	task  *Backfill // that is running, and has not been overtaken by a leap
	busy  bool
	pages []offer // in order of arrival, and one at most from each peer
}

type offer struct {
	from int
	page *apply.Page
}

// isDone reports whether the index has the record of every live entry and grant.
func (b *backfill) isDone() bool { return b.known && b.gap.IsEmpty() }

func (b *backfill) wanted() message.Recall {
	if b.gap.LacksOnlyGrants() {
		return message.Recall{Kind: message.SliceGrants, From: b.gap.To, To: b.gap.Grants.Count}
	}
	return message.Recall{Kind: message.SliceRecords, From: b.gap.To, To: b.gap.End}
}

// receive takes one page for each time that a peer was asked.
func (b *backfill) receive(from int, r *message.Records) {
	waiting := slices.ContainsFunc(b.pages, func(o offer) bool { return o.from == from })
	if r.Asked == b.wanted() && !waiting && b.fetcher.answered(r.Asked, from) {
		b.pages = append(b.pages, offer{from, &r.Page})
	}
}

func (b *backfill) repair() {
	if !b.busy && !b.isDone() && (!b.known || len(b.pages) > 0 || b.batch != b.state.Batch()) {
		b.busy, b.batch, b.task = true, b.state.Batch(), &Backfill{policy: b.newest}
		if len(b.pages) > 0 {
			b.task.page = b.pages[0].page
			b.pages = slices.Delete(b.pages, 0, 1)
		}
		b.start(b.task)
	}
	// A peer reads one page at a time for this operator, and catching up comes first.
	if b.known && !b.gap.IsEmpty() && b.peers.recovered {
		b.fetcher.recall(b.wanted(), b.others())
	}
}

func (b *backfill) filled(t *Backfill) {
	if b.busy = false; t != b.task {
		return
	}
	if t.gap != b.gap {
		b.pages = nil
	}
	b.gap, b.known, b.task = t.gap, true, nil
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
	gap    apply.Gap   // the result
}

// Run stores the page if it is true, and finds what is still lacking.
func (t *Backfill) Run(f Fillable) error {
	if t.gap = f.Gap(); t.page == nil || t.gap.IsEmpty() {
		return nil
	}
	signed, err := f.Window(t.gap.To - 1)
	if signed == nil {
		return err
	}
	if left, ok := t.gap.Less(t.policy, signed.Window, t.page); ok {
		err = f.Fill(t.gap, left, t.page)
	}
	t.gap = f.Gap()
	return err
}

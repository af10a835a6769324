package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// pageSize is the size that only one change or record of an answer may take it past.
const pageSize = 2 << 20

// A page of records begins at a multiple of pageRecords, so that the asker knows where the next ones end and can ask
// for several at once. Only if they are unusually large does it stop sooner, past pageOfRecordsSize.
const pageRecords, pageOfRecordsSize = 8 * bundle.Width, 2 * pageSize

// pageStart returns where the page of the records before an index begins, unless its batch begins later.
func pageStart(end uint64) uint64 { return (max(end, 1) - 1) / pageRecords * pageRecords }

// mostGrantsSent take about half of pageSize.
const mostGrantsSent = 64 * apply.GrantsPerPage

// An Archive has what [Append], [Publish] and [Follow] have stored, from the horizon on, and the closings
// and tiles of every live batch. Each method returns nil, and no error, for what it lacks.
type Archive interface {
	Head(slice uint64) (*window.Slice, error)
	// Change returns the encoding of a slice's change.
	Change(slice uint64) ([]byte, error)
	// Closing returns a batch's signed window, and the Opening of the state after it.
	Closing(batch uint64) (_ *window.Signed, opening []byte, _ error)
	// Tile returns the records of an entry tile that is full or ends its batch, or the last of them,
	// and the [apply.ChainEntries] before those. The caller must not change them.
	Tile(number uint64) (before mtc.Hash, _ []apply.Record, _ error)
	// Grants returns a page of a closed batch's grants, by its number.
	Grants(batch, page uint64) (apply.GrantRun, error)
	// Endings is [ending.Log.Page]. No horizon bounds it.
	Endings(from, to uint64, size int) (ending.Page, error)
}

// Recall is a call of Run, for a peer that is catching up.
type Recall struct {
	task
	policy *policy.Policy
	peer   int
	asked  message.Recall
	answer []byte // nil if the archive has nothing
}

// Run reads the answer.
func (t *Recall) Run(a Archive) error {
	switch t.asked.Kind {
	case message.SliceHeads:
		return t.readHeads(a)
	case message.SliceChanges:
		return t.readChanges(a)
	case message.SliceEndings:
		page, err := a.Endings(t.asked.From-1, t.asked.To, pageSize)
		if len(page.Records) > 0 {
			t.answer = frame(message.SliceEndings, &message.Endings{Asked: t.asked, Page: page})
		}
		return err
	}
	signed, opening, err := a.Closing(t.asked.From - 1)
	switch {
	case signed == nil || opening == nil:
	case t.asked.Kind == message.SliceRecords:
		return t.readRecords(a, min(t.asked.To, signed.Size), opening)
	case t.asked.Kind == message.SliceGrants:
		return t.readGrants(a, opening)
	default:
		t.answer = frame(message.SliceOpening, &message.Opening{Signed: signed, Body: opening})
	}
	return err
}

// readRecords goes back from an index, at most to the null entries that open its batch.
func (t *Recall) readRecords(a Archive, end uint64, opening []byte) error {
	page := apply.Page{Opening: opening}
	for room, start := pageOfRecordsSize, pageStart(end); room > 0 && end > start; {
		before, records, err := a.Tile((end - 1) / bundle.Width)
		if err != nil {
			return err
		}
		last := slices.IndexFunc(records, func(r apply.Record) bool { return r.Index == end-1 })
		if last < 0 {
			break
		}
		first := last + 1
		for ; first > 0 && room > 0; first-- {
			room -= records[first-1].Size()
		}
		page.Before, end = apply.ChainEntries(t.policy, before, records[:first]...), records[first].Index
		page.Records = slices.Concat(records[first:last+1], page.Records)
	}
	t.answer = frame(message.SliceRecords, &message.Records{Asked: t.asked, Page: page})
	return nil
}

// readGrants goes back from the page that has the last of those asked for.
func (t *Recall) readGrants(a Archive, opening []byte) error {
	var run apply.GrantRun
	for end := t.asked.To; end > 0 && len(run.Grants) < mostGrantsSent; end = run.Before.Count {
		page, err := a.Grants(t.asked.From-1, (end-1)/apply.GrantsPerPage)
		if err != nil {
			return err
		} else if len(page.Grants) == 0 {
			break
		}
		run = apply.GrantRun{Before: page.Before, Grants: slices.Concat(page.Grants, run.Grants)}
	}
	if len(run.Grants) > 0 {
		t.answer = frame(message.SliceRecords, &message.Records{Asked: t.asked, Page: apply.Page{Opening: opening, Grants: run}})
	}
	return nil
}

func (t *Recall) readHeads(a Archive) error {
	var heads message.Heads
	for k := t.asked.To; k >= t.asked.From && len(heads) < message.MaxHeads; k-- {
		head, err := a.Head(k)
		if err != nil {
			return err
		}
		if head == nil {
			break
		}
		heads = append(heads, head)
	}
	if len(heads) > 0 {
		t.answer = frame(message.SliceHeads, heads)
	}
	return nil
}

func (t *Recall) readChanges(a Archive) error {
	var links message.Changes
	for k, total := t.asked.From, 0; k <= t.asked.To && len(links) < message.MaxChanges; k++ {
		link, size, err := t.readLink(a, k)
		if err != nil {
			return err
		}
		if total += size; size == 0 || total > pageSize && len(links) > 0 {
			break
		}
		links = append(links, link)
	}
	if len(links) > 0 {
		t.answer = frame(message.SliceChanges, links)
	}
	return nil
}

// readLink returns a size of zero if the archive lacks part of the link.
func (t *Recall) readLink(a Archive, slice uint64) (link message.Link, size int, _ error) {
	encoded, err := a.Change(slice)
	if err != nil || encoded == nil {
		return link, 0, err
	}
	if link.Change, err = apply.ParseChange(t.policy, encoded); err != nil {
		return link, 0, err
	}
	if link.Change.Time.Before(t.policy.Close(link.Change.Batch)) {
		return link, len(encoded), nil
	}
	signed, _, err := a.Closing(link.Change.Batch)
	if err != nil || signed == nil {
		return link, 0, err
	}
	link.Signed = signed.SignedSlice()
	return link, len(encoded) + window.MaxSignedSliceSize(t.policy), nil
}

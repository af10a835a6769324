package message

import (
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// The most that one answer to a [Recall] has.
const (
	MaxHeads   = 1024
	MaxChanges = 256
)

// A Recall asks for part of the past. Kind is that of the answer:
//
//	SliceHeads    the heads of slices To down to From
//	SliceChanges  the changes of slices From up to To
//	SliceOpening  the state in which batch From began
//	SliceRecords  the records of the last entries below index To in the batch before From
//	SliceGrants   the last of the first To grants of the batch before From, as SliceRecords
//	SliceEndings  the endings To down to From, which count from 1
//
// An answer may stop early.
type Recall struct {
	Kind     Kind
	From, To uint64
}

func (c *Recall) Marshal() []byte {
	var w wire.Writer
	w.U8(int(c.Kind))
	w.U64(c.From)
	w.U64(c.To)
	return w
}

func parseRecall(body []byte) (*Recall, error) {
	r := wire.NewReader(body)
	c := &Recall{Kind(r.U8()), r.Slice(), r.Slice()}
	if !slices.Contains([]Kind{SliceHeads, SliceChanges, SliceOpening, SliceRecords, SliceGrants, SliceEndings}, c.Kind) || c.From == 0 {
		r.Fail("nothing of kind %d can be recalled from %d", c.Kind, c.From)
	}
	return c, r.Done()
}

// Heads are those of consecutive slices, newest first. Each vouches for the one before it.
type Heads []*window.Slice

func (heads Heads) Marshal() []byte {
	var w wire.Writer
	w.U32(len(heads))
	for _, head := range heads {
		w.Bytes(head.Marshal())
	}
	return w
}

func parseHeads(p *policy.Policy, body []byte) (heads Heads, _ error) {
	r := wire.NewReader(body)
	for range r.Count(MaxHeads) {
		head, err := window.ParseSlice(p, r.Bytes())
		if err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	return heads, r.Done()
}

// Changes are what consecutive slices did, oldest first.
type Changes []Link

// A Link is one slice of Changes. A closing slice comes with a quorum's signatures.
type Link struct {
	Change *apply.Change
	Signed *window.SignedSlice
}

func (links Changes) Marshal() []byte {
	var w wire.Writer
	w.U32(len(links))
	for _, link := range links {
		w.Bytes(link.Change.Marshal())
		if w.Bool(link.Signed != nil); link.Signed != nil {
			w.Bytes(link.Signed.Marshal())
		}
	}
	return w
}

func parseChanges(p *policy.Policy, body []byte) (links Changes, err error) {
	r := wire.NewReader(body)
	for range r.Count(MaxChanges) {
		var link Link
		if link.Change, err = apply.ParseChange(p, r.Bytes()); err == nil && r.Bool() {
			link.Signed, err = window.ParseSignedSlice(p, r.Bytes())
		}
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, r.Done()
}

// An Opening is a window with a quorum's signatures, and what [apply.ParseOpening] needs beside it.
type Opening struct {
	Signed *window.Signed
	Body   []byte
}

func (o *Opening) Marshal() []byte {
	var w wire.Writer
	w.Bytes(o.Signed.Marshal())
	w.Bytes(o.Body)
	return w
}

func parseOpening(p *policy.Policy, body []byte) (*Opening, error) {
	r := wire.NewReader(body)
	signed, err := window.ParseSigned(p, r.Bytes())
	if err != nil {
		return nil, err
	}
	if signed.Format != window.Format3 || signed.IsBare() {
		return nil, errors.New("an opening needs a window of format 3, with whole signatures")
	}
	return &Opening{signed, r.Bytes()}, r.Done()
}

// Records answer a [Recall]. Only a window can show that they are true.
type Records struct {
	Asked Recall
	Page  apply.Page
}

func (m *Records) Marshal() []byte {
	var w wire.Writer
	w.Bytes(m.Asked.Marshal())
	w.Bytes(m.Page.Opening)
	w.Hash(m.Page.Before)
	m.Page.Grants.Write(&w)
	w.Bytes(apply.MarshalRecords(m.Page.Records))
	return w
}

func parseRecords(p *policy.Policy, body []byte) (*Records, error) {
	r := wire.NewReader(body)
	asked, err := parseRecall(r.Bytes())
	if err != nil {
		return nil, err
	}
	m := &Records{*asked, apply.Page{Opening: r.Bytes(), Before: r.Hash(), Grants: apply.ReadGrantRun(r)}}
	if m.Page.Records, err = apply.ParseRecords(p, r.Bytes()); err != nil {
		return nil, err
	}
	return m, r.Done()
}

// An Outcome is an operator's record that a slice is this head, and no other.
type Outcome struct {
	Change *apply.Change
	Head   mtc.Hash
	// Proof is the quorum of precommits, and Settled names the parcels of their proposal.
	// A slice that was learned from a quorum's signatures has neither.
	Proof   agree.Votes
	Settled []mtc.Hash
}

func (o *Outcome) Marshal() []byte {
	var w wire.Writer
	w.Bytes(o.Change.Marshal())
	w.Hash(o.Head)
	w.Hashes(o.Settled)
	if w.Bool(o.Proof != nil); o.Proof != nil {
		w.Bytes(o.Proof.Marshal())
	}
	return w
}

// SkimOutcome returns the slice of a stored [SliceDecided], and the parcels that it settled. It passes over the records.
// The slice is zero if the bytes are anything else.
func SkimOutcome(raw []byte) (slice uint64, settled []mtc.Hash) {
	kind, body, _ := Split(raw)
	if kind != SliceDecided {
		return 0, nil
	}
	r := wire.NewReader(body)
	slice = apply.ReadChangeHeader(wire.NewReader(r.Bytes())).Number
	r.Hash()
	return slice, r.Hashes(r.Len())
}

func parseOutcome(p *policy.Policy, body []byte) (*Outcome, error) {
	r := wire.NewReader(body)
	change, err := apply.ParseChange(p, r.Bytes())
	if err != nil {
		return nil, err
	}
	o := &Outcome{Change: change, Head: r.Hash(), Settled: r.Hashes(r.Len())}
	if r.Bool() {
		if o.Proof, err = agree.ParseSliceVotes(p, r.Bytes()); err != nil {
			return nil, err
		}
	}
	return o, r.Done()
}

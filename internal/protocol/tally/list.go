package tally

import (
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// maxPages keeps a header within one message. It allows 128 million outcomes.
const maxPages = 250_000

// A Header is the root of an outcome list. A window has its hash, and it has the
// hashes of its pages and of the list before, so one signed window vouches for
// all that an operator with an empty disk must fetch to tally the next batch.
type Header struct {
	Name mtc.Hash

	Format    window.Format
	Batch     uint64
	Previous  mtc.Hash
	Reporters policy.Set // of the batch's cut
	Edge      mtc.Edge   // of the log, after the batch
	PageNames []mtc.Hash

	// In format 2: the cut's time, and for each operator the date of its oldest yes
	// to a new request. That stands for every yes of its that the list carries over.
	Time    int64
	Checked Dates
	// Unproven are the newcomers that no cut has yet shown to sign a window.
	Unproven policy.Set
}

func (h *Header) Marshal() []byte {
	var w wire.Writer
	if h.Format == window.Format2 {
		w.Format2()
		w.Time(h.Time)
		for _, date := range h.Checked {
			w.Time(date)
		}
		w.U64(uint64(h.Unproven))
	}
	w.U64(h.Batch)
	w.Hash(h.Previous)
	w.U64(uint64(h.Reporters))
	w.U64(h.Edge.Size)
	w.Hashes(h.Edge.Hashes)
	w.Hashes(h.PageNames)
	return w
}

func (h *Header) setName(p *policy.Policy) { h.Name = wire.Name(p, "outcome list", h.Marshal()) }

// ParseHeader decodes the header of an outcome list.
func ParseHeader(p *policy.Policy, body []byte) (*Header, error) {
	r := wire.NewReader(body)
	h := &Header{Format: window.Format1}
	if r.Format2() {
		h.Format, h.Time = window.Format2, r.Time()
		for i := range h.Checked {
			h.Checked[i] = r.Time()
		}
		h.Unproven = policy.Set(r.U64())
	}
	h.Batch, h.Previous, h.Reporters = r.Batch(), r.Hash(), policy.Set(r.U64())
	h.Edge, h.PageNames = mtc.Edge{Size: r.U64(), Hashes: r.Hashes(64)}, r.Hashes(maxPages)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("outcome list: %w", err)
	}
	h.setName(p)
	return h, nil
}

// A List is the outcomes of one batch. It never changes, and is safe for
// concurrent use.
type List struct {
	Header
	Pages []*Page // as PageNames has them

	indexOnce sync.Once
	seed      maphash.Seed
	index     []uint32 // open addressing: an outcome's number plus one
}

func newList(p *policy.Policy, header Header, count int, outcome func(int) Outcome) *List {
	l := &List{Header: header, Pages: make([]*Page, (count+pageSize-1)/pageSize)}
	l.PageNames = make([]mtc.Hash, len(l.Pages))
	inParallel(len(l.Pages), func() func(int) {
		buffer := make(wire.Writer, 0, min(count, pageSize)*lineSize)
		return func(i int) {
			l.Pages[i] = encodePage(p, i*pageSize, min((i+1)*pageSize, count), outcome, buffer)
			l.PageNames[i] = l.Pages[i].Name
		}
	})
	l.setName(p)
	return l
}

// Empty returns the list of a batch in which nothing was requested, for a log
// that has the given edge. A history made by other means can end in such lists.
func Empty(p *policy.Policy, batch uint64, previous mtc.Hash, edge mtc.Edge) *List {
	return newList(p, Header{Format: window.Format1, Batch: batch, Previous: previous, Edge: edge}, 0, nil)
}

// Carried yields the outcomes that the next tally looks at again.
func (l *List) Carried(p *policy.Policy) iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		members := p.At(l.Batch).Members()
		for _, page := range l.Pages {
			for i := range page.len() {
				if o := page.outcome(i); l.carries(p, members, o) && !yield(o) {
					return
				}
			}
		}
	}
}

// A Score counts one operator's verdicts on settled requests.
type Score struct {
	Verdicts      uint64
	Disagreements uint64 // those that went against the outcome
}

// Scores returns each operator's score in this list, by its number. Lapsed
// requests do not count: they would blame those who answered for those who did not.
func (l *List) Scores(p *policy.Policy) (scores [policy.MaxOperator + 1]Score) {
	for _, page := range l.Pages {
		uses := make([][Revoked + 1]uint64, len(page.findings))
		for i := range page.len() {
			if place := u16(page.line(i), atFinding); place != onDisk {
				uses[place][page.line(i)[atState]]++
			}
		}
		for i, finding := range page.findings {
			if len(finding.No) <= p.Faults() {
				uses[i][Rejected] = 0
			}
			count := func(operator int, against State) {
				scores[operator].Verdicts += uses[i][Included] + uses[i][Rejected]
				scores[operator].Disagreements += uses[i][against]
			}
			for operator := range finding.Yes.All() {
				count(operator, Rejected)
			}
			for _, no := range finding.No {
				if no.Problem != request.ServerInternal { // It could not tell, as when it was down for an ACME challenge.
					count(no.Operator, Included)
				}
			}
		}
	}
	return scores
}

// Counts returns how many of the list's outcomes are in each state.
func (l *List) Counts() (counts [Revoked + 1]int) {
	for _, page := range l.Pages {
		for i := range page.len() {
			counts[page.line(i)[atState]]++
		}
	}
	return counts
}

// Index builds the index that Find needs, if that has not been done. It takes
// four to eight bytes an outcome, where a map would take fifty.
func (l *List) Index() {
	l.indexOnce.Do(func() {
		l.seed, l.index = maphash.MakeSeed(), make([]uint32, 1<<bits.Len(uint(len(l.Pages)*pageSize*5/4)))
		for number, page := range l.Pages {
			for i := range page.len() {
				*l.probe(request.ID(page.line(i)), false) = uint32(number*pageSize + i + 1)
			}
		}
	})
}

// probe returns the first empty cell for id or, if match is set, id's own.
func (l *List) probe(id request.ID, match bool) *uint32 {
	for at := maphash.Bytes(l.seed, id[:]); ; at++ {
		cell := &l.index[at&uint64(len(l.index)-1)]
		if i := int(*cell) - 1; i < 0 || match && request.ID(l.Pages[i/pageSize].line(i%pageSize)) == id {
			return cell
		}
	}
}

// Find returns the list's outcome for a request, if it has one.
func (l *List) Find(id request.ID) (Outcome, bool) {
	l.Index()
	i := int(*l.probe(id, true)) - 1
	if i < 0 {
		return Outcome{}, false
	}
	return l.Pages[i/pageSize].outcome(i % pageSize), true
}

// A History is the outcome lists of consecutive batches, oldest first.
type History []*List

// FirstKept returns the oldest list that an operator keeps with that of a batch.
// For a lifetime of k it keeps k+2. Replay needs the last k-1; the rest let an owner
// collect an outcome of a request's last batch. Each request keeps the lifetime of
// its own batch, so after an amendment the history grows by one list at a time.
func FirstKept(p *policy.Policy, batch uint64) uint64 {
	first, end := batch, batch+1
	for q := range p.At(batch).History() {
		if t := max(q.First(), batch-min(batch, q.Lifetime+1)); t < end {
			first = t
		}
		end = q.First()
	}
	return first
}

// FirstParcel returns the earliest batch that a parcel can have if the list of the given
// batch, or a later one, names it. A request stays in view for a batch longer than [FirstKept]
// says. Its cut reached back one lane, and that lane one batch: nothing checks a parcel's date.
func FirstParcel(p *policy.Policy, batch uint64) uint64 { return max(FirstKept(p, batch), 3) - 3 }

// HistoryLength returns how many lists an operator has once a batch is decided.
func HistoryLength(p *policy.Policy, batch uint64) int { return int(batch + 1 - FirstKept(p, batch)) }

// Last returns the newest list, or nil.
func (h History) Last() *List {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// With returns h and one more list, less any that is no longer kept. It leaves h as it is.
func (h History) With(p *policy.Policy, l *List) History {
	return append(slices.Clone(h[max(0, len(h)+1-HistoryLength(p, l.Batch)):]), l)
}

// Find yields a request's outcomes with their batches, but for stranded lines.
// An ID begins with the first batch in which the request counts, so for most new
// requests there is no list to look in.
func (h History) Find(id request.ID) iter.Seq2[uint64, Outcome] {
	return func(yield func(uint64, Outcome) bool) {
		if len(h) == 0 || id.Batch() > h.Last().Batch {
			return
		}
		seen := false
		for i := max(id.Batch(), h[0].Batch) - h[0].Batch; i < uint64(len(h)); i++ {
			o, ok := h[i].Find(id)
			if !ok && seen || ok && !o.Stranded() && !yield(h[i].Batch, o) {
				return // A request's lines are in consecutive lists.
			}
			seen = ok
		}
	}
}

// Latest returns a request's last outcome so far, and its batch.
func (h History) Latest(id request.ID) (batch uint64, o Outcome, found bool) {
	for batch, o = range h.Find(id) {
		found = true
	}
	return batch, o, found
}

// Has reports whether any list has an outcome for the request.
func (h History) Has(id request.ID) bool {
	_, _, found := h.Latest(id)
	return found
}

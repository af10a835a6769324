package decision

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A reader takes partTiles at a time, and so holds the results of no more entries than those have.
const maxReaders, partTiles = 8, 64

// A Search lists the live entries that meet a condition, in the form that [Draft.IndexFiles] have.
type Search struct {
	Condition
	Data string // an operator's data directory, which is only read
	// Long gives each entry a line, with a comment that describes it. Contacts lists their accounts instead.
	Long, Contacts bool

	Out, Notes io.Writer
	Progress   func(done, all uint64) // in entries
}

// A part is some consecutive entries of one batch, and what was found among them.
type part struct {
	revocation.Range
	batch uint64

	found   []uint64
	lines   bytes.Buffer
	signers map[string]uint64 // how many entries each account key has, by thumbprint
	unknown uint64            // entries that the operator cannot judge
	err     error
}

// A scan is a Search under way. It goes on where it was if the data directory has to be opened again.
type scan struct {
	Search
	policy     *policy.Policy
	matcher    *matcher
	challenges *challenges // nil if ACME's do not matter
	out        *bufio.Writer

	span                        revocation.Range
	next, total, examined, hits uint64
	unknown                     uint64
	run                         revocation.Range // found, and not yet written
	signers                     map[string]uint64
}

// Run writes what it finds. It then fails if there are entries that the operator cannot judge.
func (q Search) Run(ctx context.Context, p *policy.Policy) error {
	dir := datadir.Layout(q.Data)
	accounts := &accountBook{policy: p, dir: dir}
	defer accounts.close()
	s := &scan{Search: q, policy: p, out: bufio.NewWriter(q.Out), signers: map[string]uint64{}}
	if q.Methods != nil && !slices.Contains(q.Methods, request.ACME.String()) {
		s.challenges = newChallenges(dir.Observations, q.Methods, int(p.Lifetime)+3)
	}
	var refusal error
	err := readData(p, q.Data, func(h *storedLog) error {
		if s.matcher == nil {
			if s.matcher, refusal = q.matcher(h.store.Policy(), accounts); refusal != nil {
				return nil //nolint:nilerr // Opening the directory again would not help.
			}
			s.choose(h)
		}
		return s.readAll(ctx, h)
	})
	if err := cmp.Or(refusal, err); err != nil {
		return err
	}
	if s.endRun(); q.Contacts {
		err = accounts.writeContacts(s.out, s.signers)
	}
	if err := errors.Join(err, s.out.Flush()); err != nil {
		return err
	}
	_, _ = fmt.Fprintf(q.Notes, "Found %d of %d entries.\n", s.hits, s.total)
	if s.unknown > 0 {
		return fmt.Errorf("this operator cannot judge %d entries, since it lacks their requests or its own observations of their challenges: "+
			"search at two more operators too, and give all three lists to `lantern revoke draft`", s.unknown)
	}
	return nil
}

// choose turns the times into indexes.
func (s *scan) choose(h *storedLog) {
	s.span = revocation.Range{Start: h.batches[0].Start, End: h.batch(h.open()).End}
	exactFrom, exactTo := true, true
	if !s.From.IsZero() {
		s.span.Start, exactFrom = h.firstSince(s.From)
	}
	if !s.To.IsZero() {
		if s.span.End, exactTo = h.firstSince(s.To); !exactTo {
			s.span.End = h.batch(s.policy.OpenBatch(s.To)).End
		}
	}
	if !exactFrom || !exactTo {
		_, _ = fmt.Fprintln(s.Notes, "The operator no longer has the times of slices so old, so this takes in the whole of those batches.")
	}
	s.next = s.span.Start
	for _, b := range h.batches {
		s.total += min(b.End, s.span.End) - min(max(b.Start, s.span.Start), min(b.End, s.span.End))
	}
}

func (s *scan) readAll(ctx context.Context, h *storedLog) error {
	var reading []chan *part
	defer func() {
		for _, late := range reading {
			<-late
		}
	}()
	finishFirst := func() error {
		first := <-reading[0]
		reading = reading[1:]
		return cmp.Or(ctx.Err(), s.take(first))
	}
	from := s.next
	for i, b := range h.batches {
		for start, end := max(b.Start, from), min(b.End, s.span.End); start < end; {
			p, done := &part{batch: h.first + uint64(i), signers: map[string]uint64{}}, make(chan *part, 1)
			p.Start, p.End = start, min(end, start-start%bundle.Width+partTiles*bundle.Width)
			go func() { p.err = s.read(h, p); done <- p }()
			if start, reading = p.End, append(reading, done); len(reading) > min(runtime.GOMAXPROCS(0), maxReaders) {
				if err := finishFirst(); err != nil {
					return err
				}
			}
		}
	}
	for len(reading) > 0 {
		if err := finishFirst(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) read(h *storedLog, p *part) error {
	p.unknown = p.End - p.Start
	for tile := p.Start / bundle.Width; tile*bundle.Width < p.End; tile++ {
		records, err := h.origins.RecordsBefore(min(h.batch(p.batch).End, (tile+1)*bundle.Width))
		if err != nil {
			return fmt.Errorf("reading batch %d in %s: %w", p.batch, s.Data, err)
		}
		for i := range records {
			if r := &records[i]; p.Start <= r.Index && r.Index < p.End {
				s.judge(p, r)
			}
		}
	}
	return nil
}

func (s *scan) judge(p *part, r *apply.Record) {
	q, found, known := r.Request, s.matcher.matches(r), true
	if found && q.Method == request.ACME && s.challenges != nil {
		found, known = s.challenges.used(q.Batch, q.OrderID(s.policy))
	}
	if known {
		p.unknown--
	}
	if !found {
		return
	}
	if p.found = append(p.found, r.Index); s.Contacts {
		p.signers[thumbprintOf(q)]++
	} else if s.Long {
		fmt.Fprintf(&p.lines, "%d  # batch %d, %v, %s, door %d, validators %v, account key %s, %s\n", r.Index, p.batch, q.Method,
			rules.KeyType(q.Key), r.Door, r.Validators, thumbprintOf(q), printable(strings.Join(q.Names, " ")))
	}
}

// take writes what a part has found. Parts come in order.
func (s *scan) take(p *part) error {
	if p.err != nil {
		return p.err
	}
	for thumbprint, entries := range p.signers {
		s.signers[thumbprint] += entries
	}
	for _, index := range p.found {
		if index != s.run.End {
			s.endRun()
			s.run.Start = index
		}
		s.run.End = index + 1
	}
	s.next, s.examined, s.hits, s.unknown = p.End, s.examined+p.End-p.Start, s.hits+uint64(len(p.found)), s.unknown+p.unknown
	s.Progress(s.examined, s.total)
	_, err := s.out.Write(p.lines.Bytes())
	return err
}

// endRun leaves a failure to write for the next Flush.
func (s *scan) endRun() {
	switch first, last := s.run.Start, s.run.End-1; {
	case s.Long || s.Contacts || s.run.Start == s.run.End:
	case first == last:
		_, _ = fmt.Fprintln(s.out, first)
	default:
		_, _ = fmt.Fprintf(s.out, "%d-%d\n", first, last)
	}
}

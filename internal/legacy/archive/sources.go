package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A source has a list, or the front of one. Pieces are asked for in order.
type source interface {
	header(name mtc.Hash) (*tally.Header, error)
	piece(number int, name mtc.Hash, t thrift) (*piece, error)
}

// working is the write-ahead log as a source. It has checked what it reads.
type working struct {
	policy *policy.Policy
	read   func(mtc.Hash) ([]byte, error)

	parcel   mtc.Hash // the last that was read: a list is in the order of its parcels
	requests [][]byte
	buffer   piece
}

func (s *working) header(name mtc.Hash) (*tally.Header, error) {
	body, err := s.read(name)
	if err != nil {
		return nil, err
	}
	return tally.ParseHeader(s.policy, body)
}

func (s *working) piece(_ int, name mtc.Hash, t thrift) (*piece, error) {
	body, err := s.read(name)
	if err != nil {
		return nil, err
	}
	p := &s.buffer
	if p.page, err = tally.ParsePage(s.policy, body); err != nil {
		return nil, err
	}
	for i := range p.groups {
		p.groups[i] = p.groups[i][:0]
	}
	p.failed = 0
	var encoded []byte
	for line := range p.page.Len() {
		o := p.page.Outcome(line)
		failed := hasFailed(s.policy, o)
		if t.spares(s.policy, o) {
			p.keep(line, nil, failed)
			continue
		}
		r, err := s.request(o)
		if err != nil {
			return nil, err
		}
		r.Proof = nil
		encoded = r.Append(encoded[:0])
		p.keep(line, encoded, failed)
	}
	return p, nil
}

func (s *working) request(o tally.Outcome) (*request.Request, error) {
	if o.Parcel != s.parcel {
		body, err := s.read(o.Parcel)
		if err != nil {
			return nil, err
		}
		if s.requests, err = lane.ParseParcel(body); err != nil {
			return nil, err
		}
		s.parcel = o.Parcel
	}
	if o.Position >= len(s.requests) {
		return nil, fmt.Errorf("parcel %v has no request at %d", o.Parcel, o.Position)
	}
	return request.Parse(s.requests[o.Position])
}

// untrusted is a source of a file's sections, from a peer or a damaged file. It
// checks each against the hash that leads to it.
type untrusted struct {
	policy  *policy.Policy
	section func(number int) ([]byte, error)
	// names returns those of the pages as they are kept. It is asked only of a page that may be thin.
	names func() ([]mtc.Hash, error)
}

func (s untrusted) header(name mtc.Hash) (*tally.Header, error) {
	body, err := s.section(headerSection)
	if err != nil {
		return nil, err
	}
	h, err := tally.ParseHeader(s.policy, body)
	if err == nil && h.Name != name {
		return nil, errors.New("the header is not the one that the signed window names")
	}
	return h, err
}

func (s untrusted) piece(number int, name mtc.Hash, t thrift) (*piece, error) {
	body, err := s.section(pageSection(number))
	if err != nil {
		return nil, err
	}
	p := new(piece)
	if p.page, err = tally.ParsePage(s.policy, body); err != nil {
		return nil, err
	}
	if p.page.Name != name && (t == keepAll || !s.isThin(number, p.page)) {
		return nil, fmt.Errorf("page %d is not the one that the header, or f+1 peers, name", number)
	}
	for group := range p.groups {
		requests, err := s.section(pageSection(number) + 1 + group)
		if err != nil {
			return nil, err
		}
		if err := s.takeGroup(p, group, wire.NewReader(requests), t); err != nil {
			return nil, fmt.Errorf("page %d: %w", number, err)
		}
	}
	return p, nil
}

func (s untrusted) isThin(number int, page *tally.Page) bool {
	names, err := s.names()
	return err == nil && number < len(names) && names[number] == page.Name
}

func (s untrusted) takeGroup(p *piece, group int, requests *wire.Reader, t thrift) error {
	for line := group; line < p.page.Len(); line += groupsPerPage {
		encoded, failed := requests.Bytes(), hasFailed(s.policy, p.page.Outcome(line))
		// Earlier releases send more, or less.
		if t.spares(s.policy, p.page.Outcome(line)) || t == keepJudged && failed && len(encoded) == 0 {
			p.keep(line, nil, failed)
			continue
		}
		r, err := request.Parse(encoded)
		if err != nil {
			return err
		}
		if r.ID(s.policy) != p.page.Outcome(line).ID || len(r.Proof) > 0 {
			return fmt.Errorf("line %d comes with another request than its own", line)
		}
		p.keep(line, encoded, failed)
	}
	return requests.Done()
}

// A job is the making of one file, from as many sources as that takes.
type job struct {
	*Archive
	name   mtc.Hash // of the list
	writer *writer  // nil until the header has come
}

// next returns the first page that the job lacks.
func (j *job) next() int {
	if j.writer == nil {
		return 0
	}
	return j.writer.written
}

// drain takes what the job lacks from a source, and returns the source's error.
// If there is none, the job is ready to finish.
func (j *job) drain(stop func() error, from source) error {
	header, err := from.header(j.name)
	if err != nil {
		return err
	}
	if j.writer == nil {
		j.writer = newWriter(j.Policy, j.Disk, j.Dir, header)
	}
	for w := j.writer; w.wants(); {
		p, err := from.piece(w.written, header.PageNames[w.written], w.thrift())
		if err = errors.Join(err, stop()); err != nil {
			return err
		}
		w.add(p)
	}
	return nil
}

// finish stores the list.
func (j *job) finish(ctx context.Context) (err error) {
	if w := j.writer; w.secondHand {
		err = j.fetchMarks(ctx, w.batch, w.layout)
	} else if w.thin {
		err = j.storeMarks(w.batch, w.layout, w.marks)
	}
	if err == nil {
		err = j.writer.finish(j.Dir)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil && j.failure == nil {
		j.Logger.Error("cannot archive an outcome list", "batch", j.writer.header.Batch, "error", err)
	}
	j.failure = err
	if err == nil {
		delete(j.gaps, j.writer.header.Batch)
	}
	return err
}

func (j *job) close() {
	if j.writer != nil {
		j.writer.close()
	}
}

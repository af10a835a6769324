package archive

import (
	"encoding/binary"
	"math/bits"
	"os"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// failedRoom is the bytes of failed requests after which a list keeps no more of them. They
// only give a rejection its names, and junk is free to make. A usual batch has a third of this.
const failedRoom = 16 << 20

// judgedRoom is the bytes that it then still has for rejections with an honest verdict, so
// that what only liars hold costs those nothing.
const judgedRoom = failedRoom / 2

// A thrift says which failed requests a page keeps.
type thrift int

const (
	keepAll thrift = iota
	keepJudged
	keepNone
)

// spares reports whether a line's request is left out.
func (t thrift) spares(p *policy.Policy, o tally.Outcome) bool {
	return t != keepAll && hasFailed(p, o) && (t == keepNone || o.State != tally.Rejected || !isPaid(p, o))
}

// hasFailed reports whether nothing but a status rests on a line's request. One that waits
// has a later line.
func hasFailed(p *policy.Policy, o tally.Outcome) bool {
	return o.State == tally.Waiting || o.State == tally.Rejected && !o.Barred(p.Quorum)
}

// A piece is a page with its requests.
type piece struct {
	page   *tally.Page
	groups [groupsPerPage][]byte
	failed int // the bytes of failed requests in it
}

// keep adds the next line's request, which is empty if it is not kept.
func (p *piece) keep(line int, encoded []byte, failed bool) {
	group, _ := groupOf(line)
	(*wire.Writer)(&p.groups[group]).Bytes(encoded)
	if failed {
		p.failed += len(encoded)
	}
}

// groupOf returns the group that has a line's request, and its place there.
func groupOf(line int) (group, place int) { return line % groupsPerPage, line / groupsPerPage }

// A writer makes a list's file, a page at a time.
type writer struct {
	*output
	thinner
	header *tally.Header

	written        int // pages
	failed, judged int // bytes: of failed requests, and of those among them that were kept while sparing
	buckets        []wire.Writer
	names          []mtc.Hash

	marks      []uint64
	secondHand bool // some page came thin, so the marks are not all here
}

func newWriter(p *policy.Policy, d disk.Disk, dir string, h *tally.Header) *writer {
	w := &writer{header: h, thinner: thinner{policy: p}, output: newOutput(d, dir, h.Batch, layout{
		pages: len(h.PageNames), bucketBits: bits.Len(uint(len(h.PageNames) * 4)), // 64 to 128 outcomes in each
		multiplier: binary.BigEndian.Uint64(h.Name[:]) | 1,
	})}
	w.buckets = make([]wire.Writer, 1<<w.bucketBits)
	w.section(h.Marshal())
	return w
}

// wants reports whether the writer can take another page.
func (w *writer) wants() bool { return w.err == nil && w.written < w.pages }

// sparing reports whether the next page may leave failed requests out. That follows from the
// pages before, so a peer cannot pass off less until then.
func (w *writer) sparing() bool { return w.failed >= failedRoom || w.thinning() }

func (w *writer) thrift() thrift {
	switch {
	case !w.sparing():
		return keepAll
	case w.judged < judgedRoom:
		return keepJudged
	}
	return keepNone
}

func (w *writer) add(p *piece) {
	if w.sparing() {
		w.judged += p.failed
	}
	if w.failed, w.thin = w.failed+p.failed, w.thinning(); w.thin {
		w.noteDropped(p.page)
	}
	p = w.trim(p)
	w.names = append(w.names, p.page.Name)
	for line := range p.page.Len() {
		hash := w.hash(p.page.Outcome(line).ID)
		bucket := &w.buckets[w.bucket(hash)]
		bucket.U32(int(hash))
		bucket.U32(w.written)
		bucket.U16(line)
	}
	w.section(p.page.Body)
	for _, group := range p.groups {
		w.section(group)
	}
	w.written++
}

// finish durably puts the file in its place, once it has every page.
func (w *writer) finish(dir string) error {
	for _, bucket := range w.buckets {
		w.section(bucket)
	}
	if w.thin {
		var names wire.Writer
		names.Hashes(w.names)
		w.section(names)
	}
	return w.install(pathOf(dir, w.batch))
}

// Write stores a made-up list in an archive's folder. requests has that of each outcome, in order.
func Write(dir string, p *policy.Policy, list *tally.List, requests []*request.Request) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	w := newWriter(p, nil, dir, &list.Header)
	defer w.close()
	for number, page := range list.Pages {
		whole := &piece{page: page}
		for line := range page.Len() {
			r := *requests[number*tally.PageSize+line]
			r.Proof = nil
			whole.keep(line, r.Append(nil), hasFailed(p, page.Outcome(line)))
		}
		w.add(whole)
	}
	return w.finish(dir)
}

package observe

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

// A site chooses its records, its addresses and its redirects. These are the bytes that
// they may take in one line, beside the address that answered.
const (
	noteRoom  = 4 << 10
	passRoom  = 1 << 10
	briefRoom = 64

	// Ordinary evidence compresses to less than usualLine and the name. Once a batch's takes
	// freeExcess more than that on disk, each registered domain has littleRoom more for whole
	// lines, and its others have briefRoom. At maxExcess all have.
	usualLine             = 100
	freeExcess, maxExcess = 16 << 20, 24 << 20
	littleRoom            = 2 << 10
	// Each line after usualLines may take its share of freeExcess again, so a large batch is no worse off.
	usualLines = 1 << 18
)

// A padding is what sites have added to one batch's evidence.
type padding struct {
	excess, lines int64
	// byDomain counts from freeExcess on. Its size is fixed, so a few domains share a place.
	byDomain *[1 << 18]uint16
}

// add counts a frame's excess. What brief lines save is not given back to those who have padded.
func (p *padding) add(excess int) {
	if excess > 0 || p.excess <= freeExcess {
		p.excess += int64(excess)
	}
}

// fit returns what is kept of an observation, and the bytes that it may take without being excess.
func (p *padding) fit(o *Observation, domain func(name string) uint64) (kept *Observation, due int) {
	f := fitter{o.Name, passRoom}
	kept, due = o.within(passRoom), usualLine+len(o.Name)
	if p.lines++; p.lines > usualLines {
		due += freeExcess / usualLines
	}
	if p.excess <= freeExcess {
		return kept, due
	}
	if p.byDomain == nil {
		p.byDomain = new([1 << 18]uint16)
	}
	kept.fits(&f)
	used, size := &p.byDomain[domain(o.Name)%uint64(len(p.byDomain))], passRoom-f.room
	if p.excess <= maxExcess && size > briefRoom && int(*used)+size <= littleRoom {
		*used += uint16(size)
		return kept, due
	}
	return o.within(briefRoom), due + 2*briefRoom // with its JSON, so that brief lines add no excess
}

// Trim drops what a Writer would not keep of an attempt that passed. It is for those
// who hold one while a request's other names are checked.
func (o *Observation) Trim() { *o = *o.within(passRoom) }

// within returns o, or a copy without what does not fit. It keeps first where the
// answer came from, then the records from the challenge's own backwards, and then
// the way there.
func (o *Observation) within(room int) *Observation {
	if all := (fitter{o.Name, room}); o.fits(&all) {
		return o
	}
	cut, f := *o, fitter{o.Name, room}
	earlier, last := o.splitHops()
	if last = slices.Clone(last); len(last) > 0 && !f.text(last[0].URL) {
		last[0].URL = ""
		cut.Omitted++
	}
	cut.Records = keepLast(o.Records, f.text, &cut.Omitted)
	cut.Hops = append(keepLast(earlier, f.hop, &cut.Omitted), last...)
	cut.Addresses = keepLast(o.Addresses, f.address, &cut.Omitted)
	return &cut
}

func (o *Observation) splitHops() (earlier, last []challenge.Hop) {
	n := max(len(o.Hops)-1, 0)
	return o.Hops[:n], o.Hops[n:]
}

func (o *Observation) fits(f *fitter) bool {
	earlier, last := o.splitHops()
	return (len(last) == 0 || f.text(last[0].URL)) && every(o.Records, f.text) && every(earlier, f.hop) && every(o.Addresses, f.address)
}

func every[T any](items []T, fits func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !fits(item) })
}

// keepLast returns the items that fit, offered from the last, and counts the others.
func keepLast[T any](items []T, fits func(T) bool, omitted *int) (kept []T) {
	for _, item := range slices.Backward(items) {
		if fits(item) {
			kept = append(kept, item)
		}
	}
	*omitted += len(items) - len(kept)
	slices.Reverse(kept)
	return kept
}

// A fitter hands out the room of one line. Each method takes room if there is enough.
type fitter struct {
	name string
	room int
}

func (f *fitter) take(size int) bool {
	if size > f.room {
		return false
	}
	f.room -= size
	return true
}

func (f *fitter) text(s string) bool        { return s == "" || f.take(f.size(s)) }
func (f *fitter) address(a netip.Addr) bool { return f.take(a.BitLen() / 4) }

func (f *fitter) hop(h challenge.Hop) bool {
	return f.take(h.Address.Addr().BitLen()/4 + f.size(h.URL) + f.size(h.Error))
}

// size is that of the text in JSON. The line has the name already, so a repeat is free.
func (f *fitter) size(s string) int {
	var scratch [256]byte
	size := len(appendString(scratch[:0], s))
	if strings.Contains(s, f.name) {
		size -= len(f.name)
	}
	return size
}

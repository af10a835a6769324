package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// lateSlices is for how many slices a head is kept in any case, for signatures that come late.
const lateSlices = 8

// A headSigner takes decided heads through their signatures and their publication. It keeps a head only while
// no later one has all its signers, so it has a few dozen at most, however many slices there have been.
type headSigner struct {
	*env
	peers   *peers
	fetcher *fetcher
	storer  *storer

	heads     []*head // ascending
	synced    synced
	published uint64 // the last slice that has a quorum's signatures here
	changed   uint64 // the round of pulses in which the last slice was decided

	signing, publishing bool // a task is running
	fresh               int  // how many slices it has signed that were proposed after its start
}

type head struct {
	Head
	hash   mtc.Hash
	logged *window.SignedSlice // as the log has it
	// rivals are other heads of its number, each with a signer that those before lack. That one may yet sign this too.
	rivals []*window.SignedSlice
}

func (n *headSigner) find(number uint64) *head {
	if i := slices.IndexFunc(n.heads, func(h *head) bool { return h.Number == number }); i >= 0 {
		return n.heads[i]
	}
	return nil
}

// tip returns the head of the last slice, or nil at slice 0.
func (n *headSigner) tip() *head { return n.find(n.state.Number()) }

func (n *headSigner) isSigned(h *head) bool { return len(h.Signatures) >= n.newest.Quorum }

// open begins to gather signatures on the last slice. Those on an earlier one are of no use without a quorum.
func (n *headSigner) open() {
	n.changed = n.peers.serial
	n.heads = slices.DeleteFunc(n.heads, func(h *head) bool { return !n.isSigned(h) })
	if last := n.state.Head(); last != nil {
		h := &head{Head: Head{SignedSlice: &window.SignedSlice{Slice: last}}, hash: last.Hash()}
		if last.Closes() {
			h.Window = n.state.Window()
		}
		n.heads = append(n.heads, h)
	}
}

// receive takes good signatures on a head whose number has been decided, if the headSigner keeps that one.
func (n *headSigner) receive(s *window.SignedSlice) {
	h := n.find(s.Number)
	switch {
	case h == nil:
		return
	case h.hash != s.Hash():
		n.noteRival(h, s)
		return
	case s.Signers()&^h.Signers() == 0:
		return
	}
	h.SignedSlice = h.Merge(s.Signatures...)
	for _, rival := range h.rivals {
		n.accuse(h, rival)
	}
	if n.isSigned(h) {
		n.published = max(n.published, h.Number)
		n.save(h)
	}
}

func (n *headSigner) noteRival(h *head, s *window.SignedSlice) {
	news := s.Signers()
	for _, rival := range h.rivals {
		news &^= rival.Signers()
	}
	if n.accuse(h, s); news == 0 {
		return
	}
	if h.rivals = append(h.rivals, s); len(s.Signatures) >= n.newest.Quorum {
		n.Log.Error("a quorum has signed a head that contradicts this operator's", "slice", s.Number, "signers", s.Signers())
	}
}

func (n *headSigner) accuse(h *head, s *window.SignedSlice) {
	n.peers.accuse(h.Signers()&s.Signers(), message.SliceSigned, h.SignedSlice, s)
}

// wants reports whether a past head would be worth keeping, if it is true.
func (n *headSigner) wants(s *window.SignedSlice) bool {
	return n.find(s.Number) == nil && len(s.Signatures) >= n.newest.Quorum && n.lacks(summarize(s))
}

// take is receive for a head that is known to be true.
func (n *headSigner) take(s *window.SignedSlice) {
	if n.wants(s) {
		n.save(n.insert(s))
	} else {
		n.receive(s)
	}
}

// insert adds a head that is older than the tip.
func (n *headSigner) insert(s *window.SignedSlice) *head {
	h := &head{Head: Head{SignedSlice: s}, hash: s.Hash()}
	n.heads = slices.Insert(n.heads, slices.IndexFunc(n.heads, func(h *head) bool { return h.Number > s.Number }), h)
	n.published = max(n.published, s.Number)
	return h
}

func (n *headSigner) save(h *head) {
	n.write(n.next(), mtc.Hash{}, frame(message.SliceSigned, h.SignedSlice))
}

// lacks reports whether signatures on a decided head would add anything.
func (n *headSigner) lacks(s message.Synced) bool {
	return s.Number <= n.state.Number() && s.Batch >= n.horizon(n.state.Batch()) &&
		!slices.ContainsFunc(n.heads, func(h *head) bool { return covers(n.newest, summarize(h.SignedSlice), s) })
}

// sign signs the newest head, and before it the newest window. This is the sign-once guard: those are
// heads that the slicer has decided or a quorum has signed, and the record of that is synced before the
// task starts. The record has the slice's entries, so the stores need not have them yet.
func (n *headSigner) sign() {
	if n.signing || !n.peers.recovered || n.state.Head() == nil {
		return
	}
	numbers := []uint64{n.state.Number()}
	if w := n.state.Window(); w != nil && w.Format == window.Format3 {
		numbers = []uint64{w.Closing.Number, n.state.Number()}
	}
	for _, number := range numbers {
		if h := n.find(number); h != nil && !h.Signers().Has(n.Self) && n.serves(h.Batch) {
			n.signing = true
			n.start(&Sign{Policy: n.newest, Head: h.Slice, At: n.dateFor(h), recorded: h.Number <= n.durable})
			return
		}
	}
}

// dateFor returns the time of a checkpoint's signature, which says that the signer knows of no larger log.
func (n *headSigner) dateFor(h *head) time.Time {
	if h.Number < n.state.Number() {
		return time.Time{}
	}
	if decided := time.UnixMilli(h.Time); n.clock.Before(decided) {
		return decided // Honest clocks have accepted it, so this one is slow.
	}
	return n.clock
}

func (n *headSigner) signed(t *Sign) {
	s := &window.SignedSlice{Slice: t.Head, Signatures: []window.Signature{t.Signature}}
	if n.signing = false; t.Head.Number >= n.peers.unheard {
		n.fresh++
	}
	n.mention(n.others(), frame(message.SliceSigned, s))
	n.receive(s)
}

// unlogged returns the heads that have signatures for the log.
func (n *headSigner) unlogged() (heads []Head) {
	for _, h := range n.heads {
		if n.isSigned(h) && h.logged != h.SignedSlice && h.Number <= n.storer.stored.Number() {
			heads = append(heads, h.Head)
		}
	}
	return heads
}

func (n *headSigner) publish(chain *window.Chain) {
	if heads := n.unlogged(); len(heads) > 0 && !n.publishing {
		n.publishing = true
		n.start(&Publish{Heads: heads, Chain: chain})
	}
}

func (n *headSigner) logged(t *Publish) {
	n.publishing = false
	for _, s := range t.Heads {
		if n.find(s.Number).logged = s.SignedSlice; s.Closes() {
			n.storer.closed = max(n.storer.closed, s.Batch+1)
		}
	}
	n.prune()
}

func (n *headSigner) prune() {
	var kept []*head
	n.synced = nil
	oldest := min(n.horizon(n.storer.stored.Batch()), n.oldestOrder) // An order must be known to be complete for as long as it could be mended.
	for _, h := range slices.Backward(n.heads) {
		covered := h.logged != nil && slices.ContainsFunc(n.synced, func(later *window.SignedSlice) bool {
			return covers(n.newest, summarize(later), summarize(h.logged))
		})
		spent := covered && h.Number+lateSlices <= n.state.Number() || h.Batch < oldest
		if spent && h.logged == h.SignedSlice {
			continue
		}
		if kept = append(kept, h); h.logged != nil && !covered {
			n.synced = append(n.synced, h.logged)
		}
	}
	slices.Reverse(kept)
	slices.Reverse(n.synced)
	n.heads = kept
}

// signedName is that by which the signatures on a slice are fetched. Slice 0 stands for the last that is published.
func signedName(p *policy.Policy, slice uint64) mtc.Hash {
	var w wire.Writer
	w.U64(slice)
	return wire.Name(p, "signed slice", w)
}

// named returns the signatures that have a name, if they are here.
func (n *headSigner) named(name mtc.Hash) *window.SignedSlice {
	newest := name == signedName(n.newest, 0)
	for _, h := range n.heads {
		if len(h.Signatures) > 0 && (newest && h.Number == n.published || name == signedName(n.newest, h.Number)) {
			return h.SignedSlice
		}
	}
	return nil
}

// repair fetches the signatures that peers announce and this operator lacks.
func (n *headSigner) repair() {
	tip := n.tip()
	for _, p := range n.peers.all {
		want := func(slice uint64) {
			n.fetcher.need(need{name: signedName(n.newest, slice), from: only(p.number), atOnce: 1, after: n.ripening()})
		}
		s := p.pulse
		if tip == nil || !n.peers.isUp(p) {
			continue
		}
		if s.Next == n.next() && s.Signers&^tip.Signers() != 0 || s.Published == tip.Number && !n.isSigned(tip) {
			want(tip.Number)
		}
		for _, announced := range s.Synced {
			if announced.Number > 0 && n.lacks(announced) {
				want(announced.Number)
			}
		}
	}
}

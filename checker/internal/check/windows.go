package check

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// A window is one that some source served, with every signature seen on it.
type window struct {
	*format.Window
	signers format.Set
	seen    time.Time // when it was first served
	// signedAt has the times in the signatures that have one.
	signedAt map[int]time.Time
}

// A head is a claim about what one batch holds.
type head struct {
	number uint64
	format.Batch
}

// A batch is one whose own window has a quorum.
type batch struct {
	*window
	certified atomic.Bool // some owner holds a certificate from it
	whole     bool        // the record has all of its entries

	mu     sync.Mutex
	leaves map[uint64][]format.Hash // runs of leaf hashes, by the log index of the first
}

// readAmendments follows the policy through every record that any source showed.
func (c *checker) readAmendments() {
	read := map[format.Hash]bool{}
	for _, l := range slices.Concat(c.inOrder("amendment"), c.inOrder("view")) {
		records := [][]byte{l.Raw}
		if l.Type == "view" {
			records = format.Records(l.Raw)
		}
		for _, raw := range records {
			if sum := format.Sum(raw); !read[sum] {
				read[sum] = true
				if err := c.policy.Amend(raw); err != nil {
					c.Violate("P2/bad-amendment", "from %s: %v", l.Source, err)
				}
			}
		}
	}
	c.Count("amendments", c.policy.Amendments())
}

// poolSignatures verifies every signature that the observers got from any source.
func (c *checker) poolSignatures() {
	for _, l := range c.inOrder("window") {
		if w, err := c.policy.ParseWindow(l.Raw); err == nil {
			c.addWindow(w, l.Time)
		} else if c.honest(l.Source) {
			c.Violate("P5/wrong-bytes", "%s: %v", l.Source, err)
		}
	}
	for _, l := range c.inOrder("signature") {
		if l.Slice != (format.Hash{}) {
			c.readSliceSignature(l)
		} else if w := c.windows[l.Window]; w == nil {
			c.Violate("record/inconsistent", "a signature is on the unknown window %v", l.Window)
		} else if _, err := c.addSignature(w, l.Raw, l.Time); err != nil {
			c.Violate("record/inconsistent", "from %s: %v", l.Source, err)
		}
	}
}

func (c *checker) addWindow(parsed *format.Window, seen time.Time) *window {
	w := c.windows[parsed.Hash]
	if w == nil {
		w = &window{Window: parsed, seen: seen}
		c.windows[w.Hash] = w
	}
	if seen.Before(w.seen) {
		w.seen = seen
	}
	return w
}

// addSignature pools a signature if it verifies, and returns its signer.
func (c *checker) addSignature(w *window, raw []byte, seen time.Time) (int, error) {
	sum := format.Sum(w.Hash[:], raw)
	if operator, ok := c.verified[sum]; ok {
		return operator, nil
	}
	operator, signedAt, err := c.policy.VerifySignature(w.Window, raw)
	if err != nil {
		return 0, err
	}
	c.Count("window signatures", 1)
	c.verified[sum], w.signers = operator, w.signers|format.SetOf(operator)
	if !signedAt.IsZero() {
		if w.signedAt == nil {
			w.signedAt = map[int]time.Time{}
		}
		w.signedAt[operator] = signedAt
	}
	closed := c.policy.Close(w.Number)
	if !signedAt.IsZero() && signedAt.Before(closed) && !(c.liars | c.wrongClocks).Has(operator) {
		c.Violate("P3/early", "operator %d signed window %d at %v, before its close", operator, w.Number, signedAt)
	}
	if w.Number >= c.run.FirstBatch && c.disabledThroughout(closed, seen).Has(operator) {
		c.Violate("P2/not-on-disk", "operator %d signed window %d while it could not write", operator, w.Number)
	}
	return operator, nil
}

// findBatches works out who signed which head, at any place of any window, and
// which windows have a quorum.
func (c *checker) findBatches() {
	for _, w := range c.windows {
		for i, b := range w.Batches {
			c.signers[head{w.Oldest() + uint64(i), b}] |= w.signers
		}
		if w.signers.Len() < c.policy.Quorum {
			continue
		}
		if other := c.batches[w.Number]; other != nil {
			c.Violate("P2/two-heads", "windows %v and %v both have number %d and a quorum", other.Hash, w.Hash, w.Number)
		}
		c.batches[w.Number] = &batch{window: w, leaves: map[uint64][]format.Hash{}}
	}
	c.Count("batches", len(c.batches))
}

// checkOneHead tests P2.
func (c *checker) checkOneHead() {
	signed := map[uint64]format.Set{}
	for _, w := range c.windows {
		if twice := signed[w.Number] & w.signers &^ c.liars; twice != 0 {
			c.Violate("P2/signed-twice", "operators %v signed two windows with number %d", twice, w.Number)
		}
		signed[w.Number] |= w.signers
	}
	clear(signed)
	for h, signers := range c.signers {
		if twice := signed[h.number] & signers &^ c.liars; twice != 0 {
			c.Violate("P2/signed-twice", "operators %v signed two heads for batch %d", twice, h.number)
		}
		signed[h.number] |= signers
	}
}

// checkDecisions tests what operators set out to sign, which shows a second
// decision even if its signature never left.
func (c *checker) checkDecisions() {
	decided := map[uint64]*record.Line{}
	for _, l := range c.inOrder("fault") {
		if l.Action != "decide" || c.liars.Has(l.Operator) {
			continue
		}
		if b := c.batches[l.Batch]; b != nil && b.Hash.String() != l.Detail {
			c.Violate("P2/decided-twice", "operator %d set out to sign another window %d than the one published", l.Operator, l.Batch)
		} else if other := decided[l.Batch]; other != nil && other.Detail != l.Detail {
			c.Violate("P2/decided-twice", "operators %d and %d set out to sign different windows %d", other.Operator, l.Operator, l.Batch)
		}
		decided[l.Batch] = l
	}
}

// checkChain tests that the windows with a quorum form one chain, which covers
// the run without a gap.
func (c *checker) checkChain() {
	next := c.run.FirstBatch
	for _, n := range slices.Sorted(maps.Keys(c.batches)) {
		if n > next {
			c.Violate("P3/gap", "batches %d to %d have no window with a quorum", next, n-1)
		}
		next = max(next, n+1)
		if before := c.batches[n-1]; before != nil && !extends(c.batches[n].Window, before.Window) {
			c.Violate("P2/broken-chain", "window %d does not extend window %d", n, n-1)
		}
	}
	if end := c.run.FirstBatch + c.run.Batches; next < end && !c.mayBeOpen(next) {
		c.Violate("P3/gap", "batches %d to %d were never published", next, end-1)
	}
}

// mayBeOpen reports whether a batch has no window because the run did not wait for it.
func (c *checker) mayBeOpen(n uint64) bool {
	end := c.run.FirstBatch + c.run.Batches
	return c.batches[n] == nil && (c.run.Open && n+1 >= end || c.run.Stops && n >= end)
}

func extends(w, before *format.Window) bool {
	kept := before.Batches[w.Oldest()-before.Oldest():]
	return w.Previous == before.Hash && w.Follows(before) && slices.Equal(kept, w.Batches[:len(w.Batches)-1]) &&
		w.Newest().Start >= before.Size && (w.Size > before.Size || w.Root == before.Root)
}

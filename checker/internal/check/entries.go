package check

import (
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// readEntries matches each entry of the log to the site that asked for it.
func (c *checker) readEntries(l *record.Line) {
	b := c.batches[l.Batch]
	if b == nil {
		c.Violate("P3/unsigned", "%s served entries of batch %d, which has no window with a quorum", l.Source, l.Batch)
		return
	}
	leaves := make([]format.Hash, len(l.Entries))
	for i, raw := range l.Entries {
		leaves[i] = format.Leaf(raw)
		c.readEntry(raw, l.Batch, l.Index+uint64(i))
	}
	c.Count("log entries", len(leaves))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.leaves[l.Index] = leaves
}

func (c *checker) readEntry(raw []byte, batch, index uint64) {
	e, err := c.policy.ParseEntry(raw)
	if err != nil {
		c.Violate("P1/forged-entry", "at index %d: %v", index, err)
		return
	}
	s := c.bySubject[e.Subject()]
	if s == nil || e.Batch != batch || e.Dense != c.batches[batch].Dense(batch) || e.Validators.Len() < c.policy.Quorum {
		c.Violate("P1/forged-entry", "nobody asked for entry %d for %q, or its dates or validators %v are wrong", index, e.Names, e.Validators)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logged.add(placement{batch, index, e.Validators})
}

// checkEntries hashes the recorded entries up to each batch's head and, for as
// long as it has the log from its start, up to each signed root.
func (c *checker) checkEntries() {
	if c.run.Every > 1 {
		return
	}
	var log format.Tree
	null := format.Leaf(make([]byte, 4))
	for i, n := range slices.Sorted(maps.Keys(c.batches)) {
		b := c.batches[n]
		var tree format.Tree
		var leaves []format.Hash
		for _, index := range slices.Sorted(maps.Keys(b.leaves)) {
			leaves = append(leaves, b.leaves[index]...)
		}
		tree.Add(leaves...)
		b.whole = tree.Root() == b.Newest().Head && tree.Size == b.Newest().End-b.Newest().Start
		if !b.whole && c.matters(b) {
			c.Violate("P3/partial", "the %d recorded entries of batch %d do not hash to its head", tree.Size, n)
		}
		if !b.whole || n != uint64(i) || n > 0 && log.Size != c.batches[n-1].Size {
			continue
		}
		for log.Size < b.Newest().Start {
			log.Add(null)
		}
		c.checkRoot(&log)
		for _, leaf := range leaves {
			log.Add(leaf)
			c.checkRoot(&log)
		}
	}
}

// checkRoot tests whatever was signed for the log at its present size.
func (c *checker) checkRoot(log *format.Tree) {
	root, ok := c.roots[log.Size]
	if !ok {
		return
	}
	if c.Count("roots of the whole log", 1); root != log.Root() {
		c.Violate("P2/broken-chain", "the root that was signed for size %d is not that of the log's entries", log.Size)
	}
}

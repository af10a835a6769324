package check

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// longestTick is how far a slice's time may be ahead of those who vote for it.
const longestTick = time.Second

// A slice is a head that some answer had, or that closes a batch, with all who were seen to sign it.
type slice struct {
	*format.Slice
	signers format.Set
	seen    time.Time
}

func (c *checker) addSlice(parsed *format.Slice, seen time.Time) *slice {
	s := c.slices[parsed.Hash]
	if s == nil {
		s = &slice{Slice: parsed, seen: seen}
		c.slices[s.Hash] = s
	}
	s.seen = earlier(s.seen, seen)
	return s
}

func (c *checker) readSlices() {
	for _, l := range c.inOrder("slice") {
		if s, err := c.policy.ParseSlice(l.Raw); err == nil {
			c.addSlice(s, l.Time)
		} else if c.honest(l.Source) {
			c.Violate("P5/wrong-bytes", "%s: %v", l.Source, err)
		}
	}
}

func (c *checker) readSliceSignature(l *record.Line) {
	s := c.slices[l.Slice]
	if s == nil {
		c.Violate("record/inconsistent", "a signature is on the unknown slice %v", l.Slice)
		return
	}
	operator, err := c.policy.VerifySliceSignature(s.Slice, l.Raw)
	if err != nil {
		c.Violate("record/inconsistent", "from %s: %v", l.Source, err)
		return
	}
	c.Count("slice signatures", 1)
	s.signers |= format.SetOf(operator)
	if s.Batch >= c.run.FirstBatch && c.disabledThroughout(s.Time.Add(-longestTick), l.Time).Has(operator) {
		c.Violate("P2/not-on-disk", "operator %d signed slice %d while it could not write", operator, s.Number)
	}
}

// checkSlices tests that each number has one head, and that those with a quorum are of one log.
func (c *checker) checkSlices() {
	for _, w := range c.windows {
		if w.Closing != nil {
			c.addSlice(w.Closing, w.seen).signers |= w.signers
		}
	}
	var chain []*slice
	signed := map[uint64]format.Set{}
	for _, s := range c.slices {
		if twice := signed[s.Number] & s.signers &^ c.liars; twice != 0 {
			c.Violate("P2/signed-twice", "operators %v signed two heads for slice %d", twice, s.Number)
		}
		if signed[s.Number] |= s.signers; s.signers.Len() >= c.policy.Quorum {
			chain = append(chain, s)
		}
	}
	slices.SortFunc(chain, func(a, b *slice) int { return cmp.Compare(a.Number, b.Number) })
	for i, s := range chain {
		c.checkSlice(s)
		switch {
		case i == 0 || !s.Conflicts(chain[i-1].Slice):
		case s.Number == chain[i-1].Number:
			c.Violate("P2/two-heads", "two heads of slice %d have a quorum", s.Number)
		default:
			c.Violate("P2/broken-chain", "slice %d does not extend slice %d", s.Number, chain[i-1].Number)
		}
	}
	c.Count("slices", len(chain))
}

func (c *checker) checkSlice(s *slice) {
	if b := c.batches[s.Batch]; b != nil && b.ConflictsWithSlice(s.Slice) {
		c.Violate("P2/broken-chain", "window %d does not extend slice %d", s.Batch, s.Number)
	}
	if ahead := s.Time.Sub(s.seen); ahead > longestTick+skew {
		c.Violate("P3/early", "slice %d was served %v before its time", s.Number, ahead)
	}
	c.claimRoot(s.Size, s.Root)
	if c.policy.Instant(s.Batch) {
		c.signed.raise(s.signers, s.Size)
	}
}

// readCheckpoints notes the root of each checkpoint that an honest source served.
func (c *checker) readCheckpoints() {
	for _, l := range c.observed["checkpoint"] {
		if !c.honest(l.Source) {
			continue
		}
		lines := append(strings.SplitN(string(l.Raw), "\n", 4), "", "")
		size, badSize := strconv.ParseUint(lines[1], 10, 64)
		root, badRoot := base64.StdEncoding.DecodeString(lines[2])
		if badSize != nil || badRoot != nil || len(root) != len(format.Hash{}) {
			c.Violate("P5/wrong-bytes", "the checkpoint of %s is malformed", l.Source)
			continue
		}
		c.claimRoot(size, format.Hash(root))
	}
}

// claimRoot notes what a quorum has signed as the log's root at some size.
func (c *checker) claimRoot(size uint64, root format.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if other, ok := c.roots[size]; ok && other != root {
		c.Violate("P2/two-heads", "the log has two signed roots at size %d", size)
	}
	c.roots[size] = root
}

// A reach has, for each operator, the largest size of the log that it has signed.
type reach map[int]uint64

func (r reach) raise(signers format.Set, size uint64) {
	for operator := range 64 {
		if signers.Has(operator) {
			r[operator] = max(r[operator], size)
		}
	}
}

// past returns those who have signed for the entry at an index.
func (r reach) past(index uint64) (signers format.Set) {
	for operator, size := range r {
		if size > index {
			signers |= format.SetOf(operator)
		}
	}
	return signers
}

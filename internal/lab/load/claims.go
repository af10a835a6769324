package load

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// claims collects what quorums have signed for the owners. It is safe for concurrent use.
type claims struct {
	record *record.Writer

	mu         sync.Mutex
	heads      []*window.Slice
	signers    map[mtc.Hash]policy.Set // that are verified, for each of heads
	roots      map[mtc.Subtree]bool
	standalone map[api.Entry]uint64 // the highest index, by batch and validators
}

func newClaims(w *record.Writer) *claims {
	return &claims{record: w, signers: make(map[mtc.Hash]policy.Set), roots: make(map[mtc.Subtree]bool), standalone: make(map[api.Entry]uint64)}
}

// admit keeps and records the slice of an inclusion that an operator gave, and fails unless a quorum has signed it.
// It verifies one signature for each head and signer, and does not check the path.
func (c *claims) admit(p *policy.Policy, operator int, in *api.Inclusion) (*record.Inclusion, error) {
	if err := in.Parse(p); err != nil {
		return nil, err
	}
	head, hash, source := in.Slice.Slice, in.Slice.Hash(), fmt.Sprintf("operator-%d", operator)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range in.Slice.Signatures {
		if c.signers[hash].Has(s.Operator) {
			continue
		}
		if err := s.VerifySlice(p, head); err != nil {
			return nil, err
		}
		if c.signers[hash] == 0 {
			c.heads = append(c.heads, head)
			c.record.Write("slice", record.Document{Time: time.Now(), Source: source, Raw: head.Marshal()})
		}
		c.signers[hash] = c.signers[hash].With(s.Operator)
		c.record.Write("signature", record.Signature{Time: time.Now(), Source: source, Slice: hash, Raw: s.Append(nil)})
	}
	if len(in.Slice.Signatures) < p.Quorum {
		return nil, window.ErrNoQuorum
	}
	return &record.Inclusion{Entry: in.Entry, Path: in.Path, Slice: hash, Signers: in.Slice.Signers()}, nil
}

// addRoot keeps the log that a verified standalone certificate leads to.
func (c *claims) addRoot(log mtc.Subtree) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roots[log] = true
}

// addStandalone keeps an entry whose standalone certificate an honest door gave.
func (c *claims) addStandalone(e api.Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kind := api.Entry{Batch: e.Batch, Validators: e.Validators}
	c.standalone[kind] = max(c.standalone[kind], e.Index)
}

// Claims returns what the owners have been told so far, for an observer to compare with the log.
func (l *Load) Claims() judge.Claims {
	c := l.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	all := judge.Claims{Slices: slices.Clone(c.heads), Roots: slices.Collect(maps.Keys(c.roots))}
	for e, index := range c.standalone {
		e.Index = index
		all.Standalone = append(all.Standalone, e)
	}
	return all
}

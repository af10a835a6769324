package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A comparer holds the past heads that peers send against the stored ones, before the headSigner takes them.
// Their signatures do not prove them: keys that were retired one by one can come to be a quorum of a past batch.
type comparer struct {
	*env
	peers      *peers
	storer     *storer
	headSigner *headSigner

	waiting [policy.MaxOperator + 1][]*window.SignedSlice // by sender
	busy    bool
}

// Compare is a call of Run.
type Compare struct {
	task
	heads []comparison
}

type comparison struct {
	*window.SignedSlice
	stored *window.Slice  // of that number, or nil
	closed *window.Signed // its batch's window, if the head is false and there is one
}

// Run reads what the archive has in the heads' places.
func (t *Compare) Run(a Archive) (err error) {
	for i := range t.heads {
		h := &t.heads[i]
		if h.stored, err = a.Head(h.Number); h.stored != nil && h.stored.Hash() != h.Hash() {
			h.closed, _, err = a.Closing(h.Batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *comparer) receive(from int, s *window.SignedSlice) {
	if c.headSigner.wants(s) && len(c.waiting[from]) < message.MaxSynced {
		c.waiting[from] = append(c.waiting[from], s)
	}
}

func (c *comparer) compare() {
	if c.busy {
		return
	}
	var heads []comparison
	for from := range c.roster.All() {
		c.waiting[from] = slices.DeleteFunc(c.waiting[from], func(s *window.SignedSlice) bool {
			stored := s.Number <= c.storer.stored.Number()
			if stored {
				heads = append(heads, comparison{SignedSlice: s})
			}
			return stored
		})
	}
	if c.busy = len(heads) > 0; c.busy {
		c.start(&Compare{heads: heads})
	}
}

func (c *comparer) compared(t *Compare) {
	c.busy = false
	for _, h := range t.heads {
		switch {
		case h.stored != nil && h.stored.Hash() == h.Hash():
			c.headSigner.take(h.SignedSlice)
		case h.closed != nil && h.closed.SignedSlice().Agrees(h.Slice) != nil:
			c.peers.accuse(h.closed.Signers()&h.Signers(), message.SliceSigned, h.closed.SignedSlice(), h.SignedSlice)
		}
	}
}

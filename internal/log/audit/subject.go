package audit

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// ErrNotInLog means that the certificate, and not a source, is at fault.
var ErrNotInLog = errors.New("the certificate is not in the log")

// A subject is a certificate's entry, and where the certificate says that it is.
type subject struct {
	batch, index uint64
	entry        []byte
	head         mtc.Subtree // that its proof leads to
	// ofSlice marks the standalone form of format 3, whose proof leads to a root that no window has.
	ofSlice bool
}

func locate(p *policy.Policy, c *mtc.Certificate) (*subject, error) {
	if c == nil {
		return nil, nil
	}
	batch, ok := p.BatchOfValidity(c.NotBefore, c.NotAfter)
	if !ok || c.CAID != p.CAID {
		return nil, fmt.Errorf("%w: its issuer or dates are not of this policy", ErrNotInLog)
	}
	head, err := c.Head()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotInLog, err)
	}
	ofSlice := p.Sliced(c.NotBefore, c.NotAfter) && len(c.Signatures) > 0
	return &subject{batch: batch, index: c.Index, entry: c.AppendEntry(nil), head: head, ofSlice: ofSlice}, nil
}

// checkClosed refuses a certificate that no source can be held to yet.
func (s *subject) checkClosed(p *policy.Policy, k *knowledge) error {
	if s == nil || !s.ofSlice || len(k.view) > 0 && k.view[0].Number >= s.batch {
		return nil
	}
	switch late := k.at.Sub(p.Close(s.batch)); {
	case late < 0:
		return fmt.Errorf("the certificate's batch, %d, is still open: audit it after %s", s.batch, p.Close(s.batch).UTC().Format(time.RFC3339))
	case late <= api.Deadline || k.hasReference():
		return fmt.Errorf("the certificate's batch, %d, is not published yet, %v after its time: audit it later", s.batch, late.Round(time.Second))
	}
	return nil
}

// checkPlace holds the subject to its own batch's window.
func (s *subject) checkPlace(w *window.Signed) error {
	batch, to, ok := w.SubtreeOf(s.index)
	if !ok || batch != s.batch || !s.ofSlice && to != s.head {
		return fmt.Errorf("%w: its proof does not lead to the signed head of batch %d", ErrNotInLog, w.Number)
	}
	return nil
}

// checkEntry holds the subject, if there is one, to a checked bundle that starts at index first.
func (s *subject) checkEntry(first uint64, c *bundle.Contents) error {
	if s != nil && s.index/bundle.Width == first/bundle.Width && !bytes.Equal(c.Entries[s.index-first], s.entry) {
		return fmt.Errorf("%w: batch %d has another entry at index %d", ErrNotInLog, s.batch, s.index)
	}
	return nil
}

package check

import (
	"fmt"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// A view is what one source told relying parties at one time.
type view struct {
	*record.Line
	newest *window
	reach  reach // within the newest window
}

// readViews verifies the views that the probe fetched, and adds their windows
// and signatures to the pool. It returns those that are valid, earliest first.
func (c *checker) readViews() (views []view) {
	for _, l := range c.inOrder("view") {
		signed, err := c.policy.ParseView(l.Raw)
		if err != nil {
			c.Violate("P5/wrong-bytes", "the view of %s: %v", l.Source, err)
			continue
		}
		v := view{Line: l, reach: reach{}}
		for _, s := range signed {
			v.reach.raise(c.readSigned(l, s), s.Size)
			sizes, err := c.policy.SignedSizes(s)
			if err != nil {
				c.Violate("P5/wrong-bytes", "the view of %s: %v", l.Source, err)
			}
			for operator, size := range sizes {
				for _, r := range []reach{v.reach, c.served, c.signed} {
					r.raise(format.SetOf(operator), min(size, signed[0].Size))
				}
			}
		}
		v.newest = c.windows[signed[0].Hash]
		var operator int
		if _, err := fmt.Sscanf(l.Source, "operator-%d", &operator); err == nil {
			c.viewed.raise(format.SetOf(operator), v.newest.Number+1)
		}
		views = append(views, v)
	}
	c.Count("views", len(views))
	return views
}

func (c *checker) readSigned(l *record.Line, s format.SignedWindow) (signers format.Set) {
	w := c.addWindow(s.Window, l.Time)
	for _, raw := range s.Signatures {
		operator, err := c.addSignature(w, raw, l.Time)
		if err != nil {
			c.Violate("P5/wrong-bytes", "the view of %s: %v", l.Source, err)
			continue
		}
		signers |= format.SetOf(operator)
	}
	if signers.Len() < c.policy.Quorum {
		c.Violate("P3/unsigned", "the view of %s has window %d with signers %v", l.Source, w.Number, signers)
	}
	return signers
}

// checkViews tests that a source which keeps its disk takes nothing back, so
// that a certificate which verified against it once still does.
func (c *checker) checkViews(views []view) {
	last := map[string]view{}
	for _, v := range views {
		before, ok := last[v.Source]
		last[v.Source] = v
		if !ok || c.lostDisk(v.Source, before.Time, v.Time) {
			continue
		}
		if v.newest.Number < before.newest.Number {
			c.Violate("P3/withdrawn", "%s went back from window %d to %d", v.Source, before.newest.Number, v.newest.Number)
			continue
		}
		for operator, size := range before.reach {
			if v.reach[operator] < size && size > v.newest.Batches[0].Start {
				c.Violate("P3/withdrawn", "%s no longer shows that operator %d signed the log of size %d", v.Source, operator, size)
				break
			}
		}
	}
}

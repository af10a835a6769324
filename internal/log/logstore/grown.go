package logstore

import (
	"fmt"
	"io"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
)

// The front of an ordinary batch file depends on the batch's size. The file that a [Log]
// grows has its front spread out in pages, so that a close has only the last bundle to write:
//
//	file  heading, then a page and its bundles, and so on, then the leaves of a partial last bundle
//	page  64 × (a bundle's root, its slot)
//
// Bundles lie in order, so each page starts where the last slot of the one before points past.
const (
	grownHeading = "lantern batch, grown in pages v1" // as long as the hash that starts an outline
	pageBundles  = 64
	lineSize     = mtc.HashSize + slotSize
	pageSize     = pageBundles * lineSize
)

// pages is the state of a grown file. Like a slice, it is appended to only once.
type pages struct {
	slots []slot
	page  int64 // where the last page is
	end   int64
}

func newPages() pages { return pages{end: int64(len(grownHeading))} }

// add writes the next bundle. It changes no byte that an earlier one needs.
func (p pages) add(f io.WriterAt, b bundle.Bundle) (pages, error) {
	line := len(p.slots) % pageBundles
	if line == 0 {
		p.page, p.end = p.end, p.end+pageSize
	}
	sl := newSlot(p.end, b.Hash, b.Data)
	if _, err := f.WriteAt(b.Data, p.end); err != nil {
		return p, err
	}
	_, err := f.WriteAt(sl.append(b.Hash[:]), p.page+int64(line*lineSize))
	p.slots, p.end = append(p.slots, sl), p.end+int64(sl.size)
	return p, err
}

// readPages reads the roots and slots of the first count bundles, unchecked. With an error it
// returns those before it.
func readPages(f io.ReaderAt, count int) (p pages, roots []mtc.Hash, _ error) {
	p = newPages()
	var lines page
	for i := range count {
		if i%pageBundles == 0 {
			if p.page = p.end; p.page < 0 || p.page >= 1<<62 {
				return p, roots, fmt.Errorf("%w: impossible slot", errCorrupt)
			}
			if err := lines.readGrown(f, p.page); err != nil {
				return p, roots, err
			}
		}
		sl := lines.slots[i%pageBundles]
		roots, p.slots, p.end = append(roots, lines.roots[i%pageBundles]), append(p.slots, sl), int64(sl.offset)+int64(sl.size)
	}
	if p.end < 0 || p.end >= 1<<62 {
		return p, roots, fmt.Errorf("%w: impossible slot", errCorrupt)
	}
	return p, roots, nil
}

func isGrown(f io.ReaderAt) bool {
	var heading [len(grownHeading)]byte
	_, err := f.ReadAt(heading[:], 0)
	return err == nil && string(heading[:]) == grownHeading
}

// readGrownOutline fills b with a closed batch's encoded outline.
func readGrownOutline(f io.ReaderAt, head mtc.Subtree, b []byte) error {
	p, roots, err := readPages(f, bundle.Count(head))
	if err != nil {
		return err
	}
	full := bundle.Outline{Full: roots[:head.Size()/bundle.Width]}.Marshal()
	_, err = f.ReadAt(b[copy(b, full):], p.end)
	return err
}

// flatten gives a copy the ordinary front, if it began as a damaged grown file with these slots.
// The good bundles that are in the way move to the end first.
func (c *Copy) flatten(slots []slot) error {
	front := c.outline.Marshal()
	for i, held := range c.have {
		var sl slot
		if held {
			sl = slots[i]
		}
		if held && sl.offset < uint64(slotOffset(c.head, len(c.have))) {
			_, root := c.outline.Bundle(i)
			data, err := sl.read(c.file, root, nil)
			if err == nil {
				_, err = c.file.WriteAt(data, c.end)
			}
			if err != nil {
				return err
			}
			sl.offset, c.end = uint64(c.end), c.end+int64(sl.size)
		}
		front = sl.append(front)
	}
	_, err := c.file.WriteAt(front, 0)
	return err
}

// cutFile leaves only the outline in a batch's file.
func cutFile(f disk.File, head mtc.Subtree) error {
	if isGrown(f) {
		outline, err := readOutline(f, head)
		if err != nil {
			return err
		}
		if _, err := f.WriteAt(outline.Marshal(), 0); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
	}
	return f.Truncate(int64(bundle.OutlineSize(head)))
}

package format

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
)

const maxPlainBundle = 16_777_472

// A SignedWindow is a window with signatures that have not been verified.
type SignedWindow struct {
	*Window
	Signatures [][]byte

	bare  bool
	sizes []signedSize
}

// Records returns those of the amendments in a view.
func Records(view []byte) [][]byte {
	_, records := (&reader{rest: view}).viewHeader()
	return records
}

// viewHeader reads a view up to its windows.
func (r *reader) viewHeader() (sized bool, records [][]byte) {
	version := r.uint(1)
	if version != 0x31 {
		for n := r.uint(1); n > 0; n-- {
			records = append(records, r.vector(4))
		}
		r.require(version == 0x32 && len(records) > 0 || version == 0x33)
	}
	return version == 0x33, records
}

// ParseView reads a view. It has at least one window, and the newest is first.
func (p *Policy) ParseView(raw []byte) ([]SignedWindow, error) {
	view, _, err := p.parseView(raw)
	return view, err
}

func (p *Policy) parseView(raw []byte) (view []SignedWindow, lists map[Hash]Revocations, err error) {
	r := &reader{rest: raw}
	sized, records := r.viewHeader()
	view, lists, err = p.readWindows(r, sized, func() *Window { return nil })
	most := len(p.Operators) + len(records)*(len(p.Operators)-p.Quorum)
	if err == nil && (len(view) == 0 || len(view) > 2*most || len(view) > most && view[0].Closing == nil) {
		err = errors.New("the view has no window, or too many")
	}
	return view, lists, err
}

// parseUpdate reads an update for a reader that has these windows, newest first.
func (p *Policy) parseUpdate(raw []byte, have []*Window) ([]SignedWindow, map[Hash]Revocations, error) {
	r := &reader{rest: raw}
	version := r.uint(1)
	r.require(version == 0x42 || version == 0x43)
	return p.readWindows(r, version == 0x43, func() *Window {
		i := r.uint(1)
		if r.require(i <= uint64(len(have))); r.failed || i == 0 {
			return nil
		}
		return have[i-1]
	})
}

// readWindows reads a view or an update from its count of windows on. It calls
// base before each window, for the one on which that is a delta.
func (p *Policy) readWindows(r *reader, sized bool, base func() *Window) (view []SignedWindow, lists map[Hash]Revocations, err error) {
	sizes := 0
	for n := r.uint(1); n > 0 && !r.failed; n-- {
		held := base()
		signed, err := p.parseSigned(r.vector(4), held)
		if err != nil {
			return nil, nil, err
		}
		if sized {
			signed.sizes = r.signedSizes()
		}
		r.require(len(view) == 0 || signed.Number < view[len(view)-1].Number)
		view, sizes = append(view, signed), sizes+len(signed.sizes)
	}
	r.require(sized == (sizes > 0))
	lists = map[Hash]Revocations{}
	for len(r.rest) > 0 && !r.failed {
		list := r.vector(4)
		if lists[Sum(list)], err = ParseRevocations(list); err != nil {
			return nil, nil, err
		}
		r.require(len(view) > 0 && slices.Contains(view[0].Lists, Sum(list)))
	}
	return view, lists, r.end()
}

// parseSigned reads a signed or a bare window or, given its base, a delta.
func (p *Policy) parseSigned(raw []byte, base *Window) (s SignedWindow, err error) {
	r := reader{rest: raw}
	version := r.uint(1)
	r.require(base == nil && (version == 0x21 || version == 0x22) || base != nil && version == 0x41)
	if s.Window, err = p.parseWindow(r.vector(4), base); err != nil {
		return s, err
	}
	size := s.SignatureSize()
	if s.bare = version != 0x21; s.bare {
		size = 1 + cosignSize
	}
	s.Signatures = r.ascending(size)
	return s, r.end()
}

// ascending reads a count, and so many signatures of that size by ascending operator.
func (r *reader) ascending(size uint64) (signatures [][]byte) {
	var last byte
	for n := r.uint(1); n > 0; n-- {
		if signature := r.take(size); !r.failed {
			r.require(signature[0] > last)
			last, signatures = signature[0], append(signatures, signature)
		}
	}
	return signatures
}

// HashBundles returns the tree of the entries in a bulk read.
func HashBundles(raw []byte) (tree Tree, err error) {
	r := reader{rest: raw}
	for len(r.rest) > 0 {
		inflated, err := gzip.NewReader(bytes.NewReader(r.vector(4)))
		if err != nil {
			return tree, err
		}
		plain, err := io.ReadAll(io.LimitReader(inflated, maxPlainBundle+1))
		if err != nil {
			return tree, err
		}
		before, entries := tree.Size, reader{rest: plain}
		for len(entries.rest) > 0 {
			tree.Add(Leaf(entries.vector(2)))
		}
		if entries.end() != nil || len(plain) > maxPlainBundle || before%256 != 0 || tree.Size-before > 256 {
			return tree, errors.New("a bundle is malformed, or does not have 256 entries")
		}
	}
	return tree, nil
}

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
}

// Records returns those of the amendments in a view.
func Records(view []byte) [][]byte { return (&reader{rest: view}).records() }

// records reads a view up to its windows.
func (r *reader) records() (records [][]byte) {
	version := r.uint(1)
	if version == 0x32 {
		for n := r.uint(1); n > 0; n-- {
			records = append(records, r.vector(4))
		}
	}
	r.require(version == 0x31 || len(records) > 0)
	return records
}

// ParseView reads a view. It has at least one window, and the newest is first.
func (p *Policy) ParseView(raw []byte) (view []SignedWindow, err error) {
	r := reader{rest: raw}
	amendments := len(r.records())
	for n := r.uint(1); n > 0 && !r.failed; n-- {
		signed, err := p.parseSigned(r.vector(4))
		if err != nil {
			return nil, err
		}
		r.require(len(view) == 0 || signed.Number < view[len(view)-1].Number)
		view = append(view, signed)
	}
	r.require(len(view) > 0 && len(view) <= len(p.Operators)+amendments*(len(p.Operators)-p.Quorum))
	for len(r.rest) > 0 && !r.failed {
		list := r.vector(4)
		if _, err := ParseRevocations(list); err != nil {
			return nil, err
		}
		r.require(slices.Contains(view[0].Lists, Sum(list)))
	}
	return view, r.end()
}

func (p *Policy) parseSigned(raw []byte) (s SignedWindow, err error) {
	r := reader{rest: raw}
	r.require(r.uint(1) == 0x21)
	if s.Window, err = p.ParseWindow(r.vector(4)); err != nil {
		return s, err
	}
	var last byte
	for n := r.uint(1); n > 0; n-- {
		if signature := r.take(s.SignatureSize()); !r.failed {
			r.require(signature[0] > last)
			last, s.Signatures = signature[0], append(s.Signatures, signature)
		}
	}
	return s, r.end()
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

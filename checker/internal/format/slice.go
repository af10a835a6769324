package format

import (
	"errors"
	"time"
)

// sliceFields is the size of what a slice's head and a window of format 3 share.
const sliceFields = 288

// A Slice is the head of one step by which a batch of format 3 grows.
type Slice struct {
	Hash, Root          Hash
	Batch, Number, Size uint64

	named
	time     time.Time
	previous Hash
	closes   bool
}

func (p *Policy) readSliceFields(r *reader) *Slice {
	r.require(r.hash() == p.Hash)
	s := &Slice{Batch: r.uint(8), Number: r.uint(8), time: time.UnixMilli(int64(r.uint(8))), Size: r.uint(8), Root: r.hash()}
	s.named, s.previous = named{r.hash(), r.hash()}, r.hash()
	r.take(96) // the proposal, the requests and the revocations
	r.require(s.Number > 0 && s.Size >= 256 && s.Size < maxLogSize)
	return s
}

// timely reports whether s has a time in its batch or, if it closes that, after it.
func (p *Policy) timely(s *Slice) bool {
	return !s.time.Before(p.opening(s.Batch)) && s.closes != s.time.Before(p.Close(s.Batch))
}

func (p *Policy) sliceStatement(s *Slice) statement {
	signed := statement{batch: s.Batch, message: p.message("slice signature", be(8, s.Number), s.Hash[:])}
	if s.closes || p.at(s.Batch).instant {
		signed.trees = []Batch{{0, s.Size, s.Root}, {0, s.Size, s.Root}}
	}
	return signed
}

// VerifySlice reads a signed slice, and checks that it is valid.
func (p *Policy) VerifySlice(raw []byte) (*Slice, error) {
	r := &reader{rest: raw}
	r.require(r.uint(2) == 0x2314)
	s := p.readSliceFields(r)
	if s.closes = r.hash() != (Hash{}); r.failed || !p.timely(s) {
		return nil, errors.New("the slice's head is malformed, or is of another policy")
	}
	s.Hash = Sum(p.message("slice", raw[1:len(raw)-len(r.rest)]))
	signed, size, ahead := p.sliceStatement(s), uint64(1+cosignSize), uint64(1)
	if len(signed.trees) > 0 {
		size += 8 + 2*cosignSize
	}
	if s.closes {
		ahead = 2
	}
	_, err := p.verifyQuorum(signed, r.ascending(size), 0)
	return s, errors.Join(r.end(), p.checkNamed(s.named, s.Batch, ahead), err)
}

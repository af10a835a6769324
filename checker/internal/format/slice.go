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
	Time                time.Time

	named
	previous Hash
	closes   bool
}

func (p *Policy) readSliceFields(r *reader) *Slice {
	r.require(r.hash() == p.Hash)
	s := &Slice{Batch: r.uint(8), Number: r.uint(8), Time: time.UnixMilli(int64(r.uint(8))), Size: r.uint(8), Root: r.hash()}
	s.named, s.previous = named{r.hash(), r.hash()}, r.hash()
	r.take(96) // the proposal, the requests and the revocations
	r.require(s.Number > 0 && s.Size >= 256 && s.Size < maxLogSize)
	return s
}

// timely reports whether s has a time in its batch or, if it closes that, after it.
func (p *Policy) timely(s *Slice) bool {
	return !s.Time.Before(p.opening(s.Batch)) && s.closes != s.Time.Before(p.Close(s.Batch))
}

func (p *Policy) sliceStatement(s *Slice) statement {
	signed := statement{batch: s.Batch, message: p.message("slice signature", be(8, s.Number), s.Hash[:])}
	if s.closes || p.at(s.Batch).instant {
		signed.trees = []Batch{{0, s.Size, s.Root}, {0, s.Size, s.Root}}
	}
	return signed
}

// ParseSlice reads a slice's head.
func (p *Policy) ParseSlice(raw []byte) (*Slice, error) {
	r := &reader{rest: raw}
	r.require(r.uint(1) == 0x14)
	s := p.readSliceFields(r)
	if s.closes = r.hash() != (Hash{}); r.end() != nil || !p.timely(s) {
		return nil, errors.New("the slice's head is malformed, or is of another policy")
	}
	s.Hash = Sum(p.message("slice", raw))
	if s.closes {
		return s, p.checkNamed(s.named, s.Batch, 2)
	}
	return s, p.checkNamed(s.named, s.Batch, 1)
}

// SliceMessages is like [Policy.SignedMessages], for a slice.
func (p *Policy) SliceMessages(s *Slice, operator int, timestamp uint64) [][]byte {
	return p.messages(p.sliceStatement(s), operator, timestamp)
}

// VerifySliceSignature checks every part of a signature on s, and returns the signer.
func (p *Policy) VerifySliceSignature(s *Slice, raw []byte) (int, error) {
	operator, _, err := p.verify(p.sliceStatement(s), raw)
	return operator, err
}

// VerifySlice reads a signed slice, and checks that it is valid.
func (p *Policy) VerifySlice(raw []byte) (*Slice, error) {
	r := &reader{rest: raw}
	r.require(r.uint(1) == 0x23)
	s, err := p.ParseSlice(r.take(1 + sliceFields + 32))
	if err != nil {
		return nil, err
	}
	signed, size := p.sliceStatement(s), uint64(1+cosignSize)
	if len(signed.trees) > 0 {
		size += 8 + 2*cosignSize
	}
	_, err = p.verifyQuorum(signed, r.ascending(size), 0)
	return s, errors.Join(r.end(), err)
}

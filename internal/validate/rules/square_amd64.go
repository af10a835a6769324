//go:build !purego

package rules

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// kernels returns those that this processor can run, the quickest first.
func kernels() (usable []kernel) {
	if cpu.X86.HasAVX512IFMA {
		usable = append(usable, kernel{lanes: 8, limbBits: 52, blockLimbs: len(block{}), square: squareIFMA})
	}
	if cpu.X86.HasAVX2 {
		// With 27 bits, the sums of a 4096-bit square fit in a word.
		usable = append(usable, kernel{lanes: 4, limbBits: 27, blockLimbs: 4, square: func(m *montgomery) {
			squareAVX2(&m.x[0], &m.n[0], &m.t[0], len(m.x)/(4*4), &m.inverse, &m.shift)
		}})
	}
	return usable
}

//go:noescape
func squareAVX2(x, n, t *uint64, blocks int, inverse, shift *limb)

// A block is so long that two of sums and one of factors fill the registers of AVX-512.
type block [10]limb

func asBlocks(words []uint64) []block {
	return unsafe.Slice((*block)(unsafe.Pointer(&words[0])), len(words)/(len(block{})*lanes))
}

func squareIFMA(m *montgomery) {
	x, n, t := asBlocks(m.x), asBlocks(m.n), asBlocks(m.t)
	sums := func(i int) *[2]block { return (*[2]block)(t[i:]) }
	clear(t)
	for i := range x {
		for j := range i {
			multiplyAdd(sums(i+j), &x[i], &x[j])
		}
	}
	double(&t[1], (len(t)-2)*len(block{}))
	for i := range x {
		multiplyAdd(sums(2*i), &x[i], &x[i])
	}
	q := &x[0] // which has served
	for i := range x {
		cancel(sums(i), q, &n[0], &m.inverse)
		for j := 1; j < len(x); j++ {
			multiplyAdd(sums(i+j), q, &n[j])
		}
	}
	carry(&x[0], &t[len(x)], len(x)*len(block{}), &m.shift)
}

// multiplyAdd adds a*b to t, and carries nothing between limbs.
//
//go:noescape
func multiplyAdd(t *[2]block, a, b *block)

// cancel finds the q for which t + q*n ends in a block of zeros, and leaves the rest
// of that sum in t[1]. inverse is -1/n modulo 2^52.
//
//go:noescape
func cancel(t *[2]block, q, n *block, inverse *limb)

// double doubles so many limbs of t.
//
//go:noescape
func double(t *block, limbs int)

// carry sets so many limbs of x to t << shift, with 52 bits in each.
//
//go:noescape
func carry(x, t *block, limbs int, shift *limb)

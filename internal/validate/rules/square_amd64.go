//go:build !purego

package rules

import "golang.org/x/sys/cpu"

// kernels returns those that this processor can run, the quickest first.
func kernels() (usable []kernel) {
	if cpu.X86.HasAVX512IFMA {
		usable = append(usable, kernel{lanes: 8, limbBits: 52, blockLimbs: 10, square: func(m *montgomery) {
			squareIFMA(&m.x[0], &m.n[0], &m.t[0], len(m.x)/8, &m.inverse, &m.shift)
		}})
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

//go:noescape
func squareIFMA(x, n, t *uint64, limbs int, inverse, shift *limb)

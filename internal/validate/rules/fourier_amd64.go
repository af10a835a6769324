//go:build !purego

package rules

import (
	"math"
	"math/big"
	"math/cmplx"
	"sync"
)

// A fourier squares four numbers with AVX2, by McLaughlin's form of Montgomery's method. With k the bits of
// all limbs, R is 2^k + 2 and Q is 2^k + 1. It finds m = -x*x/n modulo R, and then (x*x + m*n)/R modulo Q,
// where R is 1. That quotient is far smaller than Q, so its residue is itself. A product modulo either is a
// convolution that wraps around, and the three take seven Fourier transforms in floating point.
//
// The result is exact. There are at most 256 limbs, each within 1% of 2^16 either way, so the product of two
// numbers' Euclidean norms is about 2^40. The weights modulo R, or the sum and the shift modulo Q, make that 2^42.
// By Percival's bound (Math. Comp. 72, theorem 5.1), 21 levels of sums and 13 of products, with roots that are
// right to 2^-49, err by under 2^-45 of it. So a limb is within 1/8 of its whole number before it is rounded.
type fourier struct {
	r, q       *ring
	x, squares []point
	n          []point // transformed modulo Q
	inverse    []point // -1/n, transformed modulo R
	taken      [fourierLanes]bool
}

// A point is a complex number in each lane. Of p points, number j has limb j and limb p+j.
type point [2][fourierLanes]float64

const (
	fourierLanes = 4
	fourierBits  = 17 // in a limb
)

// A ring has the transform for products modulo 2^k + wrap. As polynomials in the limbs' base, those are
// products modulo X^points - i*weight. Each pass splits every such modulus into two or four of lower degree.
type ring struct {
	modulus      *big.Int
	wrap, weight float64
	passes       []pass
	last         pass  // down to single points
	scale        point // undoes what the transforms and the weight multiply by
}

// A pass has three powers of a root for each block that it splits, and their inverses.
type pass struct {
	ways, blocks, stride int
	roots, inverses      []complex128
}

// rings has R and Q, for 64 points and for 128.
var rings = sync.OnceValue(func() [2][2]*ring {
	return [2][2]*ring{{newRing(64, 2), newRing(64, 1)}, {newRing(128, 2), newRing(128, 1)}}
})

func newRing(points int, wrap int64) *ring {
	r := &ring{modulus: big.NewInt(wrap), wrap: float64(wrap), weight: math.Sqrt(float64(wrap))}
	r.modulus.SetBit(r.modulus, 2*points*fourierBits, 1)
	for lane := range fourierLanes {
		r.scale[0][lane], r.scale[1][lane] = 1/float64(points), 1/float64(points)/r.weight
	}
	// Each block's constant, as a fraction of a turn and the logarithm of a length. Both are exact.
	turns, length := []float64{0.25}, float64(wrap-1)/2
	for size := points; size > 1; size = r.last.stride {
		ways := 4
		if size == 128 {
			ways = 2
		}
		p, next := pass{ways: ways, blocks: len(turns), stride: size / ways}, []float64(nil)
		length /= float64(ways)
		for _, turn := range turns {
			for power := 1.0; power <= 3; power++ {
				angle := 2 * math.Pi * math.Remainder(power*turn/float64(ways), 1)
				p.roots = append(p.roots, cmplx.Rect(math.Exp2(power*length), angle))
				p.inverses = append(p.inverses, cmplx.Rect(math.Exp2(-power*length), -angle))
			}
			for way := range ways {
				next = append(next, (turn+float64(way))/float64(ways))
			}
		}
		if turns, r.last = next, p; p.stride > 1 {
			r.passes = append(r.passes, p)
		}
	}
	return r
}

// split transforms the limbs x into z, but for the last pass.
func (r *ring) split(z, x []point) {
	weight := r.weight
	for i := range r.passes {
		if p := &r.passes[i]; p.ways == 2 {
			split2(&z[0], &x[0], &p.roots[0], p.stride, weight)
		} else {
			split4(&z[0], &x[0], &p.roots[0], p.blocks, p.stride, weight)
		}
		x, weight = z, 1
	}
}

// join undoes split, but for a factor.
func (r *ring) join(z []point) {
	for i := len(r.passes) - 1; i >= 0; i-- {
		if p := &r.passes[i]; p.ways == 2 {
			join2(&z[0], &p.inverses[0], p.stride)
		} else {
			join4(&z[0], &p.inverses[0], p.blocks, p.stride)
		}
	}
}

// newFourier takes the fewest points with which R is at least 16n.
func newFourier(moduli []*big.Int) squarer {
	size := 0
	if moduli[0].BitLen()+4 > 2*64*fourierBits {
		size = 1
	}
	points := 64 << size
	memory := make([]point, 4*points)
	f := &fourier{
		r: rings()[size][0], q: rings()[size][1],
		x: memory[:points], squares: memory[points : 2*points], n: memory[2*points : 3*points], inverse: memory[3*points:],
	}
	for lane, n := range moduli {
		setPoints(f.n, lane, n)
		if inverse := new(big.Int).ModInverse(n, f.r.modulus); inverse != nil {
			setPoints(f.inverse, lane, inverse.Sub(f.r.modulus, inverse))
			f.taken[lane] = true
		}
	}
	f.q.transform(f.n)
	f.r.transform(f.inverse)
	return f
}

// transform makes every pass, for a factor that never changes.
func (r *ring) transform(z []point) {
	r.split(z, z)
	split4(&z[0], &z[0], &r.last.roots[0], r.last.blocks, 1, 1)
}

func (f *fourier) square(shift *limb) {
	x, r, q := f.x, f.r, f.q
	q.split(f.squares, x)
	keepSquares(&f.squares[0], &q.last.roots[0], q.last.blocks)

	r.split(x, x)
	squarePoints(&x[0], &r.last.roots[0], &r.last.inverses[0], r.last.blocks)
	r.join(x)
	carry(&x[0], len(x)/4, &r.scale, r.wrap)

	r.split(x, x)
	multiplyPoints(&x[0], &f.inverse[0], &r.last.roots[0], &r.last.inverses[0], r.last.blocks)
	r.join(x)
	carry(&x[0], len(x)/4, &r.scale, r.wrap)

	var scale point
	for lane := range fourierLanes {
		scale[0][lane] = q.scale[0][0] * float64(1+int64(shift[lane]))
		scale[1][lane] = scale[0][lane]
	}
	q.split(x, x)
	multiplyAddPoints(&x[0], &f.n[0], &f.squares[0], &q.last.roots[0], &q.last.inverses[0], q.last.blocks)
	q.join(x)
	carry(&x[0], len(x)/4, &scale, q.wrap)
}

func (f *fourier) radix() *big.Int { return f.r.modulus }

func (f *fourier) takes(lane int) bool { return f.taken[lane] }

func (f *fourier) set(lane int, x *big.Int) { setPoints(f.x, lane, x) }

// setPoints writes a number from 0 to R in limbs of either sign. One above about R/2 is written less R.
func setPoints(z []point, lane int, x *big.Int) {
	words, above := cut(x, 2*len(z)+1, fourierBits), int64(0)
	for i, word := range words[:2*len(z)] {
		sum := int64(word) + above
		above = (sum + 1<<(fourierBits-1)) >> fourierBits
		z[i%len(z)][i/len(z)][lane] = float64(sum - above<<fourierBits)
	}
	z[0][0][lane] -= float64(2 * (int64(words[2*len(z)]) + above)) // 2^k is -2
}

func (f *fourier) get(lane int) *big.Int {
	x, word := new(big.Int), new(big.Int)
	for i := 2*len(f.x) - 1; i >= 0; i-- {
		x.Lsh(x, fourierBits).Add(x, word.SetInt64(int64(f.x[i%len(f.x)][i/len(f.x)][lane])))
	}
	return x
}

// The splits multiply each imaginary part by weight as they read it.
//
//go:noescape
func split2(z, x *point, roots *complex128, stride int, weight float64)

//go:noescape
func join2(z *point, roots *complex128, stride int)

//go:noescape
func split4(z, x *point, roots *complex128, blocks, stride int, weight float64)

//go:noescape
func join4(z *point, roots *complex128, blocks, stride int)

// keepSquares makes the last pass of a transform, and squares each point. The next three make that pass,
// their products, and the first pass back.
//
//go:noescape
func keepSquares(z *point, roots *complex128, blocks int)

//go:noescape
func squarePoints(z *point, roots, inverses *complex128, blocks int)

//go:noescape
func multiplyPoints(z, by *point, roots, inverses *complex128, blocks int)

//go:noescape
func multiplyAddPoints(z, by, plus *point, roots, inverses *complex128, blocks int)

// carry multiplies the limbs of z by scale, rounds them, and carries modulo 2^k + wrap. Its stride is a quarter of the points.
//
//go:noescape
func carry(z *point, stride int, scale *point, wrap float64)

//go:build !purego

package rules

import (
	"math"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/cpu"
)

// No modulus gives limbs as bad as these: all are as large as can be, and in step, so that sums reach their bound.
func TestTheLargestProductsAreFarFromRoundingWrongly(t *testing.T) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		t.Skip("this processor cannot run the transforms")
	}
	const largest = 1<<(fourierBits-1) + 1<<9
	random := rand.New(rand.NewPCG(1, 2))
	for size, pair := range rings() {
		for _, r := range pair {
			points := 64 << size
			for range 200 {
				x, y, want := make([]point, points), make([]point, points), make([]int64, 2*points)
				at := func(z []point, i int) *float64 { return &z[i%points][i/points][0] }
				wave := math.Pi * float64(random.IntN(1<<random.IntN(10))) / float64(2*points)
				for i := range want {
					*at(x, i) = math.Copysign(float64(largest-random.IntN(8)), math.Cos(wave*float64(i)))
					*at(y, i) = math.Copysign(float64(largest-random.IntN(8)), math.Cos(wave*float64(i)))
				}
				for i := range want {
					for j := range want {
						product := int64(*at(x, i)) * int64(*at(y, j))
						if i+j >= len(want) {
							product *= -int64(r.wrap)
						}
						want[(i+j)%len(want)] += product
					}
				}
				r.transform(y)
				r.split(x, x)
				multiplyPoints(&x[0], &y[0], &r.last.roots[0], &r.last.inverses[0], r.last.blocks)
				r.join(x)
				for i := range want {
					// Modulo Q, a sum of two is doubled, and must still be within 1/8.
					if off := math.Abs(*at(x, i)*r.scale[i/points][0] - float64(want[i])); !(off <= 1.0/32) {
						t.Fatalf("with %d points and a wrap of %v, limb %d is off by %v", points, r.wrap, i, off)
					}
				}
			}
		}
	}
}

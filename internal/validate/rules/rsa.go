package rules

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	usualE = 65537

	// From the Baseline Requirements, sections 6.1.6 and 6.1.1.3.
	smallFactorBound = 752
	fermatRounds     = 100

	// largestROCAPrime is the last of the primes that every flawed key was built on.
	largestROCAPrime = 167
)

func parseRSA(input cryptobyte.String) (n, e *big.Int, ok bool) {
	var key cryptobyte.String
	n, e = new(big.Int), new(big.Int)
	return n, e, input.ReadASN1(&key, asn1.SEQUENCE) && input.Empty() &&
		key.ReadASN1Integer(n) && key.ReadASN1Integer(e) && key.Empty() && n.Sign() > 0
}

func checkRSA(der []byte) error {
	n, e, ok := parseRSA(der)
	if !ok {
		return errors.New("the RSA key is not valid DER")
	}
	switch size := n.BitLen(); {
	case size != 2048 && size != 3072 && size != 4096: // the lists of weak keys cover no others
		return fmt.Errorf("the RSA key has %d bits; use 2048, 3072 or 4096", size)
	case e.Bit(0) == 0 || e.BitLen() > 31 || e.Int64() < usualE:
		return fmt.Errorf("the RSA exponent is even, too small or too large; use %d", usualE)
	case hasSmallFactor(n):
		return errors.New("the RSA modulus has a small factor; make a new key")
	case hasROCAForm(n):
		return errors.New("the RSA key has the ROCA flaw (CVE-2017-15361); make a new key on another device")
	case hasCloseFactors(n):
		return errors.New("the RSA key's primes are so close that anyone can find them; make a new key with other software")
	}
	return nil
}

// hasSmallFactor divides once for each word's worth of primes.
func hasSmallFactor(n *big.Int) bool {
	primes := smallPrimes()
	for len(primes) > 0 {
		count, product := 0, uint(1)
		for ; count < len(primes) && product <= math.MaxUint/smallFactorBound; count++ {
			product *= primes[count]
		}
		r := remainder(n, product)
		if slices.ContainsFunc(primes[:count], func(p uint) bool { return r%p == 0 }) {
			return true
		}
		primes = primes[count:]
	}
	return false
}

// hasROCAForm reports whether n is a power of 65537 modulo each small prime.
func hasROCAForm(n *big.Int) bool {
	for _, p := range smallPrimes() {
		if p <= largestROCAPrime && !isPower(remainder(n, p), usualE, p) {
			return false
		}
	}
	return true
}

// hasCloseFactors tries Fermat's method: it looks for an a, just above the
// root of n, such that a*a - n is a square.
func hasCloseFactors(n *big.Int) bool {
	// Big numbers are dear, and these moduli rule out all but one a in thousands.
	moduli := [...]uint{64, 63, 65, 11, 17, 19, 23, 29, 31, 37}
	root := sqrt(n)
	var ruledOut [fermatRounds + 1]bool
	for _, m := range moduli {
		a, rest, squares := remainder(root, m), remainder(n, m), squaresModulo(m)
		for i := range uint(len(ruledOut)) {
			ruledOut[i] = ruledOut[i] || !squares[((a+i)*(a+i)+m-rest)%m]
		}
	}
	for i := range ruledOut {
		if ruledOut[i] {
			continue
		}
		gap := big.NewInt(int64(i))
		if gap.Add(gap, root).Mul(gap, gap).Sub(gap, n); isSquare(gap) {
			return true
		}
	}
	return false
}

func isSquare(n *big.Int) bool {
	if n.Sign() < 0 {
		return false
	}
	root := sqrt(n)
	return root.Mul(root, root).Cmp(n) == 0
}

// sqrt rounds down. It starts from the root of n's top half, and so needs one
// long division where math/big needs ten.
func sqrt(n *big.Int) *big.Int {
	if n.BitLen() <= 64 {
		return new(big.Int).Sqrt(n)
	}
	shift, one := uint(n.BitLen()/4), big.NewInt(1)
	scratch := new(big.Int).Rsh(n, 2*shift)
	root := sqrt(scratch)
	root.Add(root, one).Lsh(root, shift)
	root.Add(root, scratch.Quo(n, root)).Rsh(root, 1) // Newton's step never ends too low
	for scratch.Mul(root, root).Cmp(n) > 0 {
		root.Sub(root, one)
	}
	return root
}

// squaresModulo marks the squares modulo m, which is at most 65.
func squaresModulo(m uint) (squares [65]bool) {
	for x := range m/2 + 1 {
		squares[x*x%m] = true
	}
	return squares
}

// isPower reports whether r is a power of g modulo the prime p.
func isPower(r, g, p uint) bool {
	for x := g % p; x != r; x = x * g % p {
		if x == 1 {
			return false
		}
	}
	return true
}

// smallPrimes returns the primes below smallFactorBound.
var smallPrimes = sync.OnceValue(func() (primes []uint) {
	for n := uint(2); n < smallFactorBound; n++ {
		if !slices.ContainsFunc(primes, func(p uint) bool { return n%p == 0 }) {
			primes = append(primes, n)
		}
	}
	return primes
})

func remainder(n *big.Int, m uint) (r uint) {
	words := n.Bits()
	for i := len(words) - 1; i >= 0; i-- {
		_, r = bits.Div(r, uint(words[i]), m)
	}
	return r
}

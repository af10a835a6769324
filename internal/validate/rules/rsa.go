package rules

import (
	"errors"
	"fmt"
	"math/big"
	"math/bits"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	minRSABits = 2048
	maxRSABits = 4096
	usualE     = 65537

	// From the Baseline Requirements, sections 6.1.6 and 6.1.1.3.
	smallFactorBound = 752
	fermatRounds     = 100

	// largestROCAPrime is the last of the primes that every flawed key was built on.
	largestROCAPrime = 167
)

func checkRSA(der []byte) error {
	var (
		input = cryptobyte.String(der)
		key   cryptobyte.String
		n, e  big.Int
	)
	if !input.ReadASN1(&key, asn1.SEQUENCE) || !input.Empty() ||
		!key.ReadASN1Integer(&n) || !key.ReadASN1Integer(&e) || !key.Empty() || n.Sign() <= 0 {
		return errors.New("the RSA key is not valid DER")
	}
	switch size := n.BitLen(); {
	case size < minRSABits || size > maxRSABits || size%8 != 0:
		return fmt.Errorf("the RSA key has %d bits; use a multiple of 8 from %d to %d", size, minRSABits, maxRSABits)
	case e.Bit(0) == 0 || e.BitLen() > 31 || e.Int64() < usualE:
		return fmt.Errorf("the RSA exponent is even, too small or too large; use %d", usualE)
	case hasSmallFactor(&n):
		return errors.New("the RSA modulus has a small factor; make a new key")
	case hasROCAForm(&n):
		return errors.New("the RSA key has the ROCA flaw (CVE-2017-15361); make a new key on another device")
	case hasCloseFactors(&n):
		return errors.New("the RSA key's primes are so close that anyone can find them; make a new key with other software")
	}
	return nil
}

func hasSmallFactor(n *big.Int) bool {
	for p := uint(2); p < smallFactorBound; p++ {
		if isPrime(p) && remainder(n, p) == 0 {
			return true
		}
	}
	return false
}

// hasROCAForm reports whether n is a power of 65537 modulo each small prime.
func hasROCAForm(n *big.Int) bool {
	for p := uint(3); p <= largestROCAPrime; p++ {
		if isPrime(p) && !isPower(remainder(n, p), usualE, p) {
			return false
		}
	}
	return true
}

// hasCloseFactors tries Fermat's method: it looks for an a, just above the
// root of n, such that a*a - n is a square.
func hasCloseFactors(n *big.Int) bool {
	one := big.NewInt(1)
	a := new(big.Int).Sqrt(n)
	var gap big.Int
	gap.Mul(a, a).Sub(&gap, n)
	for range fermatRounds + 1 {
		if isSquare(&gap) {
			return true
		}
		gap.Add(&gap, a)
		a.Add(a, one)
		gap.Add(&gap, a)
	}
	return false
}

func isSquare(n *big.Int) bool {
	if n.Sign() < 0 {
		return false
	}
	// A root is dear, and these moduli rule out 99 numbers in 100.
	for _, m := range []uint{64, 63, 65, 11} {
		if !isSquareModulo(remainder(n, m), m) {
			return false
		}
	}
	root := new(big.Int).Sqrt(n)
	return root.Mul(root, root).Cmp(n) == 0
}

func isSquareModulo(r, m uint) bool {
	for x := range m/2 + 1 {
		if x*x%m == r {
			return true
		}
	}
	return false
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

func isPrime(n uint) bool {
	for d := uint(2); d*d <= n; d++ {
		if n%d == 0 {
			return false
		}
	}
	return true
}

func remainder(n *big.Int, m uint) (r uint) {
	words := n.Bits()
	for i := len(words) - 1; i >= 0; i-- {
		_, r = bits.Div(r, uint(words[i]), m)
	}
	return r
}

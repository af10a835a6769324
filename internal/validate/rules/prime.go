package rules

import (
	"errors"
	"math/big"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	// lanes is how many moduli of one size can be tested for the price of one.
	lanes = 8
	// gatherFor is how long a modulus waits for others.
	gatherFor = 50 * time.Millisecond
)

// A PrimeTest finds RSA moduli that are a prime or a power of one, whose private
// key anyone can work out. Nothing quicker than an exponentiation shows that a
// number is neither, so it tests keys side by side, and remembers those that passed.
// It is safe for concurrent use.
type PrimeTest struct {
	cores  chan struct{} // a burst must leave one for the protocol
	passed memo

	mu        sync.Mutex
	gathering map[int]*group // by the moduli's size
}

// A group is the moduli that are tested together.
type group struct {
	moduli []*big.Int
	unfit  []bool
	full   chan struct{}
	tested chan struct{}
}

// NewPrimeTest returns a PrimeTest that remembers no key.
func NewPrimeTest() *PrimeTest {
	return &PrimeTest{
		cores: make(chan struct{}, max(1, pace.Cores()-1)), passed: memo{marks: make([][16]byte, 1<<18)}, gathering: make(map[int]*group),
	}
}

// IsRSA reports whether a DER SubjectPublicKeyInfo is of the kind that a PrimeTest is for.
func IsRSA(spki []byte) bool {
	algorithm, _, _ := splitKey(spki)
	return algorithm == algorithmRSA
}

// Due reports whether Check has any work to do for a key.
func (t *PrimeTest) Due(spki []byte) bool {
	algorithm, key, _ := splitKey(spki)
	return algorithm == algorithmRSA && !t.passed.has(key)
}

// Remember takes a key that has passed the test elsewhere.
func (t *PrimeTest) Remember(spki []byte) {
	_, key, _ := splitKey(spki)
	t.passed.add(key)
}

// Forget makes every key due again.
func (t *PrimeTest) Forget() { t.passed.clear() }

// Check tests a DER SubjectPublicKeyInfo that [Key] has accepted. If the test is
// due, it takes up to a twentieth of a second, mostly in waiting for other calls.
func (t *PrimeTest) Check(spki []byte) error {
	if !t.Due(spki) {
		return nil
	}
	_, key, _ := splitKey(spki)
	n, _, _ := parseRSA(key)
	g, lane := t.join(n)
	if lane == 0 {
		t.lead(g, n.BitLen())
	}
	<-g.tested
	if g.unfit[lane] {
		return errors.New("the RSA modulus is a prime or a power of one, so that anyone can work out the private key; make a new key with other software")
	}
	t.passed.add(key)
	return nil
}

func (t *PrimeTest) join(n *big.Int) (g *group, lane int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g = t.gathering[n.BitLen()]; g == nil {
		g = &group{full: make(chan struct{}), tested: make(chan struct{})}
		t.gathering[n.BitLen()] = g
	}
	g.moduli = append(g.moduli, n)
	if len(g.moduli) == lanes {
		delete(t.gathering, n.BitLen())
		close(g.full)
	}
	return g, len(g.moduli) - 1
}

// lead tests a group, once it is full or has waited long enough.
func (t *PrimeTest) lead(g *group, size int) {
	select {
	case <-g.full:
	case <-time.After(gatherFor):
	}
	t.cores <- struct{}{}
	t.mu.Lock()
	if t.gathering[size] == g {
		delete(t.gathering, size)
	}
	t.mu.Unlock()
	g.unfit = arePrimePowers(g.moduli)
	<-t.cores
	close(g.tested)
}

// arePrimePowers uses Fermat's little theorem. If n is a power of p, then p-1 divides
// n-1, so p divides 2^(n-1) - 1. Any other n that shares a factor with that number
// is as unfit.
func arePrimePowers(moduli []*big.Int) []bool {
	quick, unfit := quickFermat(moduli), make([]bool, len(moduli))
	for i, n := range moduli {
		unfit[i] = (quick == nil || !coprime(quick[i], n)) && !coprime(fermat(n), n)
	}
	return unfit
}

// fermat returns 2^(n-1) - 1, modulo n.
func fermat(n *big.Int) *big.Int {
	one := big.NewInt(1)
	x := new(big.Int).Exp(big.NewInt(2), new(big.Int).Sub(n, one), n)
	return x.Sub(x, one)
}

func coprime(a, b *big.Int) bool { return new(big.Int).GCD(nil, nil, a, b).BitLen() == 1 }

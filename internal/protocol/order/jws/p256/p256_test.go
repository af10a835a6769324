package p256

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"math/big"
	"testing"

	"filippo.io/nistec"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func bytesOf(n *big.Int) []byte { return n.FillBytes(make([]byte, 32)) }

func join(r, s *big.Int) [64]byte { return [64]byte(append(bytesOf(r), bytesOf(s)...)) }

// agree returns what both this package and the standard library say.
func agree(t testing.TB, point []byte, digest, r, s *big.Int) bool {
	t.Helper()
	key := must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point))
	want := ecdsa.Verify(key, bytesOf(digest), r, s)
	for range 3 { // with no table, a new one and a kept one
		if Verify(key, [32]byte(bytesOf(digest)), join(r, s)) != want {
			t.Fatalf("key %x, digest %x, r %x, s %x: want %v", point, digest, r, s, want)
		}
	}
	return want
}

func baseTimes(n *big.Int) *nistec.P256Point {
	return must(nistec.NewP256Point().ScalarBaseMult(bytesOf(n)))
}

func random() *big.Int { return must(rand.Int(rand.Reader, order)) }

// edges are numbers at which a tooth, or the order, begins or ends.
func edges() (numbers []*big.Int) {
	one := big.NewInt(1)
	for tooth := range uint(teeth) {
		power := new(big.Int).Lsh(one, max(tooth*gap, 1))
		numbers = append(numbers, power, new(big.Int).Sub(power, one), new(big.Int).Sub(order, power))
	}
	return append(numbers, new(big.Int).Sub(order, one), new(big.Int).Lsh(one, 255), random())
}

func TestTheCombMultiplies(t *testing.T) {
	point := baseTimes(random())
	k := must(newTable(point.Bytes()))
	for _, n := range append(edges(), new(big.Int)) {
		if !bytes.Equal(k.times(n).Bytes(), must(nistec.NewP256Point().ScalarMult(point, bytesOf(n))).Bytes()) {
			t.Errorf("%x times %x is wrong", n, point.Bytes())
		}
	}
}

// Each signature is made to have chosen multipliers, so that the two products are also equal, opposite or zero.
func TestItAgreesWithTheStandardLibraryAtTheEdges(t *testing.T) {
	one, good := big.NewInt(1), 0
	times := func(a, b *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(a, b), order) }
	for _, private := range []*big.Int{one, new(big.Int).Sub(order, one), random()} {
		point := baseTimes(private).Bytes()
		for _, u := range append(edges(), new(big.Int)) {
			for _, v := range edges() {
				r := big.NewInt(1)
				if x, err := baseTimes(times(one, new(big.Int).Add(u, times(v, private)))).BytesX(); err == nil {
					r.Mod(r.SetBytes(x), order)
				}
				s := times(r, new(big.Int).ModInverse(v, order))
				if agree(t, point, times(u, s), r, s) {
					good++
				}
				agree(t, point, new(big.Int).Add(times(u, s), one), r, s)
			}
		}
	}
	if good < 1000 {
		t.Errorf("only %d signatures were good", good)
	}
}

func TestNumbersOutOfRangeAreRefused(t *testing.T) {
	// With the key and the nonce 1, s is the digest plus r.
	point, s := baseTimes(big.NewInt(1)).Bytes(), big.NewInt(5)
	r := new(big.Int).SetBytes(point[1:33])
	digest := new(big.Int).Mod(new(big.Int).Sub(s, r), order)
	if !agree(t, point, digest, r, s) {
		t.Fatal("the signature is not good")
	}
	for _, bad := range []*big.Int{new(big.Int), order, new(big.Int).Add(s, order)} {
		if agree(t, point, digest, r, bad) || agree(t, point, digest, bad, s) || agree(t, point, digest, bad, bad) {
			t.Errorf("%x passes", bad)
		}
	}
	for _, bad := range [][]byte{nil, {0}, baseTimes(s).BytesCompressed(), append(point[:64:64], point[64]^1)} {
		if _, err := newTable(bad); err == nil {
			t.Errorf("%x passes as a key", bad)
		}
	}
}

func FuzzVerify(f *testing.F) {
	for flip := range uint16(100) {
		f.Add(bytesOf(random()), 8*flip+flip%8)
	}
	f.Fuzz(func(t *testing.T, message []byte, flip uint16) {
		private, digest := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), new(big.Int).SetBytes(message[:min(len(message), 32)])
		r, s, _ := ecdsa.Sign(rand.Reader, private, bytesOf(digest))
		point := must(private.PublicKey.Bytes())
		if !agree(t, point, digest, r, s) {
			t.Fatal("a good signature fails")
		}
		n, bit := []*big.Int{digest, r, s}[flip/256%3], int(flip%256)
		n.SetBit(n, bit, 1-n.Bit(bit))
		agree(t, point, digest, r, s)
	})
}

func BenchmarkVerify(b *testing.B) {
	private, digest := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), bytesOf(random())
	r, s, _ := ecdsa.Sign(rand.Reader, private, digest)
	point := must(private.PublicKey.Bytes())
	k := must(newTable(point))
	for name, f := range map[string]func(){
		"standard": func() { ecdsa.Verify(&private.PublicKey, digest, r, s) },
		"table":    func() { must(newTable(point)) },
		"comb":     func() { k.verify([32]byte(digest), join(r, s)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}

func TestAKeyNeverGetsAnothersTable(t *testing.T) {
	signer, s := baseTimes(big.NewInt(1)).Bytes(), big.NewInt(5)
	r, theirs := new(big.Int).SetBytes(signer[1:33]), must(newTable(signer))
	for i := range tables {
		tables[i].Store(theirs)
	}
	if agree(t, baseTimes(random()).Bytes(), new(big.Int).Mod(new(big.Int).Sub(s, r), order), r, s) {
		t.Error("another key's signature passes")
	}
}

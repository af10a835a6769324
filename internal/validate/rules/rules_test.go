package rules

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"github.com/cloudflare/circl/sign/mldsa/mldsa65"
	"github.com/cloudflare/circl/sign/mldsa/mldsa87"
)

// expect checks that err is nil if want is empty, and otherwise contains it.
func expect(t *testing.T, input string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", input, err, want)
	}
}

func TestName(t *testing.T) {
	public, test := BuiltInSuffixes(nil), BuiltInSuffixes([]string{"test"})
	label := strings.Repeat("a", 63) + "."
	longest := strings.Repeat(label, 3) + strings.Repeat("a", 57) + ".com"
	for want, names := range map[string][]string{
		"": {
			"example.com", "a-b.1.example.co.uk", "*.example.com", "xn--bcher-kva.example.com", "xn----x-goa.com", "example.xn--p1ai",
			label + "com", longest, "a.github.io", "*.github.io", "a.b.ck", "www.ck", "*.www.ck",
			"github.io", "duckdns.org", "s3.amazonaws.com", "*.compute.amazonaws.com", "a.leeds.sch.uk", "*.a.leeds.sch.uk", "*.city.kobe.jp", "a.co.za", "akershus.no",
		},
		"empty":            {"", "a..com", ".com", "*."},
		"longer than 253":  {"a" + longest[1:] + "m", "*." + longest},
		"longer than 63":   {"a" + label + "com"},
		"lower case":       {"Example.com", "XN--bcher-kva.com"},
		"ends in a dot":    {"example.com."},
		"not ASCII":        {"bücher.com"},
		"not valid Puny":   {"xn--a.com", "xn--a--x-zra.com", "xn----eha.com", "xn----dha.com", "xn--0.com", "xn--bucher-xyd.com"}, // the last is not in NFC
		"reserved":         {"ab--c.com"},
		"hyphen":           {"-a.com", "a-.com", "xn--.com"},
		"only letters":     {"a_b.com", "a b.com", "a\x00.com", "a.com:443", "::1", "a.com\n"},
		"whole first":      {"a*.example.com", "a.*.example.com", "*.*.example.com", "*"},
		"IP address":       {"192.0.2.1"},
		"top-level domain": {"localhost", "a.local", "a.internal", "a.test", "a.example", "a.invalid"},
		"reverse-zone":     {"1.2.0.192.in-addr.arpa", "0.8.b.d.0.1.0.0.2.ip6.arpa", "a.home.arpa", "a.onion"},
		"is a public":      {"com", "co.uk", "b.ck", "ck", "za", "sch.uk", "leeds.sch.uk"},
		"stand directly":   {"*.com", "*.co.uk", "*.b.ck", "*.ck", "*.za", "*.sch.uk", "*.leeds.sch.uk", "*.kobe.jp", "*.nom.br", "*.akershus.no"},
	} {
		for _, name := range names {
			expect(t, name, public.Name(name), want)
		}
	}
	for name, want := range map[string]string{"a.test": "", "*.a.test": "", "test": "is a public", "*.test": "stand directly", "a.atest": "top-level"} {
		expect(t, name, test.Name(name), want)
	}
}

func FuzzName(f *testing.F) {
	for _, seed := range []string{"*.xn--bcher-kva.co.uk", "a.github.io", ".test", "a..com", "."} {
		f.Add(seed)
	}
	suffixes := BuiltInSuffixes([]string{"test"})
	f.Fuzz(func(t *testing.T, name string) {
		if domain := suffixes.Domain(name); !strings.HasSuffix(name, domain) {
			t.Fatalf("%q is registered as %q", name, domain)
		}
		if suffixes.Name(name) == nil && strings.Trim(strings.TrimPrefix(name, "*."), "abcdefghijklmnopqrstuvwxyz0123456789.-") != "" {
			t.Fatalf("accepted %q", name)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func spki(key any) []byte { return must(x509.MarshalPKIXPublicKey(key)) }

func ecdsaKey(curve elliptic.Curve) []byte {
	return spki(must(ecdsa.GenerateKey(curve, rand.Reader)).Public())
}

func mldsaKey(arc, size int) []byte {
	return must(asn1.Marshal(struct {
		pkix.AlgorithmIdentifier
		asn1.BitString
	}{
		pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, arc}},
		asn1.BitString{Bytes: make([]byte, size), BitLength: 8 * size},
	}))
}

func rsaKey(e int, factors ...*big.Int) []byte {
	n := big.NewInt(1)
	for _, factor := range factors {
		n.Mul(n, factor)
	}
	return spki(&rsa.PublicKey{N: n, E: e})
}

func nextPrime(n *big.Int) *big.Int {
	n = new(big.Int).Add(n, big.NewInt(2))
	for !n.ProbablyPrime(0) {
		n.Add(n, big.NewInt(2))
	}
	return n
}

// rocaModulus is a power of 65537 modulo the product of the small primes.
func rocaModulus() *big.Int {
	m := big.NewInt(1)
	for p := big.NewInt(2); p.Int64() < 1000; p.Add(p, big.NewInt(1)) {
		if p.ProbablyPrime(0) {
			m.Mul(m, p)
		}
	}
	n := new(big.Int).Lsh(m, uint(2048-m.BitLen()))
	return n.Add(n, new(big.Int).Exp(big.NewInt(65537), big.NewInt(12345), m))
}

func TestKey(t *testing.T) {
	// Primes just under a power of two, so that a product's size is the sum of theirs.
	prime := func(top int64, bits uint) *big.Int {
		n := new(big.Int).Lsh(big.NewInt(top), bits-8)
		return nextPrime(n.SetBit(n, 0, 1))
	}
	p, q := prime(0xf0, 1024), prime(0xf8, 1024)
	n := new(big.Int).Mul(p, q)
	large := new(big.Int).Mul(n, new(big.Int).Mul(p, prime(0xfc, 1024)))
	withFactor := rsaKey(usualE, big.NewInt(751), p, prime(0xf8, 1014))
	offCurve := ecdsaKey(elliptic.P256())
	offCurve[len(offCurve)-1] ^= 1
	for name, c := range map[string]struct {
		key  []byte
		want string
	}{
		"RSA-2048":      {rsaKey(usualE, n), ""},
		"RSA-4096":      {rsaKey(usualE, large), ""},
		"P-256":         {ecdsaKey(elliptic.P256()), ""},
		"P-384":         {ecdsaKey(elliptic.P384()), ""},
		"Ed25519":       {spki(ed25519.NewKeyFromSeed(make([]byte, 32)).Public()), ""},
		"ML-DSA-44":     {mldsaKey(17, mldsa44.PublicKeySize), ""},
		"ML-DSA-65":     {mldsaKey(18, mldsa65.PublicKeySize), ""},
		"ML-DSA-87":     {mldsaKey(19, mldsa87.PublicKeySize), ""},
		"RSA-1024":      {rsaKey(usualE, p), "1024 bits"},
		"RSA too large": {rsaKey(usualE, large, p), "bits; use"},
		"RSA-2056":      {rsaKey(usualE, p, prime(0xf8, 1032)), "2056 bits"},
		"exponent 3":    {rsaKey(3, n), "exponent"},
		"even exponent": {rsaKey(usualE+1, n), "exponent"},
		"small factor":  {withFactor, "small factor"},
		"ROCA":          {rsaKey(usualE, rocaModulus()), "ROCA"},
		"close primes":  {rsaKey(usualE, p, nextPrime(p)), "so close"},
		"a square":      {rsaKey(usualE, p, p), "so close"},
		"P-521":         {ecdsaKey(elliptic.P521()), "not supported"},
		"X25519":        {spki(must(ecdh.X25519().GenerateKey(rand.Reader)).PublicKey()), "not supported"},
		"off the curve": {offCurve, "point"},
		"short ML-DSA":  {mldsaKey(18, mldsa44.PublicKeySize), "1952 bytes"},
		"trailing byte": {append(ecdsaKey(elliptic.P256()), 0), "not a DER"},
		"empty":         {nil, "not a DER"},
		"huge":          {make([]byte, 1<<20), "larger than"},
	} {
		expect(t, name, Key(c.key), c.want)
	}
}

func TestEd25519Points(t *testing.T) {
	zeros, ones := strings.Repeat("00", 30), strings.Repeat("ff", 30)
	for y, want := range map[string]string{
		"01" + zeros + "00": "small order", // the identity
		"ec" + ones + "7f":  "small order", // of order 2
		"00" + zeros + "00": "small order", // 4
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05": "small order", // 8
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a": "small order",
		"ed" + ones + "7f":  "small order", // 0 and 1 again, plus the field's prime
		"ee" + ones + "7f":  "small order",
		"f0" + ones + "7f":  "canonical",
		"02" + zeros + "00": "not a point",
	} {
		key := must(hex.DecodeString(y))
		expect(t, y, Key(spki(ed25519.PublicKey(key))), want)
		key[31] ^= 0x80
		expect(t, "the negation of "+y, Key(spki(ed25519.PublicKey(key))), want)
	}
}

func TestPrimeTest(t *testing.T) {
	// Mersenne primes are large, and need no search.
	mersenne := func(bits uint) *big.Int {
		return new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), bits), big.NewInt(1))
	}
	p := must(rand.Prime(rand.Reader, 683))
	root := must(rand.Prime(rand.Reader, 512))
	for new(big.Int).Exp(root, big.NewInt(4), nil).BitLen() != 2048 {
		root = must(rand.Prime(rand.Reader, 512))
	}
	test := NewPrimeTest()
	for name, c := range map[string]struct {
		key  []byte
		want string
	}{
		"a prime":       {rsaKey(usualE, mersenne(2203)), "a prime or a power"},
		"a cube":        {rsaKey(usualE, p, p, p), "a prime or a power"},
		"2,048 bits":    {rsaKey(usualE, root, root, root, root), "a prime or a power"},
		"a fifth power": {rsaKey(usualE, p, p, p, p, p), "a prime or a power"},
		"a good key":    {spki(must(rsa.GenerateKey(rand.Reader, 2048)).Public()), ""},
		"not RSA":       {ecdsaKey(elliptic.P256()), ""},
	} {
		expect(t, name, test.Check(c.key), c.want)
		expect(t, name+", again", test.Check(c.key), c.want)
	}
}

// TestCloseFactors builds n as a*a - b*b, with a at each distance from the root of n.
func TestCloseFactors(t *testing.T) {
	a := new(big.Int).Exp(big.NewInt(3), big.NewInt(646), nil)
	for distance := int64(1); distance < 2*fermatRounds; distance++ {
		b := big.NewInt(2*distance - 1)
		b.Mul(b, a).Sqrt(b).Mul(b, b)
		n := new(big.Int).Mul(a, a)
		if got := hasCloseFactors(n.Sub(n, b)); got != (distance <= fermatRounds) {
			t.Errorf("at distance %d: %v", distance, got)
		}
	}
}

func TestSqrt(t *testing.T) {
	for bits := uint(1); bits < 2100; bits += 7 {
		root := must(rand.Int(rand.Reader, new(big.Int).Lsh(big.NewInt(1), bits)))
		square := new(big.Int).Mul(root, root)
		for _, n := range []*big.Int{square, new(big.Int).Sub(square, big.NewInt(int64(root.Sign()))), root} {
			if got, want := sqrt(n), new(big.Int).Sqrt(n); got.Cmp(want) != 0 {
				t.Fatalf("for %x: got %x, want %x", n, got, want)
			}
		}
	}
}

// FuzzKey checks that crypto/x509 can read every classical key that is accepted.
func FuzzKey(f *testing.F) {
	f.Add(ecdsaKey(elliptic.P256()))
	f.Add(spki(must(rsa.GenerateKey(rand.Reader, 2048)).Public()))
	f.Fuzz(func(t *testing.T, key []byte) {
		if Key(key) != nil || len(key) > mldsa44.PublicKeySize {
			return
		}
		if _, err := x509.ParsePKIXPublicKey(key); err != nil {
			t.Fatalf("accepted %x: %v", key, err)
		}
	})
}

func BenchmarkRSAKey(b *testing.B) {
	key := spki(must(rsa.GenerateKey(rand.Reader, 2048)).Public())
	for b.Loop() {
		if err := Key(key); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkFermat gives the time for as many keys as there are lanes.
func BenchmarkFermat(b *testing.B) {
	n := must(rsa.GenerateKey(rand.Reader, 2048)).N
	b.Run("big", func(b *testing.B) {
		for b.Loop() {
			fermat(n)
		}
	})
	for _, k := range kernels() {
		b.Run(fmt.Sprint("lanes=", k.lanes), func(b *testing.B) {
			for b.Loop() {
				k.fermat(slices.Repeat([]*big.Int{n}, k.lanes))
			}
		})
	}
}

// TestKeysTestedTogetherGetTheirOwnAnswers has more keys than lanes, of two sizes.
func TestKeysTestedTogetherGetTheirOwnAnswers(t *testing.T) {
	test := NewPrimeTest()
	wants := make(map[string]string)
	for i := range 5 * lanes {
		bits := 600 + 600*(i%2)
		key, want := rsaKey(usualE, must(rand.Prime(rand.Reader, bits/2)), must(rand.Prime(rand.Reader, bits/2))), ""
		if i%3 == 0 {
			key, want = rsaKey(usualE, must(rand.Prime(rand.Reader, bits))), "a prime or a power"
		}
		wants[string(key)] = want
	}
	var calls sync.WaitGroup
	for key, want := range wants {
		calls.Go(func() { expect(t, "a key", test.Check([]byte(key)), want) })
	}
	calls.Wait()
}

// FuzzQuickFermat holds the assembly to math/big.
func FuzzQuickFermat(f *testing.F) {
	for size := range uint8(3) {
		f.Add([]byte{0}, size)
		f.Add([]byte{0xff}, size)
		f.Add([]byte(rand.Text()), size)
	}
	f.Fuzz(func(t *testing.T, pattern []byte, size uint8) {
		length := 256 + 128*int(size%3)
		var moduli []*big.Int
		for lane := range lanes {
			n := new(big.Int).SetBytes(bytes.Repeat(pattern, length+lane)[min(len(pattern), 1)*lane:][:min(len(pattern), 1)*length])
			moduli = append(moduli, n.SetBit(n, 0, 1).SetBit(n, 8*length-1, 1))
		}
		if kernels() == nil {
			t.Skip("this processor has no quick way")
		}
		for _, k := range kernels() {
			// Each pattern is tried as it is, and as the next modulus that the kernel takes.
			radix, taken := k.start(moduli[:1]).radix(), make([]*big.Int, k.lanes)
			for lane := range taken {
				taken[lane] = new(big.Int).Set(moduli[lane])
				for bit := 1; !coprime(taken[lane], radix); bit++ {
					taken[lane].SetBit(taken[lane], bit, 1-taken[lane].Bit(bit))
				}
			}
			for _, moduli := range [][]*big.Int{moduli[:k.lanes], taken} {
				for lane, got := range k.fermat(moduli) {
					n, want := moduli[lane], new(big.Int)
					if coprime(n, radix) {
						want.Mul(fermat(n), radix).Mod(want, n)
					}
					if got.Cmp(want) != 0 {
						t.Fatalf("with %d lanes, for %x:\ngot  %x\nwant %x", k.lanes, n, got, want)
					}
				}
			}
		}
	})
}

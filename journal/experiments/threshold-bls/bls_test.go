package thresholdbls

import (
	"bytes"
	"testing"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

// A window's signed message has this size.
func message() []byte { return make([]byte, 100) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func signAll(t testing.TB, cheat bool) (g *Group, partials [][]byte) {
	t.Helper()
	g, err := Generate(cheat)
	check(t, err)
	for _, s := range g.Shares {
		partial, err := g.Sign(s, message())
		check(t, err)
		partials = append(partials, partial)
	}
	return g, partials
}

func TestEveryQuorumMakesTheSameSignature(t *testing.T) {
	for _, cheat := range []bool{false, true} {
		g, partials := signAll(t, cheat)
		first, err := g.Recover(g.Public, message(), partials[:quorum], quorum, operators)
		check(t, err)
		check(t, g.VerifyRecovered(g.Public.Commit(), message(), first))
		for a := range operators {
			for b := range a { // a and b are absent
				five := append(append(append([][]byte{}, partials[:b]...), partials[b+1:a]...), partials[a+1:]...)
				if got, err := g.Recover(g.Public, message(), five, quorum, operators); err != nil || !bytes.Equal(got, first) {
					t.Errorf("without %d and %d: %x, %v", b, a, got, err)
				}
			}
		}
		if _, err := g.Recover(g.Public, message(), partials[:quorum-1], quorum, operators); err == nil {
			t.Error("four shares made a signature")
		}
		t.Logf("signature %d bytes, share %d, key %d", len(first), len(partials[0]), g.Public.Commit().MarshalSize())
	}
}

func BenchmarkBLS(b *testing.B) {
	g, partials := signAll(b, false)
	combine := func() ([]byte, error) { return g.Recover(g.Public, message(), partials[:quorum], quorum, operators) }
	signature, err := combine()
	check(b, err)
	run(b, "generate", func() error { _, err := Generate(false); return err })
	run(b, "sign", func() error { _, err := g.Sign(g.Shares[0], message()); return err })
	run(b, "combine", func() error { _, err := combine(); return err })
	run(b, "verify", func() error { return g.VerifyRecovered(g.Public.Commit(), message(), signature) })
}

func BenchmarkMLDSA(b *testing.B) {
	var keys [operators]*mldsa44.PublicKey
	var secrets [operators]*mldsa44.PrivateKey
	var signatures [quorum][mldsa44.SignatureSize]byte
	run(b, "generate", func() (err error) {
		for i := 0; i < operators && err == nil; i++ {
			keys[i], secrets[i], err = mldsa44.GenerateKey(nil)
		}
		return err
	})
	sign := func(i int) error { return mldsa44.SignTo(secrets[i], message(), nil, true, signatures[i][:]) }
	for i := range quorum {
		check(b, sign(i))
	}
	run(b, "sign", func() error { return sign(0) })
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			for i := range quorum {
				if !mldsa44.Verify(keys[i], message(), nil, signatures[i][:]) {
					b.Fatal("bad signature")
				}
			}
		}
	})
}

func run(b *testing.B, name string, f func() error) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			check(b, f())
		}
	})
}

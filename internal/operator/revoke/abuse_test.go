package revoke

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestARevocationCannotBePadded(t *testing.T) {
	inWorld(t, func(w *world) {
		_, strangers := w.issue("other", "other", "b.test")
		_, another := w.issue("other", "other", "c.test")
		twice, one := w.issue("owner", "site", "a.test")
		two := w.Enter(twice)
		for w.Judge.Log.Latest().Batches[0].Start < two {
			w.next()
		}
		site, index := w.order("owner", "site", "a.test"), two
		w.want(naming(w.revocation("site", site, index), one, two), "") // made just before the first expired
		w.want(naming(w.revocation("site", site, index), strangers, one, two), "expired entries")
		w.want(naming(w.revocation("site", site, index), strangers, another, one, two), "expired entries")
	})
}

func TestAListedKeyIsRefusedInEveryForm(t *testing.T) {
	spki := func(key any) []byte { return must(x509.MarshalPKIXPublicKey(key)) }
	n := must(rsa.GenerateKey(rand.Reader, 2048)).N
	point := must(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).PublicKey.Bytes())
	listedPoint := spki(must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)))
	new(big.Int).Sub(elliptic.P256().Params().P, new(big.Int).SetBytes(point[33:])).FillBytes(point[33:])
	inWorld(t, func(w *world) {
		w.next()
		subject := func(key []byte) *request.Request {
			r := w.order("owner", "site", "a.test")
			r.Key = key
			return r
		}
		usual, unusual := spki(&rsa.PublicKey{N: n, E: 65537}), spki(&rsa.PublicKey{N: n, E: 65539})
		negated := spki(must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)))
		w.want(subject(usual), "")
		w.want(subject(negated), "")
		w.want(subject(unusual), "exponent")
		if !w.ScreenKey(unusual).Yes() || w.ScreenSubject(unusual).Problem != request.BadPublicKey {
			w.Error("an unusual exponent should do for an account, and not for a certificate")
		}

		list := revocation.New(nil, []mtc.Hash{sha256.Sum256(usual), sha256.Sum256(listedPoint)})
		decision := &request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: list}}
		w.Grant(decision)
		w.want(subject(negated), "compromised")
		for _, key := range [][]byte{usual, unusual, listedPoint, negated} {
			if v := w.ScreenKey(key); v.Problem != request.BadPublicKey {
				w.Errorf("the door says %+v of %x", v, key[:24])
			}
		}
	})
}

package revoke

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"math/big"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// twoExponents returns two keys with one modulus.
func twoExponents() (usual, odd *rsa.PrivateKey) {
	usual = must(rsa.GenerateKey(rand.Reader, 2048))
	odd, one := &rsa.PrivateKey{PublicKey: usual.PublicKey, Primes: usual.Primes}, big.NewInt(1)
	order := new(big.Int).Mul(new(big.Int).Sub(odd.Primes[0], one), new(big.Int).Sub(odd.Primes[1], one))
	for odd.D == nil {
		odd.E += 2
		odd.D = new(big.Int).ModInverse(big.NewInt(int64(odd.E)), order)
	}
	return usual, odd
}

func TestKnownBugAnRSAKeyThatWasListedBeforeARestartLeavesItsUsualFormFree(t *testing.T) {
	usual, odd := twoExponents()
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		site.Key = must(x509.MarshalPKIXPublicKey(odd.Public()))
		w.Earlier(window.Format2, w.listing(site, w.Earlier(window.Format2, site)))
		w.upgrade()
		w.sweepABatch()
		var failure error
		if w.ScreenKey(must(x509.MarshalPKIXPublicKey(usual.Public()))).Yes() {
			failure = errors.New("the same modulus passes with the usual exponent")
		}
		knownbug.Shows(w.T, failure)
	})
}

func TestAListedRSAKeyBarsItsUsualForm(t *testing.T) {
	usual, odd := twoExponents()
	inWorld(t, func(w *world) {
		site, thiefs := w.order("owner", "site", "a.test"), w.order("thief", "site", "b.test")
		site.Key, thiefs.Key = must(x509.MarshalPKIXPublicKey(odd.Public())), must(x509.MarshalPKIXPublicKey(usual.Public()))
		index, bystander := w.Earlier(window.Format2, site), w.Earlier(window.Format2, w.order("other", "other", "c.test"))
		w.upgrade()
		signed := func(index uint64) *request.Request {
			r := w.listing(site, index)
			must(0, request.Sign(w.Policy, odd, r))
			return r
		}
		proven := func(r *request.Request) bool {
			return proof.Check(w.Policy, []*request.Request{r}, []request.ID{r.ID(w.Policy)})[0] == nil
		}
		listing := signed(index)
		w.want(listing, "")
		w.Grant(listing)
		w.sweepABatch()
		w.want(thiefs, "compromised")

		if !proven(proof.UsualListing(listing, w.Open())) || proven(proof.UsualListing(w.listing(site, index), w.Open())) {
			w.Error("the owner's signature does not decide whether the second listing is proven")
		}
		if w.Screen(proof.UsualListing(signed(bystander), w.Open())).Yes() {
			w.Error("a listing that was never granted revokes another's entry")
		}
		stolen := w.listing(w.order("other", "other", "c.test"), bystander)
		if stolen.Proof = listing.Append(nil); proven(stolen) {
			w.Error("it proves the listing of another key")
		}
	})
}

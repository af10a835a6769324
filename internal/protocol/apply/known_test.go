package apply_test

import (
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"math/big"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

func TestKnownBugAListedRSAKeyLeavesItsUsualFormFree(t *testing.T) {
	form := func(exponent int) []byte {
		spki, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), 2047, 1), E: exponent})
		return spki
	}
	l := newLog(t, policy.Policy{})
	index := l.enter(l.item(0))
	r := l.revocation(0, index, true).Request
	r.Key, r.Account = form(65539), form(65539)
	r.Revocation.List = revocation.New([]revocation.Range{revocation.One(index)}, []mtc.Hash{sha256.Sum256(r.Key)})
	l.expect(all(l.seal(sealtest.Wrap(l.Policy(), r))), apply.Entered)
	var failure error
	if !l.Revocations().HasKey(sha256.Sum256(form(65537))) {
		failure = errors.New("the list lacks the same modulus with the usual exponent")
	}
	knownbug.Shows(t, failure)
}

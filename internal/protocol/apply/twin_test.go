package apply_test

import (
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAListedRSAKeyBarsItsUsualForm(t *testing.T) {
	form := func(exponent int) []byte {
		spki, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), 2047, 1), E: exponent})
		return spki
	}
	// A slice that was locked before the upgrade must keep its head.
	for rules, want := range map[seal.Rules]bool{seal.Rules0: false, seal.Rules1: true} {
		l := newLog(t, policy.Policy{})
		index := l.sliceUnder(rules, rules, l.item(0)).Change.Records[0].Index
		r := l.revocation(0, index, true).Request
		r.Key, r.Account = form(65539), form(65539)
		r.Revocation.List = revocation.New([]revocation.Range{revocation.One(index)}, []mtc.Hash{sha256.Sum256(r.Key)})
		fate := l.sliceUnder(rules, rules, sealtest.Wrap(l.Policy(), r)).Fates[0][0]
		if listed := l.Revocations().HasKey(sha256.Sum256(form(65537))); fate != apply.Entered || listed != want {
			t.Errorf("under rules %d it is %v, and the modulus with the usual exponent is listed: %t", rules, fate, listed)
		}
	}
}

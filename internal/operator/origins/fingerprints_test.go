package origins_test

import (
	"crypto/sha256"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func listing(key []byte) origins.Revoked {
	return origins.Revoked{}.And(revocation.New(nil, []mtc.Hash{sha256.Sum256(key)})).And(nil)
}

func TestFingerprintsRuleOutAllButAnEntrysKeyAndItsNegation(t *testing.T) {
	s := varied(t)
	s.close()
	check := func(o *origins.Origins) (ruledOut int) {
		for batch := range s.Batch() {
			for _, r := range s.entered(batch) {
				if o.RulesOut(r.Index, listing(r.Request.Key)) || o.RulesOut(r.Index, listing(revocation.Negated(r.Request.Key))) {
					t.Fatalf("the key of entry %d is listed, and ruled out", r.Index)
				}
				if o.RulesOut(r.Index, listing(sealtest.Key(-2))) {
					ruledOut++
				}
			}
		}
		return ruledOut
	}
	appended, copied := s.open(newDisks(0)), s.open(newDisks(1))
	for _, slice := range s.slices {
		logtest.Must(t, appended.Append(0, slice))
		check(appended)
	}
	for s.skip(copied, s.Batch()-1); !copied.Gap().IsEmpty(); logtest.Must(t, s.fill(copied, 100)) {
		check(copied)
	}
	if all := len(s.entered(0)) + len(s.entered(2)); check(appended) != all || check(copied) != all {
		t.Errorf("another key is ruled out for %d entries that were appended and %d that were copied, of %d", check(appended), check(copied), all)
	}
}

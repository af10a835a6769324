package owner

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

func TestThePrintedRecordCoversAWildcardOnlyIfOneIsAskedFor(t *testing.T) {
	p, _ := policytest.New(policy.Policy{CAAIdentities: []string{"ca.example"}}, 4)
	account := issuertest.SPKI(issuertest.NewKey())
	plain, wild := persistRecord(p, account, []string{"a.test"}), persistRecord(p, account, []string{"a.test", "*.a.test"})
	if strings.Contains(plain, "policy") || !strings.HasPrefix(wild, plain) || !strings.HasSuffix(wild, `; policy=wildcard"`) {
		t.Errorf("it prints %s for a name, and %s with a wildcard", plain, wild)
	}
}

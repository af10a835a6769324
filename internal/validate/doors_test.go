package validate

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestCAAMayNameAnAccountUnderAnySharedURLThatEverWas(t *testing.T) {
	p, _ := policytest.New(policy.Policy{SharedURL: "https://old.example"}, 4)
	p, err := p.Amend(policytest.Amendment(p, func(next *policy.Policy) { next.SharedURL = "https://new.example" }), 3)
	if err != nil {
		t.Fatal(err)
	}
	if doors := (Config{}).Doors(p); !slices.Contains(doors, "https://old.example") || !slices.Contains(doors, "https://new.example") {
		t.Errorf("the doors are %q", doors)
	}
}

package load

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/policy"
)

func TestAReasonMustFitTheOperatorTheProblemAndTheName(t *testing.T) {
	s, err := scenario.Parse([]byte(`load = { sizes = [1] }
		class = [{ behavior = "nxdomain", share = 1, expect = "issued", one_name = true, names = 2 }]`))
	if err != nil {
		t.Fatal(err)
	}
	p, _ := policytest.New(policy.Policy{Period: 5 * time.Second}, 7)
	pop, err := population.New(s, p)
	if err != nil {
		t.Fatal(err)
	}
	site := pop.Site(0)
	dead, alive := site.Name(0), site.Name(1)
	if !site.Shows(1, 0) {
		dead, alive = alive, dead
	}
	shown := sites.Marks{sites.BadDNS, sites.BadStatus | sites.AnyName, sites.Passed}
	for no, want := range map[api.Verdict]bool{
		{Operator: 1, Problem: "dns", Name: dead}:           true,
		{Operator: 1, Problem: "dns", Name: alive}:          false,
		{Operator: 1, Problem: "connection", Name: dead}:    false,
		{Operator: 2, Problem: "unauthorized", Name: alive}: true,
		{Operator: 3, Problem: "dns", Name: dead}:           false,
		{Problem: "dns"}: true,
		{Problem: "caa"}: false,
	} {
		if got := grounded(&site, no, shown); got != want {
			t.Errorf("%+v: grounded is %v", no, got)
		}
	}
}

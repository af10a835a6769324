package acme

import (
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

func TestOverridesAreWeightsInTheLine(t *testing.T) {
	s := &Server{limits: new(limits)}
	s.SetLimits(Config{Overrides: []Override{
		{Account: "provider", PerHour: 50_000}, {Source: netip.MustParsePrefix("2001:db8::/32"), PerHour: 10_000},
	}})
	for owner, want := range map[line.Owner]line.Weights{
		{Source: "192.0.2.1", Account: "anyone"}:       {Source: 1, Account: 1},
		{Source: "192.0.2.1", Account: "provider"}:     {Account: 50, Disk: 10},
		{Source: "2001:db8:1::/48", Account: "anyone"}: {Source: 2, Account: 1, Disk: 2},
	} {
		if got := s.Weigh(owner); got != want {
			t.Errorf("%v: got %+v", owner, got)
		}
	}
}

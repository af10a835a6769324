package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestDiagnose(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for want, spoil := range map[string]func(*api.Health){
		"[]":                                  func(*api.Health) {},
		"[{failing its own disk is failing}]": func(h *api.Health) { h.Failing = "disk" },
		"[{recovering it is catching up, and takes no part in issuance yet}]":     func(h *api.Health) { h.Recovering = true },
		"[{isolated it is in touch with 3 peers that take part, and it takes 4}]": func(h *api.Health) { h.Peers[0].Recovering = true },
		"[{behind it lacks batch 0, which closed 1h0m0s ago}]":                    func(h *api.Health) { h.Published = 0 },
		"[{impaired short of disk}]":                                              func(h *api.Health) { h.Problems = []string{"short of disk"} },
		"[{isolated it is in touch with 3 peers that take part, and it takes 4; it cannot talk to the release at operators 2}]": func(h *api.Health) {
			h.Peers[0].Up, h.Peers[0].OtherRelease = false, true
		},
	} {
		h := &api.Health{Operator: 1, Published: 1}
		for peer := 2; peer <= 7; peer++ {
			h.Peers = append(h.Peers, api.Peer{Operator: peer, Up: peer <= 5})
		}
		spoil(h)
		now := p.Close(0).Add(time.Hour)
		if got := fmt.Sprint(h.Diagnose(p, now)); got != want || h.Fresh(p, now) != (want == "[]") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

package acme

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/request"
)

func TestTheStartOfAChallengeIsHeldOnlyIfThatSavesAPoll(t *testing.T) {
	for agent, want := range map[string][2]string{
		"lego-cli/4.9.1 xenolf-acme/4.9.1": {statusValid, statusValid},
		"dehydrated/0.7.0":                 {statusValid, statusValid},
		"CertbotACMEClient/2.1.0":          {statusProcessing, statusProcessing},
		caddy.Agent:                        {statusProcessing, statusProcessing},
		"another":                          {statusProcessing, statusValid},
	} {
		t.Run(agent, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, ctx := w.owner(), acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent})
				w.sitesShow(w.policy.Members(), request.Verdict{}, time.Second)
				var got [2]string
				for i, url := range must(a.NewOrder(ctx, "a.test", "b.test")).Authorizations {
					challenge := must(a.Challenge(ctx, url, request.DNS01))
					must(a.Post(ctx, challenge.URL, struct{}{}, &challenge))
					got[i] = challenge.Status
				}
				if got != want {
					t.Errorf("%s is told %v, want %v", agent, got, want)
				}
				time.Sleep(holdChallenge)
			})
		})
	}
}

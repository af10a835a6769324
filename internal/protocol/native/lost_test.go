package native

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

func TestAnAnswerThatEveryResolverLosesIsTheSitesFault(t *testing.T) {
	lost := request.Refusal(request.ServerInternal, 0, verdict.LostAnswer)
	for name, c := range map[string]struct {
		verdicts []request.Verdict
		rejected bool
	}{
		"at all seven":                   {[]request.Verdict{lost, lost, lost, lost, lost, lost, lost}, true},
		"beside two other noes":          {[]request.Verdict{lost, lost, lost, lost, lost, finalNo, finalNo}, true},
		"behind three firewalls":         {[]request.Verdict{lost, lost, lost, yes, yes, yes, yes}, false},
		"behind three, beside two liars": {[]request.Verdict{yes, yes, lost, lost, lost, finalNo, finalNo}, false},
	} {
		b := newBench(t)
		b.a = ask(0)
		b.Open(b.a.ID, b.a.Request)
		for i, v := range c.verdicts {
			b.say(v, i+1)
		}
		if s := b.Status(b.a.ID); s == nil || s.Rejected != c.rejected || (s.Verdicts[2].Problem == request.DNS) != c.rejected {
			t.Errorf("%s, its owner is told %+v", name, s)
		}
	}
}

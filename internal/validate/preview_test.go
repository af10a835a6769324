package validate

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

// previewed is leisurely, and can also locate a site.
type previewed struct{ leisurely }

func (h previewed) Take(s *Step, caller Caller) {
	if step := *s; s.Kind == Locate {
		step.Kind, s = LookUp, &step
	}
	h.leisurely.Take(s, caller)
}

func TestOnlySitesThatLingerWaitForSockets(t *testing.T) {
	withChecker(t, previewed{leisurely{needs: 5 * time.Second}}, func(w *world, v *Validator) {
		needsSockets := func(name string, method request.Method) bool {
			demands := v.Demands(w.Context(), []string{name}, method)
			return len(demands) > 0 && demands[len(demands)-1].Kind == LongSockets
		}
		if began := time.Now(); v.Crowded() || needsSockets("a.silent.test", request.HTTP01) || time.Since(began) > 0 {
			w.Error("a site has a preview while sockets are free")
		}
		submitSilent(w, v, "n", 200)
		if time.Sleep(time.Second); v.Crowded() {
			w.Error("sites have previews while the sockets may be held by prompt ones")
		}
		time.Sleep(2 * time.Second)
		if !v.Crowded() || needsSockets("a.test", request.HTTP01) || needsSockets("a.silent.test", request.DNS01) {
			w.Error("a prompt site, or one that is not visited, must wait")
		}
		if !needsSockets("a.silent.test", request.HTTP01) || !needsSockets("a.slow.test", request.TLSALPN01) {
			w.Error("a site that lingers need not wait")
		}
		if attempts := v.Stats().Attempts; attempts > 0 {
			w.Errorf("previews counted as %d attempts", attempts)
		}
	})
}

func TestSilentSitesThatKeepComingLeaveSocketsFree(t *testing.T) {
	withChecker(t, previewed{}, func(w *world, v *Validator) {
		admitted, most := 0, 0
		for range 1200 {
			for ; v.Claim(Demand{Target{Kind: LongSockets}, 1}, 0); admitted++ {
				w.submit(v, w.request(request.HTTP01, fmt.Sprintf("n%d.silent.test", admitted)), urgent)
			}
			time.Sleep(100 * time.Millisecond)
			most = max(most, v.Visits().Wanted)
		}
		// There are four time-outs, and 350 sockets.
		if all := v.Visits().All; most >= all || admitted < 4*all*5/8 {
			w.Errorf("%d were let in, and wanted up to %d of %d sockets", admitted, most, all)
		}
	})
}

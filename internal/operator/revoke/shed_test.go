package revoke

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAnOperatorThatIsShortOfDiskGoesOnRevoking(t *testing.T) {
	inWorldOf(t, policy.Policy{Period: 2 * time.Hour, WindowLength: 120}, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		for range 100 { // over eight days
			w.next()
		}
		recent, recents := w.issue("owner", "recent", "b.test")
		// Owners learn the origin from operators that may or may not have kept it.
		told, byAccount := w.revocation("site", site, index), w.revocation("owner", site, index)
		untold := w.revocation("site", site, index)
		untold.Revocation.Origin = request.ID{}
		w.want(untold, "")

		w.short.Store(true)
		time.Sleep(time.Minute)
		if origin := must(w.Origin(index)); origin.Request != (request.ID{}) {
			w.Fatal("nothing was shed")
		}
		w.want(told, "")
		w.want(untold, "")
		w.want(w.revocation("owner", recent, recents), "")
		if v := w.Screen(byAccount); v.Yes() || v.Final {
			w.Errorf("of an account that its peers may know, it says %+v", v)
		}
		stranger := naming(w.revocation("recent", recent, recents), index)
		stranger.Revocation.Origin = told.Revocation.Origin
		w.want(stranger, "for another key")
		w.want(naming(told, recents), "for another key")
	})
}

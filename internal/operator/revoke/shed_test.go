package revoke

import (
	"context"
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

func TestADoorThatHasShedAnOriginNeedNotKnowEveryEntry(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		w.Say(site, five)
		one := w.next()
		signed := w.askToRevoke("site", site, one)
		w.Absent = 1 << 1
		w.Say(site, seven)
		two := w.next()
		for range 10 {
			w.next()
		}
		swept := make(chan *request.Request, 10)
		go func() {
			_ = w.Sweep(w.Context(), func(_ context.Context, requests []*request.Request) ([]*request.Receipt, error) {
				swept <- requests[0]
				return nil, nil
			})
		}()
		r := naming(w.revocation("site", site, one), one)
		r.Revocation.Origin = request.ID{}
		w.want(r, "the origin must be")
		r.Method, r.Proof = request.ACME, signed
		w.want(r, "")
		w.Say(r, seven)
		w.next()
		if len(swept) == 0 || !(<-swept).Revocation.List.HasIndex(two) {
			w.Error("nobody asks to revoke the other entry")
		}
	})
}

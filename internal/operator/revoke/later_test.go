package revoke

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestANoticeReachesALaterEntryOfItsRequest(t *testing.T) {
	inWorld(t, func(w *world) {
		site, spared := w.order("owner", "site", "a.test"), w.order("owner", "spared", "b.test")
		one := w.Enter(site)
		w.Enter(spared)
		w.next()
		notice := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(one)}, nil), RenewFrom: time.Now(), RenewBy: time.Now().Add(time.Hour)}
		if err := w.Board.post(notice); err != nil {
			w.Fatal(err)
		}
		two := w.Enter(site)
		w.Enter(spared)
		w.next()
		w.next()
		early := !must(w.RenewEarly(two)).IsZero()
		if other := !must(w.RenewEarly(two + 1)).IsZero(); !early || other {
			w.Errorf("early renewal is asked of the named request's second entry: %t, and of another's: %t", early, other)
		}
	})
}

package owner

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestRenewObeysANoticeForAnEarlierEntryOfItsRequest(t *testing.T) {
	for name, sameRequest := range map[string]bool{"of the same request": true, "of another": false} {
		simulate(t, name, func(w *world) {
			named, later := w.issue(), w.issue()
			origin := api.Origin{Indexes: []uint64{later.Index}}
			if sameRequest {
				origin.Indexes = []uint64{named.Index, later.Index}
			}
			for operator, honest := range w.net.Handlers {
				mux := http.NewServeMux()
				mux.Handle("/", honest)
				mux.HandleFunc(api.PathOrigins+"/", func(out http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(out).Encode(origin) })
				w.net.Handlers[operator] = mux
			}
			s := &site{session: must(newSession(w.Context(), w.Options)), folder: &folder{dir: w.Dir}}
			by := time.Now().Add(time.Hour)
			s.notice.once.Do(func() {
				s.notice.decision = &request.Decision{List: revocation.New([]revocation.Range{revocation.One(named.Index)}, nil), RenewFrom: time.Now(), RenewBy: by}
			})
			k := must(s.certificates(w.Context()))[0]
			if early := !k.due().After(by); k.Index != later.Index || early != sameRequest || k.leaveBy.IsZero() == sameRequest {
				w.Errorf("entry %d is due at %v, and to be left by %v", k.Index, k.due(), k.leaveBy)
			}
		})
	}
}

func TestAGoServerLeavesACertificateBeforeItsPlannedRevocation(t *testing.T) {
	simulateDays(t, "for one that is under a day old", func(w *world) {
		older, newer := w.twoCertificates()
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		selector := mtctls.Selector{Lag: day}
		must(0, selector.Watch(ctx, func(err error) { w.Error(err) }, w.Dir))
		s := &site{session: must(newSession(ctx, w.Options)), folder: &folder{dir: w.Dir}}
		all := must(s.certificates(ctx))
		all[1].leaveBy = time.Now().Add(time.Minute)
		wantPresented := func(want *mtc.Certificate) {
			w.Helper()
			time.Sleep(time.Minute)
			chosen := must(selector.GetCertificate(&tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}}))
			if got := must(mtc.ParseCertificate(chosen.Leaf.Raw)); got.Index != want.Index {
				w.Errorf("it presents entry %d, want %d", got.Index, want.Index)
			}
		}
		for _, want := range []*mtc.Certificate{older, newer} {
			must(0, s.publish(ctx, all))
			wantPresented(want)
		}
		must(0, s.setAside(all[0]))
		wantPresented(older)
		if must(0, s.dropForms(all[1])); s.has(all[1].file(leavingSuffix)) {
			w.Error("the mark outlasts its certificate")
		}
	})
}

package owner

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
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

package owner

import (
	"bytes"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestARunThatReachesNoOperatorMovesServerFileOn(t *testing.T) {
	runLater := func(w *world) {
		time.Sleep(3 * day)
		w.offline(func() { w.timer() })
	}
	simulateDays(t, "to a certificate that is a day old", func(w *world) {
		_, newer := w.twoCertificates()
		runLater(w)
		w.wantServed(newer)
	})
	for name, forms := range map[string]int{"but not to one that is damaged": 2, "even in its compact form alone": 1} {
		simulateDays(t, name, func(w *world) {
			older := certificateIn(w.site(), certificateFile)
			time.Sleep(2 * day)
			w.Names = []string{"a.test", "b.test"}
			must(Run(w.Context(), w.Job))
			k := must((&site{folder: &folder{dir: w.Dir}}).readKept())[0]
			for i, der := range [][]byte{k.compact, k.standalone}[:forms] {
				der = bytes.Replace(der, []byte("b.test"), []byte("c.test"), 1)
				put(string(k.withKey(der)), w.Dir, k.forms()[1-i])
			}
			runLater(w)
			w.wantServed(older)
		})
	}
	for name, withdrawn := range map[string]bool{"nor to one that is about to be revoked": false, "unless that notice is withdrawn": true} {
		simulateDays(t, name, func(w *world) {
			want, newer := w.twoCertificates()
			s := &site{session: must(newSession(w.Context(), w.Options)), folder: &folder{dir: w.Dir}}
			s.notice.once.Do(func() {
				list := revocation.New([]revocation.Range{revocation.One(newer.Index)}, nil)
				by := time.Now().Add(-100 * w.Policy.Period)
				s.notice.decision = &request.Decision{List: list, RenewFrom: by.Add(-day), RenewBy: by}
			})
			if must(s.certificates(w.Context())); withdrawn {
				w.timer()
				want = newer
			}
			runLater(w)
			w.wantServed(want)
		})
	}
}

package upgrade_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugALiarJustWithinASecondSlowsAnAdoption(t *testing.T) {
	inWorld(t, func(w *world) {
		var all []held
		for i := range 8 * 256 {
			all = append(all, w.hold(fmt.Sprint("a", i), 1, 2, 3))
		}
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		liar, slow := w.peers[2].Load(), http.NewServeMux()
		slow.Handle("/", liar)
		slow.HandleFunc("/upgrade/requests", func(out http.ResponseWriter, r *http.Request) {
			time.Sleep(900 * time.Millisecond)
			liar.ServeHTTP(out, r)
		})
		w.delay("held", 100*time.Millisecond)
		w.peers[2].Store(slow)
		o, took := w.operators[3], time.Duration(0)
		for o.start(); slices.ContainsFunc(all, func(h held) bool { return !o.Owes(h.ID) }); took += time.Second {
			if time.Sleep(time.Second); took > time.Minute {
				t.Fatal("they are never adopted")
			}
		}
		var failure error
		if took > 3*time.Second {
			failure = fmt.Errorf("with two holders that answer at once, eight calls' worth take %v", took)
		}
		knownbug.Shows(t, failure)
	})
}

package acme

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func (w *world) wantEverywhere(want string, a *acmeclient.Account, o *acmeclient.Order) {
	for n := range w.policy.Members().All() {
		if status := must(w.pollAt(n, a, o)); status != want {
			w.t.Errorf("it is %s at operator %d", status, n)
		}
	}
}

func TestABackupRevivesNoAuthorizationWhileTwoThatRememberAreDown(t *testing.T) {
	for _, name := range []string{"ready", "finalized"} {
		t.Run(name, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				a, backup := w.owner(), t.TempDir()
				o := w.ready(a, "a.test")
				url, want := o.URL, statusInvalid
				if name == "finalized" {
					w.ok(a.Finalize(w.ctx, o, newKey()))
					url, want = o.Authorizations[0], statusDeactivated
				}
				w.stop(1)
				w.ok(os.CopyFS(backup, os.DirFS(w.dirs[1])))
				w.start(1)
				w.stop(6)
				w.stop(7)
				must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
				w.start(6)
				w.start(7)
				w.restartFrom(1, backup)
				w.stop(4)
				w.stop(5)
				w.refused(errorOf(a.Post(w.ctx, url, nil, nil)), 503, typeServerInternal, "cannot tell")
				w.start(4)
				time.Sleep(pollAgain)
				var shown struct{ Status string }
				if must(a.Post(w.ctx, url, nil, &shown)); shown.Status != want {
					t.Errorf("it is %s", shown.Status)
				}
				w.restartFrom(1, w.dirs[1])
				w.stop(4)
				must(a.Post(w.ctx, url, nil, nil)) // It knows now, and needs no third.
			})
		})
	}
}

func TestASecondPollRevivesNoAuthorization(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, backup := w.owner(), t.TempDir()
		o := w.ready(a, "a.test")
		w.stop(1)
		w.ok(os.CopyFS(backup, os.DirFS(w.dirs[1])))
		w.start(1)
		w.stop(6)
		w.stop(7)
		must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		w.start(6)
		w.start(7)
		w.restartFrom(1, backup)
		w.stop(4)
		w.stop(5)
		var polls sync.WaitGroup
		for range 2 {
			polls.Go(func() {
				var shown struct{ Status string }
				_, err := a.Post(w.ctx, o.URL, nil, &shown)
				if err == nil && shown.Status != statusInvalid {
					t.Errorf("a poll says %s", shown.Status)
				}
			})
			time.Sleep(2 * time.Second)
		}
		polls.Wait()
		w.start(4)
		w.start(5)
		time.Sleep(pollAgain)
		var shown struct{ Status string }
		if must(a.Post(w.ctx, o.URL, nil, &shown)); shown.Status != statusInvalid {
			t.Errorf("it is %s", shown.Status)
		}
	})
}

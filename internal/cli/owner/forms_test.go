package owner

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// With these, operator 5 is one of five validators, and signs no window.
func TestACertificateWithNoStandaloneForm(t *testing.T) {
	lose := func(w *world) { // as when a request is resumed after the close
		w.interrupt()
		w.issuer.Judge(issuertest.Set(1, 2, 3, 4, 5), "", w.issuer.Pending()...)
		w.closeAfter(1)
		s, id := w.look(w.Dir), must(load(&folder{dir: w.Dir}, pendingFile, parsePending)).ID
		statuses, _ := w.issuer.Status(w.Context(), id)
		must(s.keep(w.Context(), s.compacts.from(w.Context(), statuses[0].Certificate), time.Now()))
	}
	simulateUnder(t, "leaves the pair that works", policy.Policy{Instant: true}, func(w *world) {
		w.NewKey = true
		w.slice()
		first := certificateIn(must(Run(w.Context(), w.Job)))
		w.closeAfter(1)
		lose(w)
		w.timer()
		w.wantForm(standaloneFile, first, true)
		must(tls.LoadX509KeyPair(filepath.Join(w.Dir, standaloneFile), filepath.Join(w.Dir, keyFile)))

		w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(first.Index)}, nil))
		w.closeAfter(1)
		w.timer()
		w.wantForm(standaloneFile, certificateIn(w.Dir, serverFile), false)
		must(tls.LoadX509KeyPair(filepath.Join(w.Dir, standaloneFile), filepath.Join(w.Dir, keyFile)))
	})
	simulate(t, "holds up no other", func(w *world) {
		m := &maker{printer: newPrinter(&w.said), make: func(_ context.Context, der []byte) ([]byte, error) {
			if der == nil {
				return nil, window.ErrNoQuorum
			}
			return der, nil
		}}
		m.from(w.Context(), nil)
		if began := time.Now(); m.from(w.Context(), nil) != nil || m.from(w.Context(), []byte{1}) == nil || time.Since(began) > 0 {
			w.Error("the next gets no form, or waits too")
		}
	})
}

// amendable returns a log in which every entry is for a.test, and the installation of its certificates.
func amendable(t *testing.T, closed int) (*logtest.Log, Installation) {
	start, key, theirs := time.Now().Truncate(time.Second).Add(-time.Duration(closed)*time.Hour), issuertest.NewKey(), t.TempDir()
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: 14, Start: start, Period: time.Hour, Instant: true}, 1)
	l.Author.Sites = func(uint64, int) (history.Site, bool) {
		return history.Site{Key: issuertest.SPKI(key), Names: []string{"a.test"}, Validators: l.Policy().Members()}, true
	}
	put(string(must(userfile.EncodePrivateKey(key))), theirs, "key")
	return l, Installation{
		Options:     Options{Policy: l.Policy(), Progress: t.Output()},
		Certificate: filepath.Join(theirs, "cert"), Key: filepath.Join(theirs, "key"), Names: []string{"a.test"}, Dir: t.TempDir(),
	}
}

func TestAStandaloneFormOutlivesItsSignersKeys(t *testing.T) {
	l, job := amendable(t, 3)
	plan := l.Plan(2)
	plan.Grow(1, logtest.Everyone)
	onASlice := l.Instant(0)
	plan.Grow(2, logtest.Everyone)
	plan.Close(logtest.Everyone)
	put(string(encodeCertificate(onASlice)), job.Certificate)
	must(Install(t.Context(), job))

	l.Amend(policytest.Rotate(1))
	must(0, Renew(t.Context(), Renewal{Options: job.Options, Dirs: []string{job.Dir}, Report: func(r Result) {
		if r.State != NotDue {
			t.Errorf("got %+v", r)
		}
	}}))
	l.Append(0, logtest.Everyone)
	l.Amend(policytest.Rotate(2), policytest.Rotate(3))
	l.Append(0, logtest.Everyone)
	l.Append(0, logtest.Everyone)
	v := verify.New(job.Policy)
	must(0, v.Update(l.View()))
	served := must(userfile.Load(filepath.Join(job.Dir, standaloneFile), userfile.Certificate))
	if err := v.Verify(served, "a.test", time.Now()); err != nil || v.Verify(onASlice, "a.test", time.Now()) == nil {
		t.Errorf("what is served must verify, and the first form must not: %v", err)
	}
}

func TestAServerThatCannotReadANewDraftCanStillStart(t *testing.T) {
	l, job := amendable(t, 8)
	broken := filepath.Join(t.TempDir(), "broken")
	job.Reload = "test ! -e " + broken
	install := func() {
		put(string(encodeCertificate(l.Certificate(l.Append(1, logtest.Everyone).Number, 0))), job.Certificate)
		_, _ = Install(t.Context(), job)
	}
	install()
	l.Amend(policytest.FollowDraft(mtc.Draft9))
	l.Append(0, logtest.Everyone)
	put("", broken)
	if install(); certificateIn(job.Dir, serverFile).Draft != mtc.Draft5 {
		t.Error("server.pem has what the server has refused")
	}
	must(0, os.Remove(broken))
	if must(Install(t.Context(), job)); certificateIn(job.Dir, serverFile).Draft != mtc.Draft9 {
		t.Error("server.pem does not move on once the server takes it")
	}
}

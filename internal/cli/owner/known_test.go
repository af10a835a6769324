package owner

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// These show what an owner loses to the rules of journal/decisions/site-directory-rules.md.

func TestKnownBugAReloadRunsTwiceInOneRun(t *testing.T) {
	simulateDays(t, "for one site that has changed, and one that is due", func(w *world) {
		log, top := filepath.Join(w.TempDir(), "log"), w.request("a.test", "b.test")
		timer := Renewal{Reload: "echo >> " + log}
		reloads := func() int {
			put("", log)
			w.renew(timer, top)
			return len(must(os.ReadFile(log)))
		}
		w.renew(Renewal{Force: true, Reload: timer.Reload}, top)
		time.Sleep(2 * day)
		if got := reloads(); got != 1 {
			w.Fatalf("with no order to wait for, it ran %d times", got)
		}
		if timer.Force = true; reloads() != 1 {
			w.Fatal("it did not run once for two orders of one batch")
		}
		time.Sleep(2 * day)
		timer.Force = false
		put("", top, "b.test", wishFile)
		var failure error
		if got := reloads(); got > 1 {
			failure = fmt.Errorf("it ran %d times", got)
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugCertPEMIsNotTheNewestIfThatIsRevoked(t *testing.T) {
	simulateDays(t, "and cannot be replaced", func(w *world) {
		_, newer := w.twoCertificates()
		w.revoke(newer)
		w.bad.Store("a.test", true)
		w.timer()
		var failure error
		if certificateIn(w.Dir, certificateFile).Index != newer.Index {
			failure = errors.New("cert.pem has the older certificate")
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugServerPEMMovesOnLate(t *testing.T) {
	wantNewest := func(w *world) {
		var failure error
		if certificateIn(w.Dir, serverFile).Index != certificateIn(w.Dir, certificateFile).Index {
			failure = errors.New("server.pem lacks a certificate that is over 25 hours old")
		}
		knownbug.Shows(w, failure)
	}
	simulateDays(t, "in a run that reaches no operator", func(w *world) {
		w.renew(Renewal{Force: true}, w.site())
		time.Sleep(3 * day)
		w.offline(func() { w.timer() })
		wantNewest(w)
	})
	simulateDays(t, "if the certificate is collected late", func(w *world) {
		w.site()
		w.cutShort(w.Job)
		time.Sleep(3 * day)
		w.wantState(w.timer(), Renewed, "")
		wantNewest(w)
	})
}

func TestKnownBugALinkedKeysGroupCannotReadServerPEM(t *testing.T) {
	f, key := &folder{dir: t.TempDir()}, filepath.Join(t.TempDir(), "key")
	put(newKeyText(), key)
	must(0, errors.Join(os.Chmod(key, 0o640), os.Chmod(filepath.Dir(key), 0o700), os.Symlink(key, f.path(keyFile))))
	must(0, f.writeSecret(serverFile, must(os.ReadFile(key))))
	var failure error
	if mode := must(os.Stat(f.path(serverFile))).Mode(); mode != 0o640 {
		failure = fmt.Errorf("server.pem has mode %v", mode)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugACSRForANewKeySkipsTheDay(t *testing.T) {
	simulateDays(t, "though clients have yet to hear of its certificate", func(w *world) {
		w.CSR = w.file(csr(x509.CertificateRequest{}))
		old := certificateIn(w.site(), serverFile)
		time.Sleep(2 * day)
		w.CSR = w.file(csr(x509.CertificateRequest{}))
		must(Run(w.Context(), w.Job))
		var failure error
		if certificateIn(w.Dir, serverFile).Index != old.Index {
			failure = errors.New("server.pem has the new certificate at once")
		}
		knownbug.Shows(w, failure)
	})
}

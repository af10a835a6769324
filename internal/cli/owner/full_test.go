package owner

import (
	"crypto/x509"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/client"
)

// withNoRoom runs f while no file of the process can grow.
func withNoRoom(f func()) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) }()
	f()
}

// ranAlone runs the test in a process of its own, unless this is one. The limit would also hit the files of go test.
func ranAlone(t *testing.T) bool {
	const alone = "LANTERN_TEST_ALONE"
	if os.Getenv(alone) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), alone+"=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return true
}

func TestAFullDiskDropsNoRequest(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for name, change := range map[string]func(*world){
		"for a new key": func(w *world) { w.NewKey = true },
		"for a CSR":     func(w *world) { w.Names, w.CSR = []string{"b.test"}, w.file(csr(x509.CertificateRequest{})) },
	} {
		simulateDays(t, name, func(w *world) {
			w.site()
			change(w)
			w.cutShort(w.Job)
			unfinished := must(load(&folder{dir: w.Dir}, pendingFile, parsePending))
			if unfinished.Receipt == nil {
				w.Fatal("it has no receipt")
			}
			withNoRoom(func() { w.wantState(w.timer(), Failed, syscall.EFBIG.Error()) })
			w.wantState(w.timer(), Renewed, "")
			if !unfinished.answeredBy(w.Policy, &kept{Certificate: w.newestKept()}) {
				w.Error("the site lacks the request's certificate")
			}
		})
	}
}

func TestARequestThatCannotWorkStaysUntilItIsNoted(t *testing.T) {
	simulateDays(t, "since revoke must find its key", func(w *world) {
		w.site()
		f := &folder{dir: w.Dir}
		w.Key = w.file([]byte(newKeyText()))
		w.cutShort(w.Job)
		must(0, os.Remove(w.Key))
		note := filepath.Join(keysDir, must(load(f, pendingFile, parsePending)).ID.String()+droppedSuffix)
		mend := w.obstruct(note)
		if w.wantState(w.timer(), Failed, droppedSuffix); !f.has(pendingFile) {
			w.Error("it is forgotten")
		}
		mend()
		if w.wantState(w.timer(), NotDue, ""); f.has(pendingFile) || !f.has(note) {
			w.Error("it is not dropped, or not noted")
		}
	})
}

func TestAFullWebRootLeavesNoRequestBehind(t *testing.T) {
	simulateDays(t, "or its flags would stop the site's renewals", func(w *world) {
		w.site()
		s := must(must(newSession(w.Context(), w.Options)).openSite(w.Dir, must(w.read(newPrinter(nil)))))
		defer s.Close()
		must(s.order(must(s.solver(w.Challenge)), false, true))
		if err := s.fail(w.Context(), syscall.ENOSPC); !errors.Is(err, syscall.ENOSPC) || s.has(pendingFile) {
			w.Errorf("got %v, and the request stays: %t", err, s.has(pendingFile))
		}
	})
}

func TestARequestWhoseReceiptFindsNoRoomIsResumed(t *testing.T) {
	if ranAlone(t) {
		return
	}
	simulateDays(t, "by the next renew", func(w *world) {
		w.site()
		w.Names, w.CSR = []string{"b.test"}, w.file(csr(x509.CertificateRequest{}))
		s := must(must(newSession(w.Context(), w.Options)).openSite(w.Dir, must(w.read(newPrinter(nil)))))
		order := must(s.order(must(s.solver(w.Challenge)), false, true))
		save := order.Acknowledged
		order.Acknowledged = func(ack client.Ack) (err error) {
			withNoRoom(func() { err = save(ack) })
			return err
		}
		_, err := s.client.Obtain(w.Context(), order)
		unfinished := *s.pending
		if err = s.fail(w.Context(), err); !errors.Is(err, syscall.EFBIG) {
			w.Errorf("got %v", err)
		}
		must(0, s.Close())
		w.wantState(w.timer(), Renewed, "")
		if !unfinished.answeredBy(w.Policy, &kept{Certificate: w.newestKept()}) {
			w.Error("the site lacks the request's certificate")
		}
	})
}

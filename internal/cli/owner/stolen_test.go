package owner

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// look returns a site that is not locked.
func (w *world) look(dir string) *site {
	return &site{session: must(newSession(w.Context(), w.Options)), folder: &folder{dir: dir}}
}

// noteTheft is a recovery that is killed once it has written its note. It returns the keys that it would revoke.
func (w *world) noteTheft(dir string, anew bool) loot {
	s := w.look(dir)
	r := &recovery{Theft: &Theft{New: anew}, session: s.session, keys: loot{}, bySite: map[string]loot{}, notes: map[string][]string{}}
	must(0, r.note(s))
	return r.keys
}

// recoverFor runs the command for some time, and returns what it says.
func (w *world) recoverFor(limit time.Duration, dirs ...string) (said string, err error) {
	ctx, cancel := context.WithTimeout(w.Context(), limit)
	defer cancel()
	err = Recover(ctx, Theft{Options: w.Options, Dirs: dirs, Say: func(format string, args ...any) { said += fmt.Sprintf(format+"\n", args...) }})
	return said, err
}

// begin is a recovery that reaches no operator, after which the owner has the site's key listed.
func (w *world) begin(dir string) (said string) {
	w.offline(func() { said, _ = w.recoverFor(time.Minute, dir) })
	w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{certificateIn(dir, serverFile).KeyHash}))
	time.Sleep(day + day/8)
	return said
}

func TestARecoveryThatResumes(t *testing.T) {
	simulateInstant(t, "keeps a new key that a later site shares", func(w *world) {
		w.Key = w.file([]byte(newKeyText()))
		w.begin(w.site())
		put(newKeyText(), w.Key)
		w.timer()
		if said, err := w.recoverFor(2*day, w.Dir, w.request("b.test")); err != nil || !strings.Contains(said, "2 of 2 sites") || !strings.Contains(said, "b.test: it has a key") {
			w.Errorf("%v, after: %s", err, said)
		}
	})
	simulateInstant(t, "waits for the compact form", func(w *world) {
		w.Key = w.file([]byte(newKeyText()))
		w.begin(w.site())
		put(newKeyText(), w.Key)
		must(w.recoverFor(2*day, w.Dir))
		w.wantForm(serverFile, certificateIn(w.Dir, certificateFile), false)
	})
	simulateInstant(t, "tells a new CSR from the stolen one", func(w *world) {
		w.CSR = w.file(csr(x509.CertificateRequest{}))
		old := w.compactSite()
		if said, err := w.recoverFor(time.Minute, w.Dir); err == nil || !strings.Contains(said, "0 of 1 sites") {
			w.Errorf("%v, after: %s", err, said)
		}
		w.CSR = w.file(csr(x509.CertificateRequest{}))
		if _, err := Run(w.Context(), w.Job); err != nil {
			w.Fatal(err)
		}
		if said, err := w.recoverFor(2*day, w.Dir); err == nil || !strings.Contains(said, (&kept{Certificate: old}).file("")) {
			w.Errorf("with the old key not revoked: %v, after: %s", err, said)
		}
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{old.KeyHash}))
		time.Sleep(day + day/8)
		if said, err := w.recoverFor(2*day, w.Dir); err != nil || !strings.Contains(said, "1 of 1 sites") {
			w.Errorf("%v, after: %s", err, said)
		}
	})
	for name, before := range map[string]func(*world){
		"whose certificate has expired": func(*world) { time.Sleep(15 * day) },
		"that an earlier release has not noted": func(w *world) {
			put(fmt.Sprintf(`{"noted":%q}`, time.Now().Format(time.RFC3339)), w.Dir, theftFile)
		},
	} {
		simulateInstant(t, "knows a stolen CSR "+name, func(w *world) {
			w.CSR = w.file(csr(x509.CertificateRequest{}))
			w.compactSite()
			before(w)
			if said, err := w.recoverFor(2*day, w.Dir); err == nil || !strings.Contains(said, "0 of 1 sites") {
				w.Errorf("%v, after: %s", err, said)
			}
		})
	}
	simulateInstant(t, "still names an account that a link had shared", func(w *world) {
		shared := w.file([]byte(newKeyText()))
		link := filepath.Join(w.site(), accountFile)
		must(0, errors.Join(os.Remove(link), os.Symlink(shared, link)))
		first := w.begin(w.Dir)
		if second, _ := w.recoverFor(time.Minute, w.Dir); !strings.Contains(first, shared) || !strings.Contains(second, shared) {
			w.Errorf("it says %s, and then %s", first, second)
		}
	})
}

// These operators cannot revoke, so the drills have the whole command.
func TestATheft(t *testing.T) {
	simulateDays(t, "that is only noted is mended by the timer", func(w *world) {
		old := w.served(w.site())
		time.Sleep(2 * day)
		account := snapshot(w.Dir)[accountFile]
		w.noteTheft(w.Dir, false)
		if result := w.timer(); result.State != Renewed || result.Urgent || bytes.Equal(certificateIn(w.Dir, serverFile).PublicKey, old.PublicKey) {
			w.Errorf("the stolen key is still served: %+v", result)
		}
		saved := must(filepath.Glob(filepath.Join(w.Dir, keysDir, "*.account")))
		if snapshot(w.Dir)[accountFile] == account || len(saved) != 1 || string(must(os.ReadFile(saved[0]))) != account {
			w.Error("the account's key is not replaced, or is destroyed")
		}
		if !w.look(w.Dir).has((&kept{Certificate: old}).file(leavingSuffix)) {
			w.Error("a Go server still presents the stolen key")
		}
		w.wantState(w.timer(), NotDue, "")
		if keys := w.noteTheft(w.Dir, false); len(keys) != 1 || keys[string(old.PublicKey)] == nil {
			w.Errorf("a run that resumes revokes %d keys", len(keys))
		}
	})
	for name, anew := range map[string]bool{"again, a day later": false, "again, with --new": true} {
		simulateDays(t, name, func(w *world) {
			w.noteTheft(w.site(), false)
			if w.timer(); !anew {
				time.Sleep(resumeFor)
			}
			if keys := w.noteTheft(w.Dir, anew); len(keys) != 2 {
				w.Errorf("it revokes %d keys", len(keys))
			}
		})
	}
	simulateDays(t, "during a change of key", func(w *world) {
		w.site()
		w.NewKey = true
		w.cutShort(w.Job)
		keys := w.noteTheft(w.Dir, false)
		if w.wantState(w.timer(), Renewed, ""); len(keys) != 2 || keys[string(certificateIn(w.Dir, serverFile).PublicKey)] != nil {
			w.Error("the next key is served, or is not revoked")
		}
	})
	simulateDays(t, "of the owner's own key", func(w *world) {
		w.Key = w.file([]byte(newKeyText()))
		w.noteTheft(w.site(), false)
		if result := w.timer(); !strings.Contains(result.Error, w.Key) || !strings.Contains(result.Alarm, "stolen") {
			w.Errorf("got %+v", result)
		}
		put(newKeyText(), w.Key)
		if w.wantState(w.timer(), Renewed, ""); len(w.noteTheft(w.Dir, false)) != 1 {
			w.Error("the new key is revoked")
		}
	})
	simulateDays(t, "of an ACME client's keys", func(w *world) {
		c := newStockClient(w)
		c.order("a.test")
		if keys := w.noteTheft(c.ours, false); len(keys) != 2 {
			w.Errorf("it revokes %d keys, and the client has had two", len(keys))
		}
		c.serves(Failed, "its key is stolen")
		if fresh := c.order("a.test"); c.serves(Renewed, "") != fresh {
			w.Error("the new key waits its day")
		}
	})
	simulateDays(t, "says what is left", func(w *world) {
		w.Account = w.file([]byte(newKeyText()))
		top := w.request("a.test", "open.test")
		must(0, os.Chmod(filepath.Join(top, "open.test"), 0o777))
		put(snapshot(top)["a.test/"+settingsFile]+"ordinary = ['other.pem']\n", top, "a.test", settingsFile)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		w.offline(func() {
			err := Recover(ctx, Theft{Options: w.Options, Dirs: []string{top, "missing"}, Say: func(format string, args ...any) { fmt.Fprintf(&w.said, format+"\n", args...) }})
			if !errors.Is(err, LeftError(3)) {
				w.Errorf("got %v", err)
			}
		})
		w.wantSaid("is not revoked", "has a stolen key", "anyone may write", "LEFT     missing", w.Account, "ordinary certificate", "0 of 1 sites")
	})
}

func TestAPersistentRecordIsBeyondTheReachOfARecovery(t *testing.T) {
	s := &site{folder: &folder{dir: t.TempDir()}}
	s.recorded = &settings{Challenge: Challenge{DNSPersist: true}}
	if notes := s.beyondReach(); len(notes) != 1 || !strings.Contains(notes[0], "_validation-persist") {
		t.Errorf("its owner is told %q", notes)
	}
}

func TestAKeyThatAnotherHasJustListedIsAwaited(t *testing.T) {
	simulateInstant(t, "in a signed list", func(w *world) {
		cert := w.compactSite()
		for operator, door := range w.net.Handlers {
			refusing := http.NewServeMux()
			refusing.Handle("/", door)
			refusing.HandleFunc("POST "+api.PathRequests, func(out http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(out, `{"results":[{"problem":{"type":"alreadyRevoked"}}]}`)
			})
			w.net.Handlers[operator] = refusing
		}
		w.issuer.TakeBack(revocation.New(nil, []mtc.Hash{cert.KeyHash}))
		said := must(Revoke(w.Context(), Revocation{Options: w.Options, Certificate: w.Dir, Compromised: true}))
		after := w.look(w.Dir)
		if after.newestWindow(w.Context()); !after.compromised(cert.PublicKey) {
			w.Errorf("no signed list has the key, after: %s", said)
		}
		if !after.has(after.certificateIn(serverFile).file(revokedSuffix)) {
			w.Error("nothing tells the proxy that the certificate is revoked")
		}
	})
}

package owner

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// obstruct puts something in a file's place that no write can replace.
func (w *world) obstruct(file string) (mend func()) {
	path := filepath.Join(w.Dir, file)
	must(0, os.RemoveAll(path))
	put("", path, "in the way")
	return func() { must(0, os.RemoveAll(path)) }
}

func (w *world) newestKept() *mtc.Certificate {
	return must((&site{folder: &folder{dir: w.Dir}}).readKept())[0].Certificate
}

func TestAFileThatCannotBeWrittenStopsNoRenewal(t *testing.T) {
	for _, file := range []string{previousFile, serverFile, standaloneFile} {
		for name, newKey := range map[string]bool{file: false, file + ", with new keys": true} {
			simulateDays(t, name, func(w *world) {
				w.NewKey = newKey
				_, last := w.twoCertificates()
				mend := w.obstruct(file)
				for range 3 {
					time.Sleep(8 * day)
					w.wantState(w.timer(), Failed, file)
					renewed := w.newestKept()
					if renewed.Index == last.Index || bytes.Equal(renewed.PublicKey, last.PublicKey) == newKey {
						w.Fatal("it has no new certificate, or one for the wrong key")
					}
					time.Sleep(day + day/8)
					w.wantState(w.timer(), Failed, file)
					if last = w.newestKept(); last.Index != renewed.Index {
						w.Error("it was renewed when it was not due")
					}
					for _, other := range []string{serverFile, certificateFile} {
						paired := newKey && file == standaloneFile && other == certificateFile
						if other != file && !paired && certificateIn(w.Dir, other).Index != last.Index {
							w.Errorf("%s has not moved on", other)
						}
					}
				}
				mend()
				w.wantState(w.timer(), NotDue, "")
				newest := certificateIn(w.Dir, certificateFile)
				if w.wantServed(newest); newest.Index != last.Index || (&folder{dir: w.Dir}).findKey(newest.PublicKey, keyFile) == nil {
					w.Error("cert.pem and key.pem are not the newest pair")
				}
			})
		}
	}
	simulateDays(t, "nor a wish for a new key, which is then granted once", func(w *world) {
		_, old := w.twoCertificates()
		mend := w.obstruct(standaloneFile)
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		granted := w.newestKept()
		w.timer()
		mend()
		w.wantState(w.timer(), NotDue, "")
		if got := certificateIn(w.Dir, certificateFile); got.Index != granted.Index || bytes.Equal(got.PublicKey, old.PublicKey) {
			w.Errorf("cert.pem has entry %d, or the old key", got.Index)
		}
	})
	simulateDays(t, "nor the reload of lantern request, nor its next order", func(w *world) {
		log := filepath.Join(w.TempDir(), "log")
		w.Reload = "echo >> " + log
		last := certificateIn(w.site(), certificateFile)
		w.obstruct(previousFile)
		put("", log)
		for range 2 {
			if _, err := Run(w.Context(), w.Job); err == nil {
				w.Error("it has not failed")
			}
			before := last
			if last = certificateIn(w.Dir, certificateFile); last.Index == before.Index {
				w.Error("it has no new certificate")
			}
		}
		if reloads := len(must(os.ReadFile(log))); reloads != 2 {
			w.Errorf("it reloaded %d times", reloads)
		}
	})
}

func TestAFaultAmongTheKeptFilesStopsNoNewCertificate(t *testing.T) {
	simulateDays(t, "one that cannot be read", func(w *world) {
		w.site()
		w.obstruct(filepath.Join(keptDir, "unreadable.pem"))
		must(Run(w.Context(), w.Job))
	})
	for name, replace := range map[string]func(*world) error{
		"request": func(w *world) error { _, err := Run(w.Context(), w.Job); return err },
		"install": func(w *world) error {
			theirs := filepath.Join(w.request("a.test"), "a.test")
			_, err := Install(w.Context(), Installation{
				Options: w.Options, Names: w.Names, Dir: w.Dir,
				Certificate: filepath.Join(theirs, certificateFile), Key: filepath.Join(theirs, keyFile),
			})
			return err
		},
	} {
		simulateDays(t, name+", with a revoked one that cannot be set aside", func(w *world) {
			old := &kept{Certificate: certificateIn(w.site(), serverFile)}
			w.revoke(old.Certificate)
			w.obstruct(old.file(compactSuffix) + asideSuffix)
			if err := replace(w); err == nil || !strings.Contains(err.Error(), asideSuffix) {
				w.Errorf("got %v", err)
			}
			if certificateIn(w.Dir, serverFile).Index == old.Index {
				w.Error("server.pem has the revoked certificate")
			}
		})
	}
}

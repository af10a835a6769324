package owner

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestUrgencyGoesByWhatIsServed(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"refused": func(w *world) { must(0, os.Chmod(w.Dir, 0o777)) },
		"busy": func(w *world) {
			f := must(openFolder(w.Dir))
			w.Cleanup(func() { _ = f.Close() })
		},
	} {
		simulateDays(t, name+" and revoked", func(w *world) {
			older, _ := w.twoCertificates()
			if spoil(w); w.timer().Urgent {
				w.Error("urgent with a good certificate")
			}
			if w.revoke(older); !w.timer().Urgent {
				w.Error("not urgent")
			}
		})
		simulateDays(t, name+" and on its last day", func(w *world) {
			w.site()
			spoil(w)
			if time.Sleep(13*day + day/2); !w.timer().Urgent {
				w.Error("not urgent")
			}
		})
	}
	simulateDays(t, "the server cannot be reloaded", func(w *world) {
		broken := filepath.Join(w.TempDir(), "broken")
		w.Reload = "test ! -e " + broken
		older, _ := w.twoCertificates()
		put("", broken)
		w.revoke(older)
		for range 2 {
			if results, err := w.tryRenew(w.Context(), Renewal{}, w.Dir); !errors.As(err, new(ReloadError)) || !results["a.test"].Urgent {
				w.Errorf("got %+v, %v", results, err)
			}
		}
		if must(0, os.Remove(broken)); w.timer().Urgent {
			w.Error("urgent after the reload")
		}
	})
}

func TestAFileThatIsLeftBehindBecomesUrgent(t *testing.T) {
	// With a new key the two change together, so an obstacle to one holds back the other.
	for stuck, obstacle := range map[string]string{certificateFile: standaloneFile, standaloneFile: certificateFile} {
		for why, spoil := range map[string]func(*world){
			"is revoked":           func(w *world) { w.revoke(certificateIn(w.Dir, stuck)) },
			"has under a day left": func(*world) { time.Sleep(5*day + day/2) },
		} {
			simulateDays(t, stuck+" "+why, func(w *world) {
				w.NewKey = true
				w.site()
				time.Sleep(7*day + day/2)
				mend := w.obstruct(obstacle)
				if result := w.renew(Renewal{Force: true}, w.Dir)["a.test"]; result.State != Failed || result.Urgent {
					w.Errorf("while it is good, got %+v", result)
				}
				spoil(w)
				if result := w.timer(); !result.Urgent || !strings.Contains(result.Alarm, stuck+" "+why) {
					w.Errorf("got %+v", result)
				}
				var untried Result
				if Alarms(w.Context(), w.Options, []string{w.Dir}, func(r Result) { untried = r }); !untried.Urgent {
					w.Error("not urgent in a run that cannot start")
				}
				if mend(); w.timer().Urgent {
					w.Error("urgent after the repair")
				}
			})
		}
	}
}

func TestAClientsOwnFileRaisesNoAlarm(t *testing.T) {
	simulateDays(t, "in a run that has not read the settings", func(w *world) {
		w.Names = []string{"a.test", "b.test"}
		theirs := filepath.Dir(must(Run(w.Context(), w.Job)))
		w.Dir = filepath.Join(w.TempDir(), "a.test")
		certificate := filepath.Join(w.Dir, certificateFile)
		put(string(must(os.ReadFile(filepath.Join(theirs, certificateFile)))), w.Dir, certificateFile)
		must(Install(w.Context(), Installation{
			Options: w.Options, Names: w.Names, Dir: w.Dir, Certificate: certificate, Key: filepath.Join(theirs, keyFile),
		}))
		put(forged(certificate), w.Dir, certificateFile)
		Alarms(w.Context(), w.Options, []string{w.Dir}, func(r Result) { w.Errorf("got %+v", r) })
	})
}

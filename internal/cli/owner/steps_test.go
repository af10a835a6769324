package owner

import (
	"context"
	"crypto/tls"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

func TestKeyAndCertificateChangeTogether(t *testing.T) {
	simulateDays(t, "wherever a run is cut off", func(w *world) {
		before := snapshot(w.site())
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		after, contents := snapshot(w.Dir), make(map[string][]byte)
		for _, file := range pairedFiles {
			contents[file] = []byte(after[file])
		}
		f := &folder{dir: w.Dir}
		steps := f.switchSteps(contents)
		for done := range len(steps) + 1 {
			for _, file := range pairedFiles {
				put(before[file], w.Dir, file)
			}
			put(after[keyFile], w.Dir, nextKeyFile)
			for _, step := range steps[:done] {
				must(0, step())
			}
			for _, file := range []string{certificateFile, standaloneFile} {
				if _, err := tls.LoadX509KeyPair(f.path(file), f.path(keyFile)); err != nil {
					w.Errorf("after %d steps, %s: %v", done, file, err)
				}
			}
			if w.timer(); !maps.Equal(snapshot(w.Dir), after) {
				w.Errorf("after %d steps and a run, it has %v", done, slices.Sorted(maps.Keys(snapshot(w.Dir))))
			}
		}
	})
}

func TestStolenSiteHasEveryKeyRevoked(t *testing.T) {
	simulateDays(t, "on the day after a change of key", func(w *world) {
		w.NewKey = true
		older, newer := w.twoCertificates()
		keys := must(w.look(w.Dir).loot())
		revokes := func(cert *mtc.Certificate) bool {
			key := keys[string(cert.PublicKey)]
			return key != nil && isKey(key.Signer, cert.PublicKey) && must(mtc.ParseCertificate(key.certificate)).Index == cert.Index
		}
		if len(keys) != 2 || !revokes(older) || !revokes(newer) {
			w.Errorf("it revokes %d keys, or not these two", len(keys))
		}
	})
}

func TestLeavesACertificateBeforeItsPlannedRevocation(t *testing.T) {
	simulateDays(t, "for one that is under a day old", func(w *world) {
		w.twoCertificates()
		s := &site{session: must(newSession(w.Context(), w.Options)), folder: &folder{dir: w.Dir}}
		all, now := must(s.certificates(w.Context())), time.Now()
		if all[1].leaveBy = now.Add(time.Minute); s.toServe(all, all[1], now) != all[1] || s.toServe(all, all[1], all[1].leaveBy) != all[0] {
			w.Error("it is left too soon, or not at all")
		}
		if all[1].leaveBy = (time.Time{}); s.toServe(all, all[0], now) != all[0] {
			w.Error("a run that has not heard the notice goes back")
		}
	})
}

// The first command ends only when the second has run.
func TestAReloadThatHangsHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(0, syscall.Mkfifo(pipe, 0o600))
	s := &session{printer: newPrinter(io.Discard)}
	var debts []debt
	for _, command := range []string{"cat " + pipe, "echo > " + pipe} {
		debts = append(debts, debt{site: &site{folder: &folder{dir: t.TempDir()}}, commands: []string{command}})
	}
	giveUp := time.AfterFunc(time.Minute, func() { _ = os.WriteFile(pipe, nil, 0); _, _ = os.ReadFile(pipe) })
	if err := s.reload(context.Background(), debts, func(debt, bool) {}); err != nil || !giveUp.Stop() {
		t.Errorf("the second command waited for the first: %v", err)
	}
}

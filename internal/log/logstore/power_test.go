package logstore_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/window"
)

func copyIn(s *logstore.Store, n uint64, bundles []bundle.Bundle) error {
	gap, _ := s.Gap(n)
	if !gap.Entries {
		return nil
	}
	c, err := s.BeginCopy(gap, bundle.OutlineOf(bundles))
	if err != nil {
		return err
	}
	defer c.Close()
	for i, b := range bundles {
		if err := c.Add(i, b.Data); err != nil {
			return err
		}
	}
	return c.Commit()
}

// Batch 0 is staged and published, batch 1 is copied, and batch 2 is only staged.
func TestWhatWasStoredSurvivesEveryFault(t *testing.T) {
	l := logtest.New(t)
	var bundles [3][]bundle.Bundle
	var windows [3]*window.Signed
	for n := range windows {
		var err error
		bundles[n] = l.Author.Next(300)
		windows[n], err = l.Author.Sign(l.Author.Window, firstFive)
		logtest.Must(t, err)
	}
	steps := []struct {
		do     func(*logstore.Store) error
		batch  uint64
		staged bool // it is served only once it has been published
	}{
		{func(s *logstore.Store) error { return s.Stage(windows[0].Window, bundles[0]) }, 0, true},
		{func(s *logstore.Store) error { return s.Publish(windows[0]) }, 0, false},
		{func(s *logstore.Store) error { return s.Publish(windows[1]) }, 0, false},
		{func(s *logstore.Store) error { return copyIn(s, 1, bundles[1]) }, 1, false},
		{func(s *logstore.Store) error { return s.Stage(windows[2].Window, bundles[2]) }, 2, true},
	}
	open := func(dir string, d disk.Disk) (*logstore.Store, error) {
		return logstore.Open(filepath.Join(dir, "log"), l.Policy(), logstore.Config{Disk: d}, slog.New(slog.DiscardHandler))
	}
	volatiletest.Strike(t, func(t *testing.T) volatiletest.Trial {
		done := 0
		work := func(dir string, d disk.Disk) error {
			s, err := open(dir, d)
			for i := 0; err == nil && i < len(steps); i++ {
				if err = steps[i].do(s); err == nil {
					done = max(done, i+1)
				}
			}
			return err
		}
		return volatiletest.Trial{Work: work, Check: func(dir string) {
			s, err := open(dir, nil)
			logtest.Must(t, err)
			for i, step := range steps[:done] {
				if step.staged && i == done-1 {
					logtest.Must(t, s.Publish(windows[step.batch]))
				}
				logtest.Must(t, s.Scrub(step.batch, noPause))
				if _, err := s.Window(step.batch); err != nil {
					t.Errorf("after %d steps: %v", done, err)
				}
			}
		}}
	})
}

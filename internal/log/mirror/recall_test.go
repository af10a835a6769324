package mirror_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/policy"
)

func TestRecallTakesOnlyWhatTheKeysInsistOn(t *testing.T) {
	l := logtest.New(t, 1)
	founding, rival := l.Policy(), l.Fork()
	l.Amend(policytest.Evict(7))
	rival.Amend(policytest.Evict(6))
	damaged := l.Fork().Dir
	record := filepath.Join(damaged, "amendments", "001")
	logtest.Must(t, os.Remove(record)) // It may be a link to the original.
	logtest.Must(t, os.WriteFile(record, []byte("junk"), 0o600))
	missing := filepath.Join(t.TempDir(), "log")

	for name, c := range map[string]struct {
		dir           string
		pledged, want *policy.Policy
	}{
		"no pledge":        {missing, founding, founding},
		"a whole log":      {l.Dir, l.Policy(), founding},
		"a damaged record": {damaged, l.Policy(), l.Policy()},
		"a missing log":    {missing, l.Policy(), l.Policy()},
		"a rival answer":   {missing, rival.Policy(), founding},
	} {
		got := mirror.Recall(t.Context(), c.dir, founding, func(p *policy.Policy) error {
			if !p.Extends(c.pledged) {
				return errors.New("not the pledged policy")
			}
			return nil
		})
		if got.RevisionHash() != c.want.RevisionHash() {
			t.Errorf("%s: got revision %d, with operators %v", name, got.Revision(), got.Members())
		}
	}
}

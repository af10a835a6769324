package doctor

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// By the clock, each amendment has been in force for a day.
func TestAHandoverEndsByTheLog(t *testing.T) {
	const keep = "\n                  Fix: keep it running at its URL, with its keys, until `lantern amend retired`"
	for name, c := range map[string]struct {
		change        policytest.Change
		keys          *keys.Keys
		during, after string
	}{
		"leaving":    {policytest.Evict(1), policytest.Keys(1, 0), "from batch 3 on" + keep, "FAIL  keys        an amendment has removed operator 1" + keep},
		"a lost key": {policytest.Rotate(1), policytest.Keys(1, 1), "warn  keys        this operator has keys only from batch 3", "in force from batch 3"},
	} {
		l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: logtest.WindowLength, Start: time.Now().Add(-24 * time.Hour).Truncate(time.Second)}, 1)
		l.Amend(c.change)
		data := t.TempDir()
		must(t, os.Symlink(filepath.Clean(l.Dir), datadir.Layout(data).Log))
		examine := func(want string) (goesOn bool) {
			e := exam{config: &config.Config{Data: data}, Identity: &config.Identity{Policy: l.Policy(), Keys: c.keys, Number: 1}}
			if goesOn = e.amendments(t.Context()); !strings.Contains(fmt.Sprint(e.findings), want) {
				t.Errorf("%s, with %d windows: want %q in %v", name, l.Count(), want, e.findings)
			}
			return goesOn
		}
		if !examine(c.during) {
			t.Errorf("%s: the other checks do not run", name)
		}
		l.Append(0, logtest.Everyone)
		l.Append(0, logtest.Everyone)
		examine(c.after)
	}
}

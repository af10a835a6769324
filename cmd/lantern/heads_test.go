package main

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func TestHeadsAndWatchOfAnUpgradedLog(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l := logtest.NewUpgraded(t, draft)
		l.AppendStranded(600)
		t.Chdir(t.TempDir())
		logtest.Must(t, os.WriteFile("policy.toml", l.Policy().Founding().Marshal(), 0o600))

		var heads trustedSubtrees
		logtest.Must(t, json.Unmarshal(expectRun(t, "heads --policy policy.toml", true, "32473.1"), &heads))
		for batch, i := range map[uint64]int{0: 0, 1: 0, 4: 1499, 5: 599} {
			c, err := mtc.ParseCertificate(l.Certificate(batch, i))
			logtest.Must(t, err)
			to, _ := c.Head()
			at := slices.IndexFunc(heads.Subtrees, func(s trustedSubtree) bool { return s.Subtree.Subtree == to })
			if at < 0 || heads.Subtrees[at].Batch != batch || heads.Subtrees[at].Draft != c.Draft || heads.Subtrees[at].Signers.Has(5) != (batch < 5) {
				t.Errorf("draft %d: entry %d of batch %d leads to %v, and the heads are %+v", draft, i, batch, to, heads.Subtrees)
			}
		}
		if !slices.ContainsFunc(heads.Subtrees, func(s trustedSubtree) bool { return s.Batch == 2 }) {
			t.Errorf("draft %d: the landmark of an empty batch has no subtree", draft)
		}
		expectRun(t, "heads --policy policy.toml --chromium profile", true, "signing validators: 1.")
		name := l.Author.Site(5, 7).Names[0]
		expectRun(t, "watch --policy policy.toml "+name, true, "batch 5")
	}
}

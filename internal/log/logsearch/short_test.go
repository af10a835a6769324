package logsearch

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestBatchesAreReadFromTheOperatorsOfTheViewGiven(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: 8, Start: time.Now().Truncate(time.Second).Add(-8 * time.Hour)}, 5)
	log := open(t, l)
	moved := logtest.Serve(t, l.Handler)
	l.Amend(func(p *policy.Policy) { p.Operators[0].URL = moved }, policytest.Rotate(1))
	l.Append(1, logtest.Everyone)
	logtest.Must(t, log.Keys(t.Context(), l.View(), []uint64{0}, func(uint64, int, []mtc.Hash) {}, func(uint64) error { return nil }))
	for _, source := range log.ordered() {
		if source.URL() == moved {
			return
		}
	}
	t.Error("the operator's new address is no source")
}

package main

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/decision"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Operator 5 has signed before and after replacing its key, and whoever submits has the founding file.
func TestSubmitKeepsTheApprovalInForceUnderAnOldPolicyFile(t *testing.T) {
	l := overdue(t)
	founding, now := l.Policy(), time.Now().Truncate(time.Second)
	l.Amend(policytest.Rotate(5))
	before := request.Decision{List: revocation.New([]revocation.Range{revocation.One(0)}, nil), RenewFrom: now, RenewBy: now.Add(time.Hour)}
	after := before
	for number := 1; number <= 5; number++ {
		logtest.Must(t, before.Approve(founding, number, policytest.Keys(number, 0).Cosign))
	}
	logtest.Must(t, after.Approve(l.Policy(), 5, policytest.Keys(5, 1).Cosign))
	saveFiles(t, map[string][]byte{"before": decision.Marshal(&before), "after": decision.Marshal(&after)})
	// It sends only what has a quorum's approvals. These operators serve nothing but the log, and so refuse it.
	expectRun(t, "revoke submit --policy policy.toml before after", false, "operator 7: ")
}

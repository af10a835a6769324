package request_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAReasonIsOneLineThatClientsShowUnchanged(t *testing.T) {
	longest := strings.Repeat("x", request.MaxReason)
	for reason, good := range map[string]bool{longest: true, `"a" <b>`: true, longest + "x": false, "": false, " ": false, "a\nb": false, "\x1b[2J": false, "Zürich": false} {
		if err := request.CheckReason(reason); (err == nil) != good {
			t.Errorf("%q: %v", reason, err)
		}
	}
}

func TestApproversSignTheReason(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	const reason = "incident 7"
	forgeries := func(b []byte) [][]byte {
		return [][]byte{bytes.Replace(b, []byte(reason), []byte("incident 8"), 1), bytes.Replace(b, []byte("\x00\x0a"+reason), nil, 1)}
	}
	revocation := approved(p, &request.Decision{List: listOf(256), Reason: reason}, 1, 2, 3, 5, 7)
	notice := approved(p, &request.Decision{List: listOf(256), Reason: reason, RenewFrom: time.Unix(9, 0), RenewBy: time.Unix(99, 0)}, 1, 2, 3, 5, 7)
	for _, d := range []*request.Decision{revocation, notice} {
		if again := must(request.ParseDecision(d.Marshal())); again.Reason != reason || again.Verify(p) != nil {
			t.Errorf("it is read back with the reason %q: %v", again.Reason, again.Verify(p))
		}
		for _, forged := range forgeries(d.Marshal()) {
			if other := must(request.ParseDecision(forged)); other.Approved(p) != 0 || d.Merge(p, other) == nil {
				t.Errorf("with the reason %q, it is approved by %v, or merges", other.Reason, other.Approved(p))
			}
		}
	}
	r := must(revocation.Requests(p, 0))[0]
	if got, approvers := r.Approvals(p); !verifies(p, r) || got != reason || approvers != revocation.Approvers() {
		t.Errorf("its request has the reason %q and the approvers %v", got, approvers)
	}
	for _, r.Proof = range forgeries(r.Proof) {
		if verifies(p, r) {
			t.Error("a request verifies with another reason, or none")
		}
	}
}

package decision

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

func TestANoticeLeavesTimeForEveryTimer(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	d, err := Draft{Start: start}.notice(p, revocation.New([]revocation.Range{revocation.One(1)}, nil))
	logtest.Must(t, err)
	if text := Explain(p, d, false); !strings.Contains(text, "Revoke no sooner than 2030-01-03T12:00:00Z") {
		t.Errorf("a notice of an hour from %v says:\n%s", start, text)
	}
	prompt, late := RevokeFrom(p, d, start), RevokeFrom(p, d, d.RenewBy.Add(30*time.Hour))
	if !prompt.Equal(d.RevokeFrom(p)) || late.Sub(prompt) != 30*time.Hour {
		t.Errorf("revoke from %v, and from %v if it was 30 hours late", prompt, late)
	}
}

func order(script *originstest.Script, name string) *request.Request {
	key := ordertest.NewKey(fmt.Sprint(script.State.Size())).SPKI
	return &request.Request{Batch: script.State.Batch(), Method: request.HTTP01, Account: ordertest.NewKey(name).SPKI, Key: key, Names: []string{name}}
}

func TestSitesAreNamedAndRenewalsCounted(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	issue := func(name string) uint64 {
		defer script.Close()
		return script.Enter(order(script, name))
	}
	issue("absent.test") // An older certificate is no renewal.
	prompt, absent := issue("prompt.test"), issue("absent.test")
	issue("sound.test")
	script.Enter(order(script, "prompt.test")) // The open batch counts.

	d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(prompt), revocation.One(absent)}, nil)}
	got, err := Sites(p, d, script.Data, false)
	want := fmt.Sprintf(`Live certificates that it covers: 2
  %d prompt.test (renewed)
  %d absent.test
As of batch 4, 1 of their 2 sites have a newer certificate for the same names, from the same account.
`, prompt, absent)
	if got != want || err != nil {
		t.Errorf("got %v and:\n%s", err, got)
	}
}

func TestOnlyTheSameAccountRenewsAndOnlyAfterTheNotice(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	var affected []revocation.Range
	for _, name := range []string{"stranger.test", "early.test", "just-before.test", "prompt.test"} {
		affected = append(affected, revocation.One(script.Enter(order(script, name))))
	}
	script.Enter(order(script, "early.test"))
	script.Close()
	script.Enter(order(script, "just-before.test"))
	notice := &request.Decision{List: revocation.New(affected, nil), RenewFrom: p.Opening(1).Add(time.Minute), RenewBy: p.Close(2)}
	for script.State.Earliest().Before(notice.RenewFrom) {
		script.Enter(order(script, "sound.test"))
	}
	script.Enter(order(script, "prompt.test"))
	strangers := order(script, "stranger.test")
	strangers.Account = strangers.Key
	script.Enter(strangers)

	for number := 1; number <= p.Quorum; number++ {
		logtest.Must(t, notice.Approve(p, number, policytest.Keys(number, 0).Cosign))
	}
	held, err := json.Marshal(api.Notice{Decision: notice.Marshal()})
	logtest.Must(t, errors.Join(err, os.WriteFile(filepath.Join(script.Data, revoke.NoticeFile), held, 0o600)))
	for range 2 { // while the batch is open, and after
		for _, d := range []*request.Decision{notice, {List: notice.List}} {
			got, err := Sites(p, d, script.Data, false)
			if err != nil || strings.Count(got, "(renewed)") != 1 || !strings.Contains(got, "prompt.test (renewed)") ||
				!strings.Contains(got, "1 of their 4 sites") || !strings.Contains(got, "before the notice: 2") {
				t.Errorf("got %v and:\n%s", err, got)
			}
		}
		script.Close()
	}
}

func TestASiteOfAnUnknownAccountIsNotCalledRenewed(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	script := originstest.New(t, p)
	old := script.Earlier(window.Format2, order(script, "a.test"))
	script.Enter(order(script, "a.test"))
	got, err := Sites(p, &request.Decision{List: revocation.New([]revocation.Range{revocation.One(old)}, nil)}, script.Data, false)
	if err != nil || !strings.Contains(got, "0 of their 1 sites") || !strings.Contains(got, "cannot tell: 1") {
		t.Errorf("got %v and:\n%s", err, got)
	}
}

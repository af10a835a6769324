package main

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

func TestVerifyAsksEvenAboutWhatVerifies(t *testing.T) {
	t.Chdir(t.TempDir())
	ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-2 * time.Hour).Truncate(time.Second)})
	der := ca.Issue(policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"a.test"}, Validators: 0b111110})[0]
	saveFiles(t, map[string][]byte{"policy.toml": ca.Policy.Marshal(), "cert.der": der, "standalone.der": ca.Standalone(der)})
	var view atomic.Value
	view.Store(ca.View().Marshal())
	source := " --source " + logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(view.Load().([]byte)) }))
	nobody := " --source " + logtest.Serve(t, http.NotFoundHandler())

	const verify = "verify --policy policy.toml "
	expectRun(t, verify+"--state saved cert.der"+source, true, "Not revoked as of batch 0")
	expectRun(t, verify+"--state saved cert.der"+nobody, true, "Warning: no source")
	expectRun(t, verify+"standalone.der"+nobody, false, "cannot tell whether it is revoked")
	revoked := []revocation.Range{revocation.One(ca.Window.Head().Start)}
	ca.Revoke(revocation.New(revoked, []mtc.Hash{{1}}))
	view.Store(ca.View().Marshal())
	expectRun(t, verify+"--state saved cert.der"+source, false, "revoked: batch 1")
	expectRun(t, verify+"standalone.der"+source, false, "revoked: batch 1")
	expectRun(t, verify+"--view saved standalone.der", false, "revoked: batch 1")
	expectRun(t, verify+"--offline standalone.der", true, "may have been revoked")
	expectRun(t, "inspect --policy policy.toml saved", true, "1 indexes and 1 keys")

	var heads trustedSubtrees
	logtest.Must(t, json.Unmarshal(expectRun(t, "heads --policy policy.toml --view saved", true, "revoked"), &heads))
	if !slices.Equal(heads.Revoked, revoked) || !slices.Equal(heads.RevokedKeys, []mtc.Hash{{1}}) {
		t.Errorf("the heads revoke %v and %v", heads.Revoked, heads.RevokedKeys)
	}
}

func TestVerifyWarnsOfAViewThatIsOverdue(t *testing.T) {
	t.Chdir(t.TempDir())
	ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-150 * time.Minute).Truncate(time.Second)})
	der := ca.Issue(policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"a.test"}, Validators: 0b111110})[0]
	old := ca.View().Marshal()
	ca.Issue()
	saveFiles(t, map[string][]byte{"policy.toml": ca.Policy.Marshal(), "cert.der": der, "old": old, "new": ca.View().Marshal()})
	stale := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(old) }))
	for flags, warns := range map[string]bool{
		"--source " + stale: true, "--view old": true, "--offline --state old": true,
		"--view new": false, "--view old --at " + ca.Policy.Close(1).Add(time.Minute).Format(time.RFC3339): false,
	} {
		var said strings.Builder
		root := newRootCommand()
		root.SetArgs(strings.Fields("verify --policy policy.toml cert.der " + flags))
		root.SetOut(io.Discard)
		root.SetErr(&said)
		if err := root.ExecuteContext(t.Context()); err != nil || strings.Contains(said.String(), "Warning: batch 1 closed 30m") != warns {
			t.Errorf("with %s it gives %v, and says %q", flags, err, &said)
		}
	}
}

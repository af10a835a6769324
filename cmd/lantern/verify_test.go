package main

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/chromium"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// expectRun runs a command line, and checks its outcome and that its output or
// error has the given text. It returns the standard output.
func expectRun(t *testing.T, line string, succeeds bool, text string) []byte {
	t.Helper()
	var stdout, stderr bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	err := root.ExecuteContext(t.Context())
	if all := fmt.Sprint(&stdout, &stderr, err); (err == nil) != succeeds || !strings.Contains(all, text) {
		t.Errorf("lantern %s: want success %t and %q, got:\n%s", line, succeeds, text, all)
	}
	return stdout.Bytes()
}

func saveFiles(t *testing.T, files map[string][]byte) {
	t.Helper()
	for name, data := range files {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRelyingPartyCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-2 * time.Hour).Truncate(time.Second)})
	ca.Issue()
	old := ca.View().Marshal()
	der := ca.Issue(policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"xn--bcher-kva.test"}, Validators: 0b1111110})[0]
	view := ca.View().Marshal()
	saveFiles(t, map[string][]byte{
		"policy.toml": ca.Policy.Marshal(), "cert.der": der, "old.view": old, "standalone.der": ca.Standalone(der),
		"cert.pem":    pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}),
		"others.view": window.View{ca.Sign(3, 4, 5, 6, 7)}.Marshal(),
		"four.window": ca.Sign(1, 2, 3, 4).Marshal(),
	})
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(view) }))
	defer mirror.Close()

	const verify = "verify --policy policy.toml "
	expectRun(t, verify+"--state saved.view --name Bücher.test. cert.pem --source "+mirror.URL, true, "1, 2, 3, 4, 5, 6 validated it and signed batch 1")
	expectRun(t, verify+"--view saved.view cert.der", true, "Valid for xn--bcher-kva.test")
	expectRun(t, verify+"--view saved.view --name other.test cert.pem", false, "another name")
	expectRun(t, verify+"--view saved.view --name= cert.pem", false, "the value is empty")
	expectRun(t, verify+"--view saved.view --at 2999-01-01T00:00:00Z cert.pem", false, "expired")
	expectRun(t, verify+"--view saved.view --at 2001-01-01T00:00:00Z cert.pem", false, "not yet valid")
	expectRun(t, verify+"--offline standalone.der", true, "1, 2, 3, 4, 5 validated it and signed batch 1")
	expectRun(t, verify+"--offline cert.pem", false, "This is the compact form")
	expectRun(t, verify+"--offline --state saved.view cert.pem", true, "Valid for")
	expectRun(t, verify+"--view old.view cert.pem", false, "too old")
	expectRun(t, verify+"--view others.view cert.pem", false, "no signature from operator 1, 2")
	expectRun(t, verify+"--view missing.view cert.pem", false, "missing.view")
	expectRun(t, verify+"--source mirror.test cert.pem", false, "want an http or https URL")

	expectRun(t, "inspect cert.pem", true, ca.Window.Batches[1].Hash.String())
	expectRun(t, "inspect saved.view", false, "--policy")
	expectRun(t, "inspect --policy policy.toml saved.view", true, "6, 7 (verified)")
	expectRun(t, "inspect --policy policy.toml four.window", true, "NOT VERIFIED")

	var heads trustedSubtrees
	err := json.Unmarshal(expectRun(t, "heads --policy policy.toml --source "+mirror.URL, true, "32473.1"), &heads)
	if want := (trustedSubtree{chromium.Subtree{Batch: 1, Subtree: ca.Window.Batches[1]}, mtc.Draft5, ca.Policy.Members()}); err != nil || len(heads.Subtrees) != 1 || heads.Subtrees[0] != want {
		t.Errorf("got %+v, with error %v, want only %+v", heads, err, want)
	}
}

func TestFoundingCeremony(t *testing.T) {
	t.Chdir(t.TempDir())
	for n := 1; n <= 4; n++ {
		line := fmt.Sprintf("keygen --name op%[1]d --number %[1]d --url https://%[1]d.test/ --peer-address %[1]d.test:7000 --out %[1]d", n)
		expectRun(t, line, true, "Wrote")
		expectRun(t, line, false, "exists")
		if err := os.Remove(fmt.Sprint(n, "/operator.key")); err != nil { // The key is lost.
			t.Fatal(err)
		}
		expectRun(t, strings.Replace(line, "--number ", "--number 1", 1), false, "is not operator 1")
		expectRun(t, line, true, "Wrote")
	}
	assemble := "policy --ca-id 32473.1 --start " + time.Now().UTC().Format(time.RFC3339) + " 1/operator.toml 2/operator.toml 3/operator.toml "
	expectRun(t, assemble, false, "3 operators")
	expectRun(t, assemble+"3/operator.toml", false, "same number")
	file := expectRun(t, assemble+"4/operator.toml", true, "Policy hash")
	saveFiles(t, map[string][]byte{"policy.toml": file})

	p, err := policy.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	expectRun(t, "inspect policy.toml", true, p.Hash().String())
	own := strings.Fields(string(expectRun(t, "inspect 3/operator.toml", true, "op3")))
	expectRun(t, "inspect policy.toml", true, own[len(own)-1]) // the hash of its keys
	k, err := keys.Load("3/operator.key")
	if err != nil {
		t.Fatal(err)
	}
	if number, err := k.Number(p); number != 3 {
		t.Errorf("operator 3's key is that of operator %d: %v", number, err)
	}
}

func TestReadersRefuseAnEmptyValue(t *testing.T) {
	for _, line := range []string{"verify --view=", "verify --state=", "verify --at=", "heads --state=", "audit --cert=", "audit --check-evidence="} {
		expectRun(t, line, false, "the value is empty")
	}
}

func TestEveryCommandTakesItsConfigurationAlike(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if flag := commands[0].Flags().Lookup("config"); flag != nil && flag.Shorthand != "c" {
			t.Errorf("%s has --config, and no -c", commands[0].CommandPath())
		}
	}
}

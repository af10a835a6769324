package doctor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/policy"
)

// leaver is an operator that the newest policy lacks.
const leaver = 6

// startCore admits workers that are named for what it says of them. It returns the folder
// of their credentials, and its address.
func startCore(t *testing.T, operator int) (dir, address string) {
	dir = t.TempDir()
	listed, both := filepath.Join(dir, "workers"), []credential.Role{credential.Check, credential.Serve}
	for name, roles := range map[string][]credential.Role{"ok": both, "missing": both, "failing": both, "dismissed": both, "server": {credential.Serve}} {
		must(t, credential.Issue(listed, credential.Member{Name: name, Roles: roles}, filepath.Join(dir, name), credential.Unchanged))
	}
	must(t, os.Remove(filepath.Join(listed, "dismissed"+credential.Suffix)))
	h, err := hub.New(hub.Config{Credentials: listed}, slog.New(slog.DiscardHandler))
	must(t, err)
	p, _ := policytest.New(policy.Policy{}, 7)
	p, err = p.Amend(policytest.Amendment(p, policytest.Evict(leaver)), 0)
	must(t, err)
	h.Greet(func() hub.Greeting {
		return hub.Greeting{Policy: p.Marshal(), Health: api.Health{Operator: operator, Workers: []api.Worker{
			{Name: "ok", State: api.WorkerOK, Roles: []string{"check"}}, {Name: "missing", State: api.WorkerMissing},
			{Name: "server", State: api.WorkerOK, Roles: []string{"serve"}}, {Name: "failing", State: api.WorkerFailing, Why: "its resolver is down"},
		}}}
	})
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- h.Serve(ctx, ln) }()
	t.Cleanup(func() { stop(); must(t, <-served) })
	return dir, ln.Addr().String()
}

func TestWorkersFindings(t *testing.T) {
	internet, err := sites.Listen(sites.Options{Operators: 1})
	must(t, err)
	defer internet.Close()
	dir, core := startCore(t, 1)
	checks, serves := fmt.Sprintf("validation.resolver = %q\n", internet.Validation(1).Resolver), "listen.public = '127.0.0.1:0'\n"
	path, mux := filepath.Join(dir, "worker.toml"), http.NewServeMux()
	running := httptest.NewServer(mux)
	defer running.Close()
	admin.ServeAddresses(mux, running.Listener.Addr().String())
	for _, c := range []struct {
		credential, settings string
		level                Level
		want                 string
	}{
		{"ok", checks, OK, "it is connected, to check"},
		{"ok", checks, Warn, "does not validate DNSSEC"},
		{"ok", checks + "validation.http_port = 8080", Warn, "uses port 8080"},
		{"ok", checks + "validation.public_suffix_list = 'none'", Fail, "correct validation.public_suffix_list"},
		{"ok", checks + serves, Fail, "connected only to check"},
		{"ok", "", Fail, "nothing to do"},
		{"missing", checks, Warn, "not connected to the core"},
		{"missing", serves, Warn, "a thief could check with it"},
		{"missing", fmt.Sprintf("listen.public = %q", core), Fail, "change listen.public"},
		{"server", fmt.Sprintf("listen.public = %q\nlisten.admin = %q", core, running.Listener.Addr()), Fail, "change listen.public"},
		{"failing", checks, Fail, "its resolver is down"},
		{"dismissed", checks, Fail, "still lists dismissed.crt"},
		{"server", checks, Fail, "server may not check"},
		{"worker.toml", checks, Fail, "not a file from `lantern worker credential`"},
	} {
		must(t, os.WriteFile(path, fmt.Appendf(nil, "core = %q\ncredential = %q\n%s", core, c.credential, c.settings), 0o600))
		expectFinding(t, ExamineWorker(t.Context(), path), c.level, c.want)
	}
	if findings := fmt.Sprint(Examine(t.Context(), path, true)); !strings.Contains(findings, "lantern worker doctor") {
		t.Errorf("an operator's doctor says of a worker's file: %s", findings)
	}
}

func TestALeaversWorkerIsExamined(t *testing.T) {
	dir, core := startCore(t, leaver)
	path := filepath.Join(dir, "worker.toml")
	must(t, os.WriteFile(path, fmt.Appendf(nil, "core = %q\ncredential = 'server'\nlisten.public = '127.0.0.1:0'", core), 0o600))
	expectFinding(t, ExamineWorker(t.Context(), path), OK, "operator 6 answers")
}

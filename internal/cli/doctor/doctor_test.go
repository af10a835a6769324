package doctor

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/policy"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// install sets up operator 1 of a consortium that starts tomorrow, and whose
// other members are not running yet.
func install(t *testing.T, resolver string) *config.Config {
	template := policy.Policy{Start: time.Now().Add(24 * time.Hour).Truncate(time.Second)}
	p, keys := policytest.New(template, 4)
	dir := t.TempDir()
	c := &config.Config{
		Policy: filepath.Join(dir, "policy.toml"), Keys: filepath.Join(dir, "operator.key"), Data: filepath.Join(dir, "data"),
		Listen: config.Listen{Public: "127.0.0.1:0", Peer: "127.0.0.1:0", Admin: "127.0.0.1:0"},
	}
	c.Validation.Resolver = resolver
	for number := 2; number <= 4; number++ {
		c.Peers = append(c.Peers, config.Peer{Number: number, Address: "127.0.0.1:0"})
	}
	must(t, os.WriteFile(c.Policy, p.Marshal(), 0o600))
	must(t, keys[0].Save(c.Keys))
	must(t, datadir.Init(c.Data, p, 1))
	return c
}

// plant puts folders, and files of zeros, in the data directory.
func plant(t *testing.T, c *config.Config, names ...string) {
	for _, name := range names {
		dir, file := filepath.Split(name)
		must(t, os.MkdirAll(filepath.Join(c.Data, dir), 0o700))
		if file != "" {
			must(t, os.WriteFile(filepath.Join(c.Data, name), make([]byte, 100), 0o600))
		}
	}
}

// spoilWAL changes an entry of a kind that a start does not read.
func spoilWAL(t *testing.T, c *config.Config, folder string) {
	dir := filepath.Join(c.Data, folder)
	must(t, os.MkdirAll(dir, 0o700))
	log, err := wal.Open(wal.Dir(dir), wal.Skip)
	must(t, err)
	must(t, log.Stage([]wal.Entry{{Key: [32]byte{1}, Data: []byte("good")}}))
	must(t, log.Close())
	must(t, wal.Check(dir))
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, []byte(strings.Replace(string(data), "good", "evil", 1)), 0o600))
	}
}

// amend gives the operator a policy file with one amendment, which is not in force yet.
func amend(t *testing.T, c *config.Config, change policytest.Change) {
	p, err := policy.Load(c.Policy)
	must(t, err)
	p, err = p.Amend(policytest.Amendment(p, change), 0)
	must(t, err)
	must(t, os.WriteFile(c.Policy, p.Marshal(), 0o600))
}

// closeCore leaves clients and sites to one worker.
func closeCore(t *testing.T, c *config.Config, roles ...credential.Role) {
	c.Listen.Public, c.Validation.Resolver, c.Workers.Listen, c.Workers.Credentials = "", "", "127.0.0.1:0", t.TempDir()
	must(t, credential.Issue(c.Workers.Credentials, credential.Member{Name: "w1", Roles: roles}, filepath.Join(t.TempDir(), "w1.pem"), credential.Unchanged))
}

func TestFindings(t *testing.T) {
	internet, err := sites.Listen(sites.Options{Operators: 1})
	must(t, err)
	defer internet.Close()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	firstRelease := httptest.NewUnstartedServer(nil)
	firstRelease.TLS = &tls.Config{NextProtos: []string{"lantern/1 control"}}
	firstRelease.StartTLS()
	defer firstRelease.Close()

	for _, c := range []struct {
		spoil func(*config.Config)
		level Level
		want  string
	}{
		{func(*config.Config) {}, Warn, "the others should be running by"},
		{func(*config.Config) {}, Warn, "does not validate DNSSEC"},
		{func(c *config.Config) { c.Validation.HTTPPort = 8080 }, Warn, "uses port 8080 for port 80"},
		{func(*config.Config) {}, Warn, "will not refuse Debian's weak keys"},
		{func(c *config.Config) { c.Validation.BlockedKeys = []string{c.Keys} }, Fail, "line 1: not a SHA-256"},
		{func(*config.Config) {}, OK, "none is damaged"},
		{func(c *config.Config) { plant(t, c, "outcomes/7") }, Fail, "outcomes/7 is damaged"},
		{func(c *config.Config) { plant(t, c, "log/format", "log/windows/", "log/batches/", "log/forks/") }, Fail, "log/format"},
		{func(c *config.Config) { plant(t, c, "evidence/1-votes-2.evidence") }, Warn, "1-votes-2.evidence"},
		{func(c *config.Config) { must(t, os.Remove(datadir.Layout(c.Data).ACME)) }, Warn, "acme is missing"},
		{func(c *config.Config) { c.Peers[0].Address = firstRelease.Listener.Addr().String() }, Warn, "runs a release that cannot talk to this one"},
		{func(c *config.Config) { spoilWAL(t, c, "wal") }, Fail, "stored data is damaged"},
		{func(c *config.Config) { spoilWAL(t, c, "wal/earlier") }, Fail, "stored data is damaged"},
		{func(c *config.Config) { spoilWAL(t, c, "wal/held") }, Fail, "stored data is damaged"},
		{func(c *config.Config) { spoilWAL(t, c, "recent") }, Fail, "stored data is damaged"},
		{func(c *config.Config) { plant(t, c, "endings/000004.sst") }, Fail, "endings: stored data is damaged"},
		{func(c *config.Config) { spoilWAL(t, c, "requests") }, Fail, "stored data is damaged"},
		{func(c *config.Config) { amend(t, c, policytest.Rotate(1)) }, Fail, "from batch 2 the policy has other keys"},
		{func(c *config.Config) {
			amend(t, c, policytest.Rotate(1))
			c.NextKeys = c.Keys + ".next"
			must(t, policytest.Keys(1, 1).Save(c.NextKeys))
		}, OK, "1, the last in force from batch 2"},
		{func(c *config.Config) { c.ACME.URL = "https://acme.example" }, Fail, "would name no account"},
		{func(c *config.Config) { c.Data = "" }, Fail, "data: not set"},
		{func(c *config.Config) { c.Log.RetainBatches = 2 }, Fail, "would drop live certificates"},
		{func(c *config.Config) { c.Listen.Peer, c.Listen.Admin = "127.0.0.1:7002", "127.0.0.1:7002" }, Fail, "listen.admin: listen.peer has that address too"},
		{func(c *config.Config) { must(t, os.Chmod(c.Keys, 0o640)) }, Fail, "chmod 600"},
		{func(c *config.Config) { c.Peers[0].Number = 9 }, Fail, "address for peer 9"},
		{func(c *config.Config) { c.Data += "-unmounted" }, Fail, "lantern init"},
		{func(c *config.Config) { c.Listen.Public = taken.Addr().String() }, Warn, "lantern.socket"},
		{func(c *config.Config) { c.Listen.Consortium = []string{taken.Addr().String()} }, Fail, "change listen.consortium"},
		{func(c *config.Config) { c.Listen.Peer = taken.Addr().String() }, Fail, "change listen.peer"},
		{func(c *config.Config) { closeCore(t, c, credential.Check, credential.Serve) }, OK, "leaves sites to its workers"},
		{func(c *config.Config) { closeCore(t, c, credential.Serve) }, Fail, "no worker may check"},
		{func(c *config.Config) { closeCore(t, c, credential.Check) }, Fail, "no worker may serve"},
		{func(c *config.Config) {
			closeCore(t, c, credential.Check, credential.Serve)
			must(t, os.Remove(filepath.Join(c.Workers.Credentials, "core.pem")))
		}, Fail, "the core's own key is gone"},
		{func(c *config.Config) {
			closeCore(t, c, credential.Check, credential.Serve)
			c.Workers.Listen = taken.Addr().String()
		}, Fail, "change workers.listen"},
		{func(c *config.Config) { c.TLS = config.TLS{Certificate: c.Policy, Key: c.Keys} }, Fail, "matching PEM files"},
	} {
		conf := install(t, internet.Validation(1).Resolver)
		c.spoil(conf)
		text, err := conf.Marshal()
		must(t, err)
		path := filepath.Join(t.TempDir(), "config.toml")
		must(t, os.WriteFile(path, text, 0o600))

		expectFinding(t, Examine(t.Context(), path, false), c.level, c.want)
	}
}

func TestABusyPortIsSeenWhileTheOperatorRuns(t *testing.T) {
	stranger, own := httptest.NewServer(nil), httptest.NewServer(nil)
	defer stranger.Close()
	defer own.Close()
	taken, held := stranger.Listener.Addr().String(), own.Listener.Addr().String()
	for _, test := range []struct {
		change func(*config.Config)
		silent bool // on where it listens, as earlier releases are
		level  Level
		want   string
	}{
		{func(c *config.Config) { c.Listen.Peer = taken }, false, Fail, "change listen.peer"},
		{func(c *config.Config) { c.Listen.Public = taken }, false, Fail, "change listen.public"},
		{func(c *config.Config) { c.Listen.Peer = held }, false, OK, "is running"},
		{func(c *config.Config) { c.Listen.Peer = strings.TrimPrefix(held, "127.0.0.1") }, false, OK, "is running"},
		{func(c *config.Config) { c.Listen.Peer = taken }, true, Warn, "its ports were not tried"},
	} {
		c := install(t, "127.0.0.1:53")
		identity, err := c.Identity()
		must(t, err)
		mux := http.NewServeMux()
		mux.HandleFunc(api.PathHealth, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(api.Health{Operator: 1, Policy: identity.Policy.Hash()})
		})
		running := httptest.NewServer(mux)
		t.Cleanup(running.Close)
		identity.Policy.Operators[0].URL, c.Listen.Admin = running.URL, running.Listener.Addr().String()
		if !test.silent {
			admin.ServeAddresses(mux, held, c.Listen.Admin)
		}
		test.change(c)

		e := exam{Identity: identity, inForce: identity.Policy, config: c}
		e.listeners(t.Context())
		expectFinding(t, slices.DeleteFunc(e.findings, func(f Finding) bool { return f.Subject != "listeners" }), test.level, test.want)
	}
}

// expectFinding wants one finding, and no other failure.
func expectFinding(t *testing.T, findings []Finding, level Level, want string) {
	t.Helper()
	found := false
	for _, f := range findings {
		if f.Level == level && strings.Contains(f.String(), want) {
			found = true
		} else if f.Level == Fail && f.Subject != "disk" { // which is the test machine's
			t.Errorf("unexpected: %v", f)
		}
	}
	if !found {
		t.Errorf("no %s with %q in %v", level, want, findings)
	}
}

func TestClockGoesByTheMajority(t *testing.T) {
	const hour = time.Hour
	for want, offsets := range map[string][]time.Duration{
		"ok    clock       in step":       {hour, 0, 0, hour, 0, 0},
		"FAIL  clock       1h0m0s behind": {-hour, 0, -hour, -hour, 0, -hour},
		"warn  clock       there is no":   nil,
	} {
		var e exam
		if e.clock(offsets); !strings.Contains(fmt.Sprint(e.findings), want) {
			t.Errorf("%v: got %v, want %q", offsets, e.findings, want)
		}
	}
}

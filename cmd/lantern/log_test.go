package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// startMirror runs `lantern mirror` until the test ends, and returns its URL
// once it is healthy.
func startMirror(t *testing.T, args string) string {
	var ports process.Ports
	t.Cleanup(ports.Close)
	address, err := ports.Reserve()
	logtest.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	root, ended := newRootCommand(), make(chan error, 1)
	root.SetArgs(strings.Fields("mirror --policy policy.toml --listen " + address + " " + args))
	root.SetErr(t.Output())
	go func() { ended <- root.ExecuteContext(ctx) }()
	t.Cleanup(func() { stop(); logtest.Must(t, <-ended) })
	logtest.Eventually(t, "the mirror is healthy", func() bool {
		resp, err := http.Get("http://" + address + "/v1/health")
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
	return "http://" + address
}

func TestMirrorExportAndAudit(t *testing.T) {
	t.Chdir(t.TempDir())
	l := logtest.New(t, 300, 0, 700)
	saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal(), "empty.txt": []byte("# none\n")})
	const policy = " --policy policy.toml "
	mirror := startMirror(t, "--data mirror")
	expectRun(t, "mirror"+policy+"--data mirror", false, "in use by another process")
	expectRun(t, "mirror"+policy+"--data .", false, "neither empty nor a log store")
	expectRun(t, "mirror"+policy+"--data other --source mirror.test", false, "want an http or https URL")

	// An export is a source like any other, for audits and for mirrors.
	expectRun(t, "export"+policy+"--data mirror --out www", true, "up to window 2")
	export := logtest.Serve(t, http.FileServer(http.Dir("www")))
	second := startMirror(t, "--data second --source "+export)
	saveFiles(t, map[string][]byte{"mirrors.txt": []byte("\ufeff" + mirror + " # ours\r\n" + export + "\r\n")})
	expectRun(t, "audit"+policy+"--list mirrors.txt "+second, true, "checked 3 of 3 windows, 1000 entries")
	expectRun(t, "audit"+policy+"--list empty.txt", false, "lists no URL")

	older := l.Fork()
	l.Append(0, l.Policy().Members()) // Its null entry makes a new partial tile.
	expectRun(t, "audit"+policy+"--grace 1ms "+export, false, "stale")
	expectRun(t, "export"+policy+"--out www --data "+l.Dir, true, "up to window 3")
	expectRun(t, "audit"+policy+"--json --sample 5 "+export, true, `"verdict":"ok"`)
	expectRun(t, "audit"+policy+export, true, "checked 4 of 4 windows")
	expectRun(t, "export"+policy+"--out www --data "+older.Dir, false, "already has window 3")

	logtest.FlipBit(t, "www/1/tile/entries/004", 1)
	expectRun(t, "audit"+policy+export, false, "evidence in")
	evidence, _ := filepath.Glob("evidence/*.json")
	expectRun(t, "audit"+policy+"--check-evidence "+evidence[0], true, "The evidence holds: /1/tile/entries/004 is wrong")
	expectRun(t, "audit"+policy+"--check-evidence policy.toml", false, "not an audit's evidence")

	logtest.FlipBit(t, "www/v1/policy", 1)
	expectRun(t, "export"+policy+"--out www --data "+l.Dir, true, "up to window 3")
	expectRun(t, "audit"+policy+export, true, "checked 4 of 4 windows")
}

func TestOwnersSearchTheLog(t *testing.T) {
	t.Chdir(t.TempDir())
	l := logtest.New(t, 300, 300)
	site := l.Author.Site(0, 7)
	saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal(), "key.der": site.Key, "other.der": l.Author.Site(0, 8).Key})
	const policy = " --policy policy.toml "
	name := strings.ToUpper(site.Names[0]) + "."

	expectRun(t, "watch"+policy+name, true, "UNKNOWN KEY")
	expectRun(t, "watch"+policy+"--key other.der "+name, false, "1 entries have a key that you did not list")
	expectRun(t, fmt.Sprintf("watch%s--key %x %s", policy, sha256.Sum256(site.Key), name), true, "known key")
	expectRun(t, "watch"+policy+"--from 1 "+name, true, "0 entries")
	expectRun(t, "watch"+policy+"--from 9 "+name, false, "does not exist yet")
	expectRun(t, "watch"+policy, false, "at least one domain")
	var s logsearch.Sighting
	if err := json.Unmarshal(expectRun(t, "watch"+policy+"--json --key key.der "+name, true, "Searched 2 batches"), &s); err != nil || s.Index != 512+7 || !s.KnownKey {
		t.Errorf("got %+v: %v", s, err)
	}

	saveFiles(t, map[string][]byte{"cert.pem": expectRun(t, "rebuild"+policy+"--key key.der --source "+l.URL, true, "BEGIN CERTIFICATE")})
	expectRun(t, "verify"+policy+"--name "+name+" cert.pem", true, "signed batch 0")
	expectRun(t, "watch"+policy+"--key cert.pem "+name, true, "known key")
	expectRun(t, "rebuild"+policy+"--key policy.toml", false, "PUBLIC KEY")
	liar := logtest.Serve(t, wrong.Mirror(l.Policy(), scenario.SwappedEntries, l.Handler))
	expectRun(t, "audit"+policy+"--cert cert.pem "+l.URL+" "+liar, false, "1 of 2 sources failed")
}

package main

import (
	"encoding/pem"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// expectStatus runs a command line, in which "" stands for an empty argument.
func expectStatus(t *testing.T, line string, want int, phrase string) {
	t.Helper()
	args := strings.Fields(line)
	if i := slices.Index(args, `""`); i >= 0 {
		args[i] = ""
	}
	root, status, said := newRootCommand(), 0, ""
	root.SetArgs(args)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	if cmd, err := root.ExecuteContextC(t.Context()); err != nil {
		status, said = exitStatus(cmd, err), err.Error()
	}
	if status != want || !strings.Contains(said, phrase) {
		t.Errorf("lantern %s: status %d and %q, want %d and %q", line, status, said, want, phrase)
	}
}

func TestWatchTellsAnAlarmFromAFailure(t *testing.T) {
	t.Chdir(t.TempDir())
	l := logtest.New(t, 20)
	ours, other := l.Author.Site(0, 7), l.Author.Site(0, 8)
	block := func(key []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: key}) }
	saveFiles(t, map[string][]byte{
		"policy.toml": l.Policy().Marshal(), "other.pem": block(other.Key), "both.pem": append(block(other.Key), block(ours.Key)...),
	})
	watch := "watch --policy policy.toml " + ours.Names[0]
	expectStatus(t, watch+" --key both.pem", 0, "")
	expectStatus(t, watch+" --key other.pem", 1, "a key that you did not list")
	expectStatus(t, watch+" --key absent.pem", 2, "no such file")
	expectStatus(t, watch+" --keys both.pem", 2, "unknown flag")
	expectStatus(t, watch+" --key both.pem --source "+logtest.Serve(t, http.NotFoundHandler()), 2, "")
	expectStatus(t, "rebuild --policy policy.toml --key both.pem", 1, "2 different keys")
}

func TestNoValueIsDropped(t *testing.T) {
	t.Chdir(t.TempDir())
	saveFiles(t, map[string][]byte{"policy.toml": logtest.New(t, 1).Policy().Marshal()})
	const request = "request --policy policy.toml a.test --webroot . "
	expectStatus(t, request+"--webroot /other b.test", 1, `it takes one value, and was also given "."`)
	expectStatus(t, request+`--key ""`, 1, "the value is empty")
	expectStatus(t, request+"--dns-wait 1m", 1, "only with --dns-hook")
	expectStatus(t, request+"--timeout -1m", 1, "is negative")
	expectStatus(t, "verify --policy policy.toml --name a.test --name b.test cert.pem", 1, "it takes one value")
}

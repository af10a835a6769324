package main

import (
	"os"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAURLIsNotTakenForAPath(t *testing.T) {
	l := logtest.New(t, 1)
	t.Chdir(t.TempDir())
	logtest.Must(t, os.WriteFile("policy.toml", l.Policy().Marshal(), 0o644))
	for _, line := range []string{
		"export --policy policy.toml --data " + l.Dir + " --out s3://bucket/x",
		"audit --policy policy.toml --evidence gs://bucket " + l.URL,
		"verify --policy " + l.URL + "/v1/policy cert.pem",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(line))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "is a URL") {
			t.Errorf("%s: %v", line, err)
		}
	}
	if made, _ := os.ReadDir("."); len(made) != 1 {
		t.Errorf("the folder now has %v", made)
	}
}

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// setting returns the value that a file in deploy/ gives a key, or "".
func setting(t *testing.T, file, key string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", file))
	if err != nil {
		t.Fatal(err)
	}
	if m := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(key) + ` ?= ?(.*)$`).FindSubmatch(text); m != nil {
		return string(m[1])
	}
	return ""
}

func TestNoServiceStaysDownOrKillsWhatItsHooksStart(t *testing.T) {
	paths, _ := filepath.Glob("../../deploy/*.service")
	if len(paths) == 0 {
		t.Fatal("no units")
	}
	for _, path := range paths {
		unit := filepath.Base(path)
		if setting(t, unit, "Type") == "oneshot" {
			if setting(t, unit, "KillMode") != "process" {
				t.Errorf("%s kills a server that a reload command has started", unit)
			}
		} else if setting(t, unit, "Restart") != "always" || setting(t, unit, "StartLimitIntervalSec") != "0" {
			t.Errorf("%s can stay down after failed starts", unit)
		}
	}
}

func TestTheKernelIsSetToAllowTheSocketsBacklog(t *testing.T) {
	if backlog, most := setting(t, "lantern.socket", "Backlog"), setting(t, "sysctl.conf", "net.core.somaxconn"); backlog == "" || backlog != most {
		t.Errorf("the backlog is %q, and Linux cuts it to %q", backlog, most)
	}
}

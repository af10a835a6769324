package worker

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func load(t *testing.T, text string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "worker.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

// TestExample loads deploy/worker.toml as it is, and with every setting that it comments out.
func TestExample(t *testing.T) {
	example, err := os.ReadFile("../../deploy/worker.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{string(example), regexp.MustCompile(`(?m)^#(\S)`).ReplaceAllString(string(example), "$1")} {
		if c, err := load(t, text); err != nil || !c.Checks() || !c.Serves() || !filepath.IsAbs(c.Credential) {
			t.Errorf("got %+v, %v", c, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const core, checker = "core = 'core:1'\n", "core = 'core:1'\ncredential = 'w.pem'\nvalidation.resolver = '127.0.0.1:53'\n"
	for text, want := range map[string]string{
		"":                                       "core: ",
		core:                                     "credential: not set",
		core + "credential = 's3://b/w.pem'":     "is a URL",
		core + "credential = 'w.pem'":            "nothing to do",
		checker + "listen.public = '443'":        "listen.public: ",
		checker + "tls.key = 'key.pem'":          "set both",
		checker + "validation.timeout = '1s'":    "timeout: set it at the core",
		checker + "validation.blocked_keys = []": "blocked_keys: set it at the core",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

package tomlfile_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

type shared struct {
	Rate float64 `toml:"rate"`
}

type settings struct {
	shared
	Name   string            `toml:"name"`
	On     *bool             `toml:"on,omitempty"`
	Names  []string          `toml:"names"`
	Start  time.Time         `toml:"start"`
	Wait   tomlfile.Duration `toml:"wait"`
	Peers  map[string]string `toml:"peers"`
	Intake struct {
		PerSource int   `toml:"per_source"`
		Small     uint8 `toml:"small"`
	} `toml:"intake"`
	Operators []struct {
		Number int `toml:"number"`
	} `toml:"operator"`
}

func TestErrorsSpeakOfWhatWasTyped(t *testing.T) {
	for text, want := range map[string]string{
		"[intake]\nper_source = \"5000\"":  "line 2: intake.per_source must be a whole number, without quotes",
		"intake.per_source = 1.5":          "line 1: intake.per_source must be a whole number",
		"intake = {per_source = true}":     "per_source must be a whole number",
		"[intake]\nsmall = 256":            "line 2: intake.small must be a whole number from 0 to 255",
		"[[operator]]\nnumber = '1'":       "line 2: operator.number must be a whole number",
		"rate = 'fast'":                    "rate must be a number, without quotes",
		"name = 7":                         "name must be text in quotes",
		"on = 'yes'":                       "on must be true or false, without quotes",
		"names = 'a.test'":                 "names must be a list in square brackets, each item text in quotes",
		"names = [1]":                      "names must be a list",
		"peers.one = 1":                    "peers.one must be text in quotes",
		"start = 5":                        "start must be a time",
		"wait = 30":                        `wait: time: missing unit in duration "30": write it as in "30s"`,
		"wait = ['1s']":                    `wait must be text in quotes`,
		"intake = 5":                       "intake must be a table",
		"[name]":                           "name must be text in quotes",
		"[[intake]]":                       "intake must be a table, under [intake]",
		"[[operator]]\n[[Operator]]":       `the keys "Operator" and "operator" differ only in case`,
		"[[operator]]\nnumber=1\nNumber=2": `"Number" and "number" differ only in case`,
		"operator = 1":                     "operator must be a list of tables, each under [[operator]]",

		"\nname =\u00a0'a'":   "line 2: column 7 has U+00A0, which looks like a space or cannot be seen",
		"\u200bname = 'a'":    "column 1 has U+200B, which looks like a space or cannot be seen",
		"name = 'é'\u00a0":    "column 11 has U+00A0",
		"name = “a”":          `column 8 has U+201C '“', which is not the plain ASCII`,
		"name = \"a”":         `column 10 has U+201D '”'`,
		"rate = −1":           "U+2212",
		"nаme = 'a'":          "column 2 has U+0430",
		"'nаme' = 'a'":        `unknown key "n\u0430me"`,
		"name = 'caf\xe9'":    "is not UTF-8 text",
		"name = a # café":     "line 1: ",
		"name = 'a'\nname=''": "line 2: key name is already defined",
	} {
		err := tomlfile.Decode([]byte(text), new(settings))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "toml") || strings.Contains(err.Error(), "U+00E9") {
			t.Errorf("%+q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{"name =\u00a0'a'", "[[operator]]\nnumber = '1'", "intake = {small = -1}", "peers.a.b = 1"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := tomlfile.Decode(data, new(settings)); err != nil && strings.Contains(err.Error(), "tomlfile_test.") && !strings.Contains(string(data), "tomlfile_test.") {
			t.Errorf("names a Go type: %v", err)
		}
	})
}

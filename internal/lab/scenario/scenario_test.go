package scenario

import (
	"errors"
	"io/fs"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

func TestShippedScenariosParse(t *testing.T) {
	count := 0
	err := filepath.WalkDir("../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".toml" {
			count++
			_, err = Read(path)
		}
		return err
	})
	if err != nil || count == 0 {
		t.Fatalf("read %d scenarios: %v", count, err)
	}
}

func TestTraitorsLieAlikeAtBothSizes(t *testing.T) {
	full, err := Read("../../../scenarios/traitor.toml")
	small, smallErr := Read("../../../scenarios/ci/traitor.toml")
	if err := errors.Join(err, smallErr); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(full.Liars, small.Liars) || full.Load.Batches != small.Load.Batches {
		t.Errorf("%v in %d batches at full size, but %v in %d for CI", full.Liars, full.Load.Batches, small.Liars, small.Load.Batches)
	}
}

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte("[load]\nsizes = [5, 0, 1]\n[[class]]\nbehavior = 'cname'\nshare = 0.5\nexpect = 'issued'"))
	if err != nil {
		t.Fatal(err)
	}
	if s.Load.Batches != 3 || s.Load.Size(3) != 5 || len(s.Load.Operators) != 7 || s.Load.Methods["http-01"] != 1 {
		t.Errorf("load is %+v", s.Load)
	}
	if c := s.Classes[0]; c.Name != "cname" || c.Hops != 1 || s.Bounds.Publish.Duration != 10*time.Minute {
		t.Errorf("class is %+v, and bounds are %+v", c, s.Bounds)
	}
}

func TestChangesAndScale(t *testing.T) {
	s, err := Read("../../../scenarios/flood.toml", "consortium.cores = 8", `load.retry_for = "1s"`)
	if err := errors.Join(err, s.Scale(0.5)); err != nil {
		t.Fatal(err)
	}
	if c := s.Consortium; c.Cores != 8 || c.Period.Minutes() != 1 || c.Lifetime != 3 || s.Load.RetryFor.Seconds() != 1 {
		t.Errorf("the consortium is %+v, and the load %+v", c, s.Load)
	}
	if s.Load.Size(0) != 5000 || s.Floods[0].Size != 300_000 || s.Load.HostLimits[0].Rate != 50 || s.Scale(0) == nil {
		t.Errorf("the load is %+v, and the floods %+v", s.Load, s.Floods)
	}
	if _, err := Parse(nil, "cores = 8"); err == nil || !strings.Contains(err.Error(), `the change "cores = 8"`) {
		t.Errorf("got %v", err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const class = "[[class]]\nshare = 0.6\nexpect = 'issued'\n"
	for text, want := range map[string]string{
		"[load]\nsize = [1]":                        `line 2: unknown key "load.size"`,
		"[load]\nsizes = 'many'":                    "line 2",
		"[load]\nsizes = [-1]":                      "each of sizes",
		"[load]\nspread = [0.5, 0.1]":               "spread",
		"[load]\noperators = [1, 2]":                "needs 7 weights",
		"[load]\nnames = { 101 = 1 }":               `unknown choice "101"`,
		"[load]\nkeys = { p256 = 0 }":               "all zero",
		"[load]\nresend = nan":                      "resend is NaN",
		"[load]\nhosts = { count = 0 }":             "hosts: count",
		"[load]\nhost_latency = { p99 = '1s' }":     "median must be positive",
		"[[load.burst]]\nsize = 1\nat = '1h'":       "within a period",
		"[[flood]]\nsize = 1\nbatches = [9]":        "batches must list",
		"[[brownout]]\nloss = 1":                    "for must be positive",
		"[bounds]\ngoodput = 0.9":                   "overloaded",
		"[bounds]\nfailed = 2":                      "failed is 2",
		"[[class]]\nshare = 0.1":                    "expect must be",
		class + "behavior = 'rude'":                 `unknown behavior "rude"`,
		class + "to = [8]":                          "no operator 8",
		class + "behavior = 'late'":                 "need a positive after",
		class + class:                               "already a class",
		class + class + "name = 'other'":            "shares add up",
		"#" + strings.Repeat("x", tomlfile.MaxSize): "larger than",
		"[load]\ndrain = 5":                         "missing unit",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("[load]\nsizes = [1]\nburst = [{ size = 1, at = '-1s' }]\n[[class]]\nshare = 0.5\nexpect = 'either'")
	f.Add("[[event]]\naction = 'kill'\noperators = [1]\n[[liar]]\noperator = 2\nlies = ['flood']")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text)); err == nil && len(s.Load.Operators) != s.Consortium.Operators {
			t.Errorf("%d front doors for %d operators", len(s.Load.Operators), s.Consortium.Operators)
		}
	})
}

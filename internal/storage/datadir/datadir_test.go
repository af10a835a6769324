package datadir_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

func TestOneProcessAtATime(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(dir, "lost+found"), 0o700), datadir.Init(dir, p, 2)); err != nil {
		t.Fatal(err)
	}
	if err := datadir.Init(dir, p, 2); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("second Init: %v", err)
	}
	for range 2 {
		d, err := datadir.Open(dir, p, 2)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := datadir.Open(dir, p, 2); !errors.Is(err, datadir.ErrLocked) {
			t.Errorf("second Open: %v", err)
		}
		if err := errors.Join(datadir.Check(dir, p, 2), d.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOpenMakesAgainWhatHoldsNoPromise(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	for _, name := range []string{"log", "acme", "observations"} {
		dir := t.TempDir()
		if err := errors.Join(datadir.Init(dir, p, 2), os.Remove(filepath.Join(dir, name))); err != nil {
			t.Fatal(err)
		}
		d, err := datadir.Open(dir, p, 2)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(dir, name)); errors.Join(err, d.Close()) != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOpenRefuses(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	other, _ := policytest.New(policy.Policy{}, 7)
	identity := func(text string) func(string) error {
		return func(dir string) error { return os.WriteFile(filepath.Join(dir, "identity.json"), []byte(text), 0o600) }
	}
	replace := func(p *policy.Policy, number int) func(string) error {
		return func(dir string) error { return errors.Join(os.RemoveAll(dir), datadir.Init(dir, p, number)) }
	}
	for want, spoil := range map[string]func(dir string) error{
		"`lantern init`":        os.RemoveAll,
		"folder wal is missing": func(dir string) error { return os.Remove(filepath.Join(dir, "wal")) },
		"damaged":               identity(""),
		"has version 6":         identity(`{"version":6}`),
		"was made for policy":   replace(other, 2),
		"belongs to operator 3": replace(p, 3),
	} {
		dir := filepath.Join(t.TempDir(), "new", "data")
		if err := errors.Join(datadir.Init(dir, p, 2), spoil(dir)); err != nil {
			t.Fatal(err)
		}
		if _, err := datadir.Open(dir, p, 2); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestUpgradeRaisesTheVersion(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	dir := t.TempDir()
	path, text := filepath.Join(dir, "identity.json"), `{"version":%d,"policy":"`+p.Hash().String()+`","operator":2}`+"\n"
	if err := errors.Join(datadir.Init(dir, p, 2), os.WriteFile(path, fmt.Appendf(nil, text, 1), 0o600)); err != nil {
		t.Fatal(err)
	}
	d, err := datadir.Open(dir, p, 2)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(d.Upgrade(), d.Close()); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(path); string(got) != fmt.Sprintf(text, 5) {
		t.Errorf("the identity is %s", got)
	}
}

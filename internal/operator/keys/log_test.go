package keys_test

import (
	"bytes"
	"crypto"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

type keyFile struct {
	*testing.T
	path          string
	first, second *policy.Policy
}

func newKeyFile(t *testing.T) keyFile {
	first, all := policytest.New(policy.Policy{}, 4)
	second, _ := policytest.New(policy.Policy{Capacity: 9}, 4)
	f := keyFile{t, filepath.Join(t.TempDir(), "operator.key"), first, second}
	if err := all[0].Save(f.path); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f keyFile) load() *keys.Keys {
	k, err := keys.Load(f.path)
	if err != nil {
		f.Fatal(err)
	}
	return k
}

func dedicate(k *keys.Keys, p *policy.Policy, begun bool) error {
	return k.Dedicate(p, begun, slog.New(slog.DiscardHandler))
}

func sign(k *keys.Keys) error {
	_, err := k.Cosign.Sign(nil, nil, crypto.Hash(0))
	return err
}

func TestAKeySignsForOneLog(t *testing.T) {
	f := newKeyFile(t)
	mistaken, right := f.load(), f.load()
	if err := errors.Join(dedicate(mistaken, f.second, false), dedicate(right, f.first, false), sign(right), sign(right)); err != nil {
		t.Fatalf("a key that has signed nothing is not free: %v", err)
	}
	for name, err := range map[string]error{"a running process": sign(mistaken), "a new one": dedicate(f.load(), f.second, true)} {
		if err == nil || !strings.Contains(err.Error(), "one log only") {
			t.Errorf("%s with another policy: %v", name, err)
		}
	}

	data, _ := os.ReadFile(f.path)
	if err := os.WriteFile(f.path, bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	if k := f.load(); k.Allows(f.first) != nil || k.Allows(f.second) == nil || bytes.Count(data, []byte("Signs only")) != 1 {
		t.Errorf("the file is\n%s", data)
	}
	if err := os.WriteFile(f.path, data[:len(data)-9], 0o600); err != nil {
		t.Fatal(err)
	}
	k := f.load()
	if err := errors.Join(dedicate(k, f.first, false), sign(k)); err != nil || k.Allows(f.second) == nil {
		t.Errorf("with the line cut short, the key is free, or cannot sign for its own log: %v", err)
	}
	if mended, _ := os.ReadFile(f.path); !bytes.Contains(mended, []byte(f.first.Hash().String())) {
		t.Error("the line is not written again")
	}
	if err := os.WriteFile(f.path, append(data[:len(data)-9], '?'), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := keys.Load(f.path); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("with the line damaged: %v", err)
	}
}

func TestAKeyOfTheFirstReleaseIsDedicatedAtItsStart(t *testing.T) {
	f := newKeyFile(t)
	if err := dedicate(f.load(), f.first, true); err != nil || f.load().Allows(f.second) == nil {
		t.Errorf("the key is still free: %v", err)
	}
}

func TestAnUnwritableKeyGoesOnWithItsLogAndBeginsNone(t *testing.T) {
	f := newKeyFile(t)
	k := f.load()
	// No mode keeps root out, so the path is taken away.
	if err := os.Remove(f.path); err != nil {
		t.Fatal(err)
	}
	if err := dedicate(k, f.first, false); err == nil || !strings.Contains(err.Error(), f.first.Hash().String()) {
		t.Errorf("a new log: %v", err)
	}
	if err := errors.Join(dedicate(k, f.first, true), sign(k)); err != nil {
		t.Errorf("its own log: %v", err)
	}
}

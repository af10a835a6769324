package operator

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

func TestAnACMEURLThatCAACannotNameStopsTheStart(t *testing.T) {
	const door = "https://acme.example"
	for name, c := range map[string]struct {
		template policy.Policy
		listed   []string
		want     string
	}{
		"nowhere":                   {want: "acme.url"},
		"in a list that is ignored": {policy.Policy{CAAIdentities: []string{"ca.example"}}, []string{door}, "acme.url"},
		// The resolver is the next thing that is wrong.
		"listed":        {listed: []string{door}, want: "resolver"},
		"in the policy": {template: policy.Policy{Operators: []policy.Operator{{ACMEURL: door}}}, want: "resolver"},
	} {
		p, keys := policytest.New(c.template, 4)
		dir := t.TempDir()
		conf := &config.Config{Policy: filepath.Join(dir, "policy.toml"), Keys: filepath.Join(dir, "key"), Data: filepath.Join(dir, "data")}
		conf.Validation.Resolver = "none"
		conf.ACME.URL, conf.Validation.ACMEURLs = door+"/", c.listed
		for _, err := range []error{os.WriteFile(conf.Policy, p.Marshal(), 0o600), keys[0].Save(conf.Keys), datadir.Init(conf.Data, p, 1)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Open(conf, slog.New(slog.DiscardHandler), Parts{}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error about %s", name, err, c.want)
		}
	}
}

func TestTheKeyFileNamesItsLogBeforeTheOperatorsFirstSignature(t *testing.T) {
	ca, dir := policytest.NewCA(policy.Policy{}), t.TempDir()
	ca.Issue()
	conf := &config.Config{Policy: filepath.Join(dir, "policy.toml"), Keys: filepath.Join(dir, "key"), Data: filepath.Join(dir, "data")}
	conf.Validation.Resolver = "127.0.0.1:1"
	logtest.Must(t, errors.Join(os.WriteFile(conf.Policy, ca.Policy.Marshal(), 0o600), policytest.Keys(1, 0).Save(conf.Keys), datadir.Init(conf.Data, ca.Policy, 1)))
	o, err := Open(conf, slog.New(slog.DiscardHandler), Parts{})
	logtest.Must(t, err)
	defer o.dir.Close()

	second, _ := policytest.New(policy.Policy{Capacity: 9}, 7)
	isFree := func() bool {
		k, err := keys.Load(conf.Keys)
		logtest.Must(t, err)
		return k.Allows(second) == nil
	}
	if !isFree() {
		t.Error("keys that have signed nothing are refused to another log")
	}
	_, err = o.keys.Cosign(ca.Policy, ca.Window, time.Now())
	if err != nil || isFree() {
		t.Errorf("after a signature, with error %v, the keys may sign a second log", err)
	}
}

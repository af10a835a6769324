//go:build drill

package drill

import (
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/request"
)

// TestAccountsOutliveTheirDoor follows two accounts of one front door through a key
// change, a deactivation, the death of that door, and damage at two others.
func TestAccountsOutliveTheirDoor(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour)})
	ctx, name := t.Context(), "pinned.test"
	at := func(door int) *acmeclient.Client {
		return must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(door).ACME))
	}
	open, closed := must(at(1).Register(ctx, newKey())), must(at(1).Register(ctx, newKey()))
	check(t, lab.Sites.AddRecord(fmt.Sprintf(`%s CAA 0 issue "%s; accounturi=%s"`, name, sites.CAAIdentity, open.URL)))
	must(closed.Post(ctx, closed.URL, map[string]string{"status": "deactivated"}, nil))
	if _, err := closed.Post(ctx, closed.URL, map[string]string{"status": "deactivated"}, nil); err == nil || !strings.Contains(err.Error(), "is deactivated") {
		t.Errorf("a repeated deactivation gets %v", err)
	}
	former := open.Key
	changeKey(t, open, newKey())

	o := must(open.NewOrder(ctx, name))
	token := must(open.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(open.Key))))))))
	check(t, open.Validate(ctx, o, request.DNS01))
	check(t, open.Finalize(ctx, o, newKey()))
	lab.Operator(1).Kill()

	for n, damage := range map[int]func(file []byte) []byte{
		2: func(file []byte) []byte { return file[:len(file)/2] },
		3: func(file []byte) []byte { return make([]byte, len(file)) },
	} {
		operator := lab.Operator(n)
		check(t, operator.Stop())
		for _, file := range must(filepath.Glob(filepath.Join(operator.Data, "acme", "accounts", "*"))) {
			check(t, os.WriteFile(file, damage(must(os.ReadFile(file))), 0o600))
		}
		doctor := &owner{T: t, lab: lab, dir: t.TempDir()}
		if out, _ := doctor.command(ctx, lab.Lantern, "doctor", "--config", operator.Config).CombinedOutput(); !strings.Contains(string(out), "accounts is damaged") {
			t.Errorf("the doctor of operator %d says:\n%s", n, out)
		}
		check(t, operator.Start())
		check(t, operator.AwaitReady(ctx))
	}

	for door := 2; door <= 4; door++ {
		there := &acmeclient.Order{Status: "processing", URL: strings.Replace(o.URL, lab.Operator(1).URL, lab.Operator(door).URL, 1)}
		open.Client, closed.Client = at(door), at(door)
		must(open.Collect(ctx, there))
		if _, err := closed.NewOrder(ctx, name); err == nil || !strings.Contains(err.Error(), "deactivated") {
			t.Errorf("at operator %d, the deactivated account's order gets %v", door, err)
		}
		for want, key := range map[string]crypto.Signer{"deactivated": closed.Key, "another key": former} {
			r := &request.Request{Batch: lab.Policy.OpenBatch(time.Now()), Method: request.DNS01, Key: spki(newKey()), Names: []string{name}}
			check(t, request.Sign(lab.Policy, key, r))
			_, refusals, err := client.NewOperator(lab.Operator(door).URL, nil).Submit(ctx, r)
			if err = errors.Join(append(refusals, err)...); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("at operator %d, a native request gets %v, and not %q", door, err, want)
			}
		}
	}
}

// An order is acknowledged, its account is deactivated, and every operator stops for nine hours.
func TestADeactivationStopsNoOrderAfterALongOutage(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Hooks: true, Scenario: "consortium = { period = '1h' }"})
	ctx, name, waiter := t.Context(), "closed.test", &owner{T: t, lab: lab}
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
	check(t, a.Validate(ctx, o, request.DNS01))
	check(t, a.Finalize(ctx, o, newKey()))
	must(a.Collect(ctx, o))
	must(a.Post(ctx, a.URL, map[string]string{"status": "deactivated"}, nil))

	all := slices.Collect(lab.Policy.Members().All())
	restart := must(lab.Strike(scenario.Event{Action: scenario.PowerCut, Operators: all}))
	must(lab.Strike(scenario.Event{Action: scenario.ClockOffset, Operators: all, Offset: tomlfile.Duration{Duration: 9 * time.Hour}}))
	check(t, restart())

	var status *api.Status
	waiter.eventually(func() (err error) {
		if status, err = client.NewOperator(lab.Operator(1).URL, nil).Status(ctx, o.Request, 0); err == nil && !status.Settled() {
			err = fmt.Errorf("the request is %v: %v", status.State, status.Verdicts)
		}
		return err
	})
	if status.Certificate == nil {
		t.Errorf("the order was acknowledged, and is %v: %v", status.State, status.Verdicts)
	}
}

func changeKey(t *testing.T, a *acmeclient.Account, to crypto.Signer) {
	check(t, askToChangeKey(t, a, to))
	a.Key = to
}

func askToChangeKey(t *testing.T, a *acmeclient.Account, to crypto.Signer) error {
	options := (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", a.Directory.KeyChange)
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: to}, options))
	inner := must(signer.Sign(must(json.Marshal(map[string]any{"account": a.URL, "oldKey": jose.JSONWebKey{Key: a.Key.Public()}}))))
	_, err := a.Post(t.Context(), a.Directory.KeyChange, json.RawMessage(inner.FullSerialize()), nil)
	return err
}

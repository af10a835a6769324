//go:build drill

package drill

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// The door is one of only five passers. It signs no true window, and counts its own signature all the same.
// docs/threat-model.md states this limit.
func TestALyingDoorCanHandOutACertificateThatDoesNotVerify(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: "liar = [{ operator = 1, lies = ['never-sign'] }]\n" + consortium(4*time.Second)})
	ctx, name := t.Context(), "unsigned.test"
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	response := txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))
	check(t, lab.Sites.AddRecord(response))
	for _, n := range lab.Operators[5:] {
		check(t, n.Stop())
	}
	check(t, a.Validate(ctx, o, request.DNS01))
	check(t, lab.Sites.RemoveRecord(response))
	for _, n := range lab.Operators[5:] {
		check(t, n.Start())
	}
	check(t, a.Finalize(ctx, o, newKey()))
	certificate := must(a.Collect(ctx, o))[0]

	// A period later, an honest operator has every signature that will ever come.
	time.Sleep(lab.Policy.Period)
	browser := verify.New(lab.Policy)
	check(t, browser.Update(must(must(logclient.New(lab.Operator(2).URL, lab.Policy, http.DefaultClient)).View(ctx))))
	if browser.Verify(certificate, name, time.Now()) == nil {
		t.Error("a certificate that only four of its validators have signed verifies")
	}
}

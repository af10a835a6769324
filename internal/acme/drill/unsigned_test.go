//go:build drill

package drill

import (
	"bytes"
	"encoding/pem"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// docs/design/threat-model.md states this limit.
func TestALyingDoorCanHandOutACertificateThatDoesNotVerify(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour)})
	takeOver(t, lab.Operator(1), operator.Parts{Public: spoilCertificates})
	o := newOwner(t, lab, 1, "spoilt.test")
	_, run := certbot(o)
	if out, err := o.command(t.Context(), lab.Lantern, "verify", "--policy", lab.PolicyPath, "--name", o.name, run(false)).CombinedOutput(); err == nil {
		t.Errorf("it verifies: %s", out)
	}
}

// spoilCertificates alters the proof of each that a front door serves.
func spoilCertificates(door http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/acme/cert") {
			door.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		door.ServeHTTP(answer, r)
		leaf, rest := pem.Decode(answer.Body.Bytes())
		proof := must(mtc.ParseCertificate(leaf.Bytes)).Proof[0]
		leaf.Bytes[bytes.Index(leaf.Bytes, proof[:])] ^= 1
		maps.Copy(w.Header(), answer.Header())
		_, _ = w.Write(append(pem.EncodeToMemory(leaf), rest...))
	})
}

// One of only five passers says yes, and signs nothing.
func TestAnOrderWithAShortEntryStaysProcessing(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: "liar = [{ operator = 5, lies = ['never-sign'] }]\n" + consortium(time.Hour) + "timeout = '5s'"})
	ctx, name := t.Context(), "unsigned.test"
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
	check(t, errors.Join(lab.Sites.BreakResolver(6, true), lab.Sites.BreakResolver(7, true)))
	check(t, a.Validate(ctx, o, request.DNS01))
	check(t, a.Finalize(ctx, o, newKey()))
	status := must(client.NewOperator(lab.Operator(2).URL, nil).Status(ctx, o.Request, 0))
	if o.Status != "processing" || status.Certificate != nil || !status.MissingSigners.Has(5) {
		t.Errorf("the order is %s, and its request %v without the signatures of %v", o.Status, status.State, status.MissingSigners)
	}
	must(a.Post(ctx, a.URL, map[string]string{"status": "deactivated"}, nil))
	status = must(client.NewOperator(lab.Operator(1).URL, nil).Status(ctx, o.Request, 0))
	if status.LastChancePassed || !status.MissingSigners.Has(5) { // Its entry may still be mended.
		t.Errorf("once its account is deactivated, it says: %s", status.Detail)
	}
}

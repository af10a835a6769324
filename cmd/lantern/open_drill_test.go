//go:build drill

package main

import (
	"context"
	"crypto"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/cli/decision"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// A visit is an owner's, or a reader's, to a cluster with one mirror.
type visit struct {
	*testing.T
	*rig.Rig
	ctx     context.Context
	client  *client.Client
	account crypto.Signer
}

func newVisit(t *testing.T, period string) *visit {
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { mirrors = 1, period = "` + period + `" }`})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	return &visit{t, lab, ctx, client.New(lab.Policy, client.Options{}), issuertest.NewKey()}
}

func (v *visit) Method() request.Method                           { return request.DNS01 }
func (v *visit) Remove(context.Context, []client.Challenge) error { return nil }

func (v *visit) Present(_ context.Context, challenges []client.Challenge) error {
	return v.Sites.AddRecord(fmt.Sprintf("_acme-challenge.%s TXT %q", challenges[0].Name, request.TXTValue(challenges[0].KeyAuthorization)))
}

func (v *visit) obtain(name string, key crypto.Signer) ([]byte, error) {
	r := &request.Request{Batch: v.Policy.OpenBatch(time.Now()), Method: v.Method(), Key: issuertest.SPKI(key), Names: []string{name}}
	logtest.Must(v, request.Sign(v.Policy, v.account, r))
	return v.client.Obtain(v.ctx, client.Order{Request: r, Solver: v, Account: v.account, Operator: 1})
}

func (v *visit) issue(name string, key crypto.Signer) ([]byte, *mtc.Certificate) {
	v.Helper()
	der, err := v.obtain(name, key)
	logtest.Must(v, err)
	c, err := mtc.ParseCertificate(der)
	logtest.Must(v, err)
	return der, c
}

func (v *visit) await(try func() error) {
	v.Helper()
	var err error
	if !pace.Poll(v.ctx, 200*time.Millisecond, func() bool { err = try(); return err == nil }) {
		v.Fatal(err)
	}
}

func (v *visit) awaitPage(url, text string) {
	v.Helper()
	v.await(func() error {
		answer, err := http.Get(url)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if page, _ := io.ReadAll(answer.Body); !strings.Contains(string(page), text) {
			return fmt.Errorf("%s lacks %q", url, text)
		}
		return nil
	})
}

func TestTheOpenBatchIsReadAndRevoked(t *testing.T) {
	v, key := newVisit(t, "1h"), issuertest.NewKey()
	der, stolen := v.issue("stolen.test", key)
	_, misissued := v.issue("misissued.test", issuertest.NewKey())
	operator, mirror := v.Operator(1), v.MirrorURLs()[0]
	t.Chdir(t.TempDir())
	saveFiles(t, map[string][]byte{"cert.pem": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})})
	expectRun(t, "verify --policy "+v.PolicyPath+" cert.pem", true, "Valid for stolen.test")
	expectRun(t, "rebuild --standalone --policy "+v.PolicyPath+" --key cert.pem", true, "It is for stolen.test")
	for _, source := range []string{operator.URL, mirror} {
		v.awaitPage(source+"/?q=misissued.test", fmt.Sprintf("?entry=%d", misissued.Index))
		expectRun(t, "watch --policy "+v.PolicyPath+" --source "+source+" stolen.test", true, fmt.Sprint("entry ", stolen.Index))
	}
	v.awaitPage(operator.URL+day.Path, `"waits":{"`)
	expectRun(t, "audit --policy "+v.PolicyPath+" "+operator.URL+" "+mirror, true, "ok")

	ctx, acknowledged := context.WithCancel(v.ctx)
	defer acknowledged()
	_, _ = v.client.Revoke(ctx, client.Revocation{Certificate: der, Signer: key, Compromised: true, Acknowledged: func(client.Ack) { acknowledged() }})
	v.awaitPage(fmt.Sprintf("%s/?entry=%d", operator.URL, stolen.Index), "Revoked")
	if _, err := v.obtain("again.test", key); err == nil || !strings.Contains(err.Error(), "compromised") {
		t.Errorf("a request for the listed key: %v", err)
	}

	d, err := decision.Draft{Data: operator.Data, Indexes: []string{fmt.Sprint(misissued.Index)}, Notes: io.Discard}.Make(v.Policy)
	logtest.Must(t, err)
	for i, k := range v.Keys[:v.Policy.Quorum] {
		logtest.Must(t, d.Approve(v.Policy, i+1, k.Cosign))
	}
	ctx, acknowledged = context.WithCancel(v.ctx)
	defer acknowledged()
	_, _ = v.client.Enact(ctx, d, func(client.Ack) { acknowledged() })
	v.awaitPage(fmt.Sprintf("%s/?entry=%d", operator.URL, misissued.Index), "Revoked")
}

func TestTheCompactFormOutlivesOneOfItsFiveValidators(t *testing.T) {
	v := newVisit(t, "8s")
	v.Operator(6).Kill()
	v.Operator(7).Kill()
	var standalone []byte
	for try := 0; ; try++ { // until the validator has died before the close
		der, c := v.issue(fmt.Sprintf("site%d.test", try), issuertest.NewKey())
		v.Operator(5).Kill()
		if batch, _ := v.Policy.BatchOfValidity(c.NotBefore, c.NotAfter); time.Now().Before(v.Policy.Close(batch)) {
			standalone = der
			break
		}
		logtest.Must(t, v.Operator(5).Start())
	}
	v.Operator(1).Kill() // Its front door goes too.
	logtest.Must(t, errors.Join(v.Operator(6).Start(), v.Operator(7).Start()))

	for _, source := range []string{v.Operator(2).URL, v.Operator(7).URL, v.MirrorURLs()[0]} {
		only := mtctls.Options{Sources: []string{source}}
		builder, err := mtctls.NewBuilder(v.Policy, only)
		logtest.Must(t, err)
		party, err := mtctls.NewUpdater(v.Policy, only)
		logtest.Must(t, err)
		v.await(func() error {
			compact, err := builder.Compact(v.ctx, standalone)
			if err := errors.Join(err, party.Refresh(v.ctx)); err != nil {
				return fmt.Errorf("from %s: %w", source, err)
			}
			if verify.New(v.Policy).Verify(compact, "", time.Now()) == nil || party.Verifier().View()[0].Signers().Has(5) {
				t.Fatal("it needs no window, or the dead validator has signed one")
			}
			return party.Verifier().Verify(compact, "", time.Now())
		})
	}
}

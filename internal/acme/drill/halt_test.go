//go:build drill

package drill

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// awaitText waits until a URL answers with a status, and all the texts.
func (o *owner) awaitText(url string, status int, texts ...string) {
	o.Helper()
	o.eventually(func() error {
		answer, err := http.Get(url)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		for _, text := range texts {
			if answer.StatusCode != status || !strings.Contains(string(body), text) {
				return fmt.Errorf("%s answers %d, and may lack %q: %.3000s", url, answer.StatusCode, text, body)
			}
		}
		return nil
	})
}

func TestThreeHaltsStopNewCertificatesAndNothingElse(t *testing.T) {
	t.Parallel()
	const reason = `Looking into <b>"http-01"</b>`
	lab := startLab(t, labtest.Options{Scenario: consortium(10 * time.Second)})
	ctx, site := t.Context(), newOwner(t, lab, 1, "native.test")
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
	begin := func(name string) *acmeclient.Order {
		o := must(a.NewOrder(ctx, name))
		token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
		check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
		return o
	}
	finish := func(o *acmeclient.Order) *mtc.Certificate {
		check(t, a.Validate(ctx, o, request.DNS01))
		check(t, a.Finalize(ctx, o, newKey()))
		return must(mtc.ParseCertificate(must(a.Collect(ctx, o))[0]))
	}
	says := func(ok bool, want string, args ...string) {
		t.Helper()
		began := time.Now()
		out, err := site.command(ctx, lab.Lantern, args...).CombinedOutput()
		if t.Logf("%v took %v:\n%s", args, time.Since(began), out); (err == nil) != ok || !strings.Contains(string(out), want) {
			t.Errorf("%v ends with %v, and should say %q", args, err, want)
		}
	}
	halt := func(n int, want string) {
		says(true, want, "halt", "--config", lab.Operator(n).Config, "--reason", reason)
	}
	native := func(out string) []string {
		return []string{"request", "--policy", lab.PolicyPath, "--operator", "1", "--standalone", site.address(), "--out", out, site.name}
	}

	// Two halts stop nobody, even at their own doors.
	says(false, "one line", "halt", "--config", lab.Operator(1).Config, "--reason", "two\nlines")
	halt(1, "Operator 1 has halted")
	halt(2, "Operator 2 has halted")
	first := begin("two.test")
	if c := finish(first); policy.Set(c.Validators) != policy.Set(0).With(3).With(4).With(5).With(6).With(7) {
		t.Errorf("with 1 and 2 halted, the validators are %v", c.Validators)
	}
	says(true, "", native("first")...)
	says(true, "operator 2 has halted", "status", "--policy", lab.PolicyPath)

	// The third halts while it is stopped, with one order ready and another pending.
	ready, pending := begin("ready.test"), begin("pending.test")
	check(t, a.Validate(ctx, ready, request.DNS01))
	check(t, lab.Operator(3).Stop())
	halt(3, "holds from its next start")
	check(t, lab.Operator(3).Start())
	lab.Operator(2).Kill()
	check(t, lab.Operator(2).Start())
	site.awaitText(lab.Operator(1).Admin+"/metrics", http.StatusOK, "lantern_halted_operators 3", `lantern_halted{operator="3",reason="Looking`, "lantern_spare_operators -1")
	for n := 1; n <= 7; n++ {
		site.awaitText(lab.Operator(n).URL+"/v1/health", http.StatusOK, "Looking into")
		site.awaitText(lab.Operator(n).URL+"/acme/health", http.StatusOK, "ok")
	}
	_, refused := a.NewOrder(ctx, "late.test")
	for _, err := range []error{refused, a.Finalize(ctx, ready, newKey())} {
		p, _ := errors.AsType[*acmeclient.Problem](err)
		if p == nil || p.Status != http.StatusServiceUnavailable || p.RetryAfter < 30*time.Second || !strings.Contains(p.Detail, fmt.Sprintf("have halted: %q", reason)) {
			t.Errorf("in a halt, a client gets %#v", err)
		}
	}
	check(t, a.Validate(ctx, pending, request.DNS01))
	says(false, "issuance is halted", append(native("second"), "--timeout", "3s")...)
	says(false, "issuance is halted", "status", "--policy", lab.PolicyPath)
	if out, _ := site.command(ctx, lab.Lantern, "doctor", "--quick", "--config", lab.Operator(5).Config).CombinedOutput(); !strings.Contains(string(out), "have halted") {
		t.Errorf("doctor says:\n%s", out)
	}
	site.awaitText(lab.Operator(5).URL, http.StatusOK, "Issuance is halted", "Operator 3 has halted", "&lt;b&gt;")

	// Downloads, key changes, revocation by a challenge, and closes go on.
	entry := must(mtc.ParseCertificate(must(a.Collect(ctx, first))[0])).Index
	changeKey(t, must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey())), newKey())
	victim := newOwner(t, lab, 1, "two.test")
	says(true, "has revoked certificate", "revoke", "--policy", lab.PolicyPath, "--entry", fmt.Sprint(entry), "--standalone", victim.address())
	says(true, "two.test  dns-01  passed", "explain", "--config", lab.Operator(4).Config, "--entry", fmt.Sprint(entry))
	if check(t, a.Poll(ctx, ready)); ready.Status != "ready" {
		t.Errorf("the order that was ready is %s", ready.Status)
	}

	// One resume lets new orders through. No check from before the halt or during it counts.
	resume := func(n int) {
		says(true, "has resumed", "resume", "--config", lab.Operator(n).Config)
		site.awaitText(lab.Operator(1).Admin+"/metrics", http.StatusOK, fmt.Sprint("lantern_halted_operators ", n-1))
	}
	resume(3)
	finish(begin("after.test"))
	resume(2)
	resume(1)
	site.awaitText(lab.Operator(1).Admin+"/metrics", http.StatusOK, "lantern_certificate_seconds_count 3")
	for _, o := range []*acmeclient.Order{ready, pending} {
		err := a.Finalize(ctx, o, newKey())
		if p, _ := errors.AsType[*acmeclient.Problem](err); p == nil || p.Status == http.StatusServiceUnavailable || !strings.Contains(p.Detail, "has resumed from a halt") {
			t.Errorf("an order that was checked before the resume gets %v", err)
		}
		t.Log(err)
	}
	says(true, "", native("third")...)
}

func TestANativeRequestIsCheckedAgainAfterAResume(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Minute)})
	ctx, site, webroot := t.Context(), newOwner(t, lab, 1, "native.test"), t.TempDir()
	var visits atomic.Int64
	halted := make(chan struct{})
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		visits.Add(1)
		<-halted
		http.FileServer(http.Dir(webroot)).ServeHTTP(w, r)
	})}
	listener := must(net.Listen("tcp", site.address()))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	atThree := func(args ...string) {
		for n := 1; n <= 3; n++ {
			check(t, site.command(ctx, lab.Lantern, append(args, "--config", lab.Operator(n).Config)...).Run())
		}
	}

	owner := site.command(ctx, lab.Lantern, "request", "--policy", lab.PolicyPath, "--operator", "4", "--webroot", webroot, site.name)
	check(t, owner.Start())
	t.Cleanup(func() { _ = owner.Wait() })
	site.eventually(func() error {
		if visits.Load() < 7 {
			return errors.New("not every operator has begun its check")
		}
		return nil
	})
	atThree("halt", "--reason", "a drill")
	close(halted)
	time.Sleep(time.Second) // The checks must have begun in an earlier second than the resume.
	before := visits.Load()
	atThree("resume")
	site.awaitText(lab.Operator(4).Admin+"/metrics", http.StatusOK, "lantern_certificate_seconds_count 1")
	if visits.Load() == before {
		t.Error("the certificate rests only on checks from before the halt")
	}
}

//go:build drill

package rig_test

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// goodRequest returns a request whose dns-01 record is up.
func goodRequest(t *testing.T, lab *rig.Rig, name string) *request.Request {
	_, account, _ := ed25519.GenerateKey(nil)
	subject, _, _ := ed25519.GenerateKey(nil)
	spki := must(x509.MarshalPKIXPublicKey(subject))(t)
	r := must(client.New(lab.Policy, client.Options{}).NewRequest(account.Public(), spki, request.DNS01, name))(t)
	check(t, request.Sign(lab.Policy, account, r))
	challenge := must(client.Challenges(lab.Policy, r))(t)[0]
	check(t, lab.Sites.AddRecord("_acme-challenge."+name+". TXT "+request.TXTValue(challenge.KeyAuthorization)))
	return r
}

func published(t *testing.T, n *cluster.Node) uint64 { return must(n.Health(t.Context()))(t).Published }

func TestWithThreeDownNothingIsAcknowledgedOrPublished(t *testing.T) {
	// The request must outlive the outage, or its owner gives up before three periods are over.
	lab := labtest.Start(t, labtest.Options{Scenario: "[consortium]\nperiod = '2s'\nlifetime = 12"})
	owner := client.New(lab.Policy, client.Options{})
	pace.Until(t.Context(), lab.Policy.Close(0).Add(time.Second))
	before := goodRequest(t, lab, "before.test")
	check(t, owner.Submit(within(t, 10*time.Second), 1, before)[0].Err)
	undo := must(lab.Strike(scenario.Event{Action: scenario.Kill, Operators: []int{5, 6, 7}}))(t)
	last := lab.Policy.OpenBatch(time.Now())

	during := goodRequest(t, lab, "during.test")
	if ack := owner.Submit(within(t, 3*lab.Policy.Period), 1, during)[0]; ack.Err == nil {
		t.Errorf("operator %d acknowledged a request", ack.Operator)
	}
	for _, n := range lab.Operators[:4] {
		if got := published(t, n); got > last {
			t.Errorf("%s has published %d windows, but three were down before batch %d closed", n.Name, got, last)
		}
	}

	check(t, undo())
	ctx := within(t, time.Minute)
	check(t, owner.Submit(ctx, 1, during)[0].Err)
	for _, outcome := range owner.Wait(ctx, before, during) {
		check(t, outcome.Err)
	}
}

// Three peers could all have missed what the operator once promised or signed.
func TestAnEmptyDiskStaysSilentUntilFourPeersAnswer(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: "[consortium]\nperiod = '2s'"})
	owner, r := client.New(lab.Policy, client.Options{}), goodRequest(t, lab, "shop.test")
	check(t, owner.Submit(within(t, 10*time.Second), 1, r)[0].Err)
	for _, n := range lab.Operators[4:] {
		n.Kill()
	}
	check(t, must(lab.Strike(scenario.Event{Action: scenario.EmptyDisk, Operators: []int{1}}))(t)())

	forgetful, answers := client.NewOperator(lab.Operator(1).URL, nil), 0
	pace.Poll(within(t, 2*lab.Policy.Period), 50*time.Millisecond, func() bool {
		health, err := forgetful.Health(t.Context())
		if err != nil {
			return false // It is not listening yet.
		}
		answers++
		// A signed slice proves itself, whoever passed it on. Nothing else may be said.
		for _, id := range []request.ID{r.ID(lab.Policy), {1}} {
			status, err := forgetful.Status(t.Context(), id, 0)
			_, later := errors.AsType[*api.RetryError](err)
			if proven := err == nil && status.ID == r.ID(lab.Policy) && status.State == api.Included; !later && !proven || !health.Recovering {
				t.Fatalf("with three peers, recovering is %v and the status is %+v: %v", health.Recovering, status, err)
			}
		}
		return false
	})
	if answers == 0 {
		t.Fatal("it never answered")
	}

	check(t, lab.Operator(5).Start()) // Operator 1 is now the fifth that all are waiting for.
	ctx := within(t, time.Minute)
	check(t, lab.Operator(1).AwaitReady(ctx))
	check(t, owner.Wait(ctx, r)[0].Err)
}

func TestLiarsLeaveEvidenceAndTheHonestDoNot(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `
liar = [{ operator = 1, lies = ["equivocate"] }, { operator = 6, lies = ["equivocate", "split-verdicts"] }]
consortium = { period = "3s", lifetime = 40 }
load = { sizes = [50, 50] }`})
	check(t, must(lab.Drive(t.Context()))(t).Err())
	// A liar splits about half of its proposals, and has a turn only if there is something to order.
	ctx, owner, liars := within(t, 3*time.Minute), client.New(lab.Policy, client.Options{}), policy.Set(0).With(1).With(6)
	var accused policy.Set
	for i := 0; accused&liars != liars && ctx.Err() == nil; i++ {
		check(t, owner.Submit(ctx, 2, goodRequest(t, lab, fmt.Sprintf("site%d.test", i)))[0].Err)
		for _, n := range lab.Operators {
			for _, proof := range must(client.NewOperator(n.URL, nil).Evidence(t.Context()))(t) {
				accused |= must(evidence.Check(lab.Policy, message.NewVerifier(), proof))(t).Operators
			}
		}
	}
	if accused != liars {
		t.Errorf("there is evidence against %v, and the liars are 1 and 6", accused)
	}
}

func TestARunFailsIfItsFaultsNeverHappen(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `
event = [{ action = "kill", operators = [1], batch = 500 }]
liar = [{ operator = 2, lies = ["flood"], batches = [500] }]
consortium = { period = "1s" }
load = { sizes = [1] }`})
	v := must(lab.Drive(t.Context()))(t).Violations
	if len(v) != 1 || v[0].Rule != judge.IncompleteTrial || v[0].Count != 2 {
		t.Errorf("violations: %+v", v)
	}
}

func TestOwnersUseTLSAcrossTheCloseOfAnHour(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `
consortium = { operators = 4, period = "1h", tls = true, workers = 1, mirrors = 1 }
load = { sizes = [10, 10], around = "3s", acme = 0.7, clients = { certbot = 1, lego = 1, caddy = 1, dehydrated = 1 } }`})
	report := must(lab.Drive(t.Context()))(t)
	if report.Err() != nil || report.Wait.Count != 20 || len(report.Batches) != 1 || !strings.HasPrefix(lab.Policy.Operator(1).URL, "https:") {
		t.Errorf("report: %+v", report)
	}
}

// Loopback addresses stand in for machines. One of them stops and starts again.
func TestMachines(t *testing.T) {
	const text = `
event = [
  { action = "power-cut", leader = true, batch = 0, when = "proposed", for = "500ms" },
  { action = "broken-resolver", operators = [1], batch = 1, for = "1s" },
  { action = "partition", operators = [2], batch = 2, for = "1s" },
]
liar = [{ operator = 3, lies = ["claim-checks"] }]
consortium = { period = "3s", mirrors = 1, history = 5, history_entries = 10 }
load = { sizes = [100], batches = 4 }`
	hosts := strings.Fields("127.0.0.2 127.0.0.3 127.0.0.4 127.0.0.5 127.0.0.6 127.0.0.7 127.0.0.8")
	var ports process.Ports
	defer ports.Close()
	machines := rig.Machines{
		Placement: cluster.Placement{Operators: hosts, Mirrors: hosts[:1], Port: must(ports.ReserveBlock(t.Context(), rig.PortsUsed))(t)},
		Sites:     hosts[1:3], Load: hosts[3:5], Processes: 1,
	}
	dir := t.TempDir()
	o := cluster.Options{
		Lantern: must(process.Find(t.Context(), "lantern", dir))(t),
		Lab:     must(process.Find(t.Context(), "lantern-lab", dir))(t),
		Start:   time.Now().Add(3 * time.Second).Truncate(time.Second),
	}
	run := func(ctx context.Context, host string) *judge.Report {
		m, o := machines, o
		m.Here, o.Dir = host, filepath.Join(dir, host)
		s, _ := scenario.Parse([]byte(text))
		report, err := m.Run(ctx, s, rig.Options{Options: o, Progress: t.Output()})
		if err != nil {
			t.Errorf("%s: %v", host, err)
		}
		return report
	}
	must(scenario.Parse([]byte(text)))(t)

	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	for _, host := range slices.Concat(hosts[:3], hosts[4:6]) {
		others.Go(func() { run(ctx, host) })
	}
	others.Go(func() {
		firstLife, cancel := context.WithDeadline(ctx, o.Start.Add(10*time.Second))
		defer cancel()
		run(firstLife, hosts[6])
		run(ctx, hosts[6])
	})
	report := run(ctx, hosts[3])
	stop()
	others.Wait()
	if report == nil || report.Err() != nil || report.Issued != 400 || len(report.Operators) != 7 {
		t.Errorf("report: %+v", report)
	}
}

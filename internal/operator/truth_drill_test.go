//go:build drill

package operator_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// awaitAnswer waits until a URL answers with a status and some text.
func awaitAnswer(t *testing.T, url string, code int, text string) {
	t.Helper()
	var body []byte
	for range 200 {
		if resp, err := http.Get(url); err == nil {
			body, _ = io.ReadAll(resp.Body)
			if resp.Body.Close(); resp.StatusCode == code && strings.Contains(string(body), text) {
				return
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatalf("%s never answers %d with %q; its last answer is: %.12000s", url, code, text, body)
}

// The period is an hour, so that no batch is late.
func TestStatusPagesSeeTheQuorumGo(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1h', cores = 1, mirrors = 1 }"})
	for down, headline := range []string{"Issuing normally", "1 more can be lost", "no operator to spare", "Issuance has stopped"} {
		if down > 0 {
			lab.Operator(8 - down).Kill()
		}
		began := time.Now()
		for _, n := range []*cluster.Node{lab.Operator(1), lab.Mirrors[0]} {
			awaitAnswer(t, n.URL, http.StatusOK, headline)
			t.Logf("%s says %q after %v", n.Name, headline, time.Since(began).Round(100*time.Millisecond))
		}
	}
	// An operator that cannot finish a batch says so itself.
	survivor := lab.Operator(1)
	const why = "it is in touch with 3 peers that take part"
	awaitAnswer(t, survivor.URL+api.PathHealth, http.StatusServiceUnavailable, why)
	awaitAnswer(t, survivor.Admin+"/metrics", http.StatusOK, `lantern_unhealthy{fault="isolated"} 1`)
	for _, command := range []string{"status", "doctor"} {
		if out, err := exec.Command(lab.Lantern, command, "--config", survivor.Config).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
			t.Errorf("%s ends with %v, and must say why:\n%s", command, err, out)
		}
	}
}

func TestOperatorThatCannotDoItsPartIsNotHealthy(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1h', cores = 1 }"})
	for _, n := range lab.Operators {
		awaitAnswer(t, n.URL+api.PathHealth, http.StatusOK, "")
	}
	observations := filepath.Join(lab.Operator(2).Data, "observations")
	must(t, os.RemoveAll(observations))
	must(t, os.WriteFile(observations, nil, 0o600)) // no yes can be stored

	for i := range 8 { // so that operator 2 comes to check one
		submit(t, lab, fmt.Sprintf("site%d.test", i))
	}
	awaitAnswer(t, lab.Operator(2).URL+api.PathHealth, http.StatusServiceUnavailable, "its own disk is failing")
	for _, n := range []*cluster.Node{lab.Operator(3), lab.Operator(4)} {
		accounts := filepath.Join(n.Data, "acme", "accounts")
		must(t, n.Stop())
		must(t, os.RemoveAll(accounts))
		must(t, os.Symlink("accounts", accounts)) // a loop, which can never be opened
		must(t, n.Start())
		awaitAnswer(t, n.URL+api.PathHealth, http.StatusServiceUnavailable, "its own account service is failing")
	}
	awaitAnswer(t, lab.Operator(1).URL, http.StatusOK, "Operators 2, 3, 4 are failing")
	if out, err := exec.Command(lab.Lantern, "status", "--policy", lab.PolicyPath).CombinedOutput(); err == nil {
		t.Errorf("lantern status finds nothing wrong:\n%s", out)
	}
}

func TestMissingFoldersComeBack(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1s', lifetime = 30, cores = 1 }"})
	id, victim := submit(t, lab, "missing.test"), lab.Operator(1)
	issued := awaitCompact(t, lab, 1, id)
	must(t, victim.Stop())
	for _, folder := range []string{"log", "acme", "observations", "recent", "requests", "endings"} {
		must(t, os.RemoveAll(filepath.Join(victim.Data, folder)))
	}
	must(t, victim.Start())
	awaitAnswer(t, victim.URL+api.PathHealth, http.StatusOK, "")
	if got := awaitCompact(t, lab, 1, id); string(got.Certificate) != string(issued.Certificate) {
		t.Errorf("without its folders the status is %+v", got)
	}
}

func TestDamageIsNamedAndMended(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1s', lifetime = 3, cores = 1 }"})
	id, victim := submit(t, lab, "damage.test"), lab.Operator(1)
	issued := awaitCompact(t, lab, 1, id)
	awaitAnswer(t, victim.URL+api.WindowPath(id.Batch()+9), http.StatusOK, "") // It is no longer among the recent.
	awaitAnswer(t, victim.URL+"/?q=damage.test", http.StatusOK, "?entry=")

	must(t, victim.Stop())
	lists, _ := filepath.Glob(filepath.Join(victim.Data, "requests", "*"))
	names, _ := filepath.Glob(filepath.Join(victim.Data, "names", "*"))
	format, accounts := filepath.Join(victim.Data, "log", "format"), filepath.Join(victim.Data, "acme", "accounts")
	records, _ := filepath.Glob(filepath.Join(accounts, "*"))
	for _, path := range slices.Concat(names, lists, records, []string{format}) {
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, make([]byte, len(data)), 0o600))
	}
	report, _ := exec.Command(lab.Lantern, "doctor", "--config", victim.Config).CombinedOutput() // It exits with 1.
	for _, path := range []string{format, accounts, filepath.Join(victim.Data, "requests")} {
		if !strings.Contains(string(report), path) {
			t.Errorf("doctor does not name %s:\n%s", path, report)
		}
	}

	must(t, victim.Start())
	if got := awaitCompact(t, lab, 1, id); string(got.Certificate) != string(issued.Certificate) {
		t.Errorf("after the damage the status is %+v", got)
	}
	awaitAnswer(t, victim.URL+"/?q=damage.test", http.StatusOK, "?entry=")
	awaitAnswer(t, victim.URL+api.PathHealth, http.StatusOK, "")
	if log := victim.LogTail(1000); !strings.Contains(log, "moved the index of requests aside") {
		t.Errorf("the damage is not logged:\n%s", log)
	}
}

// The period is an hour, so that no window records the amendment.
func TestStatusPagesTellOfASubmittedAmendment(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1h', cores = 1, mirrors = 1 }"})
	next := lab.Policy.Edit()
	next.Operators[2].Name = "Third"
	a, err := lab.Policy.Draft(next, time.Now().Add(24*time.Hour).Truncate(time.Second))
	must(t, err)
	for _, n := range lab.Operators[:lab.Policy.Quorum] {
		c, err := config.Load(n.Config)
		must(t, err)
		id, err := c.Identity()
		must(t, err)
		a, err = a.Approve(lab.Policy, id.Number, id.Keys.Cosign)
		must(t, err)
	}
	for _, n := range lab.Operators {
		awaitAnswer(t, n.URL+api.PathHealth, http.StatusOK, "")
		must(t, client.NewOperator(n.URL, http.DefaultClient).Amend(t.Context(), a))
	}
	for _, text := range []string{"Amendment 1 is submitted", "to Third."} {
		awaitAnswer(t, lab.Mirrors[0].URL, http.StatusOK, text)
	}
}

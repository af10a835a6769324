//go:build drill

package operator_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/request"
)

// awaitAudited fails if a source serves anything wrong, and waits until it lacks nothing.
func awaitAudited(t *testing.T, lab *rig.Rig, n *cluster.Node) {
	t.Helper()
	logtest.Eventually(t, n.Name+" passes an audit", func() bool {
		results, err := audit.Run(t.Context(), audit.Options{Policy: lab.Policy, Sources: []string{n.URL}, References: []string{lab.Operator(2).URL}, Grace: 5 * time.Second})
		if must(t, err); results[0].Verdict == audit.Wrong {
			t.Fatal(results[0].Reason)
		}
		return results[0].Verdict == audit.OK
	})
}

// harmEach deletes, cuts and ages the first and last file of each pattern in turn, while a node is stopped.
// A short run does one of the three to each.
func harmEach(t *testing.T, n *cluster.Node, backup string, patterns []string, check func()) {
	harms := []func(path string, size int64) error{
		func(path string, _ int64) error { return os.Remove(path) },
		func(path string, size int64) error { return os.Truncate(path, size/2) },
		func(path string, _ int64) error {
			old, err := os.ReadFile(backup + strings.TrimPrefix(path, n.Data))
			if errors.Is(err, os.ErrNotExist) {
				return os.Remove(path)
			}
			return errors.Join(err, os.WriteFile(path, old, 0o600))
		},
	}
	for i := range 2 * len(patterns) {
		for kind, harm := range harms {
			if testing.Short() && kind != i%len(harms) {
				continue
			}
			must(t, n.Stop())
			files, _ := filepath.Glob(filepath.Join(n.Data, patterns[i/2]))
			if len(files) > 0 { // or it is made only when it is next needed
				path := files[i%2*(len(files)-1)]
				t.Logf("harm %d to %s", kind, path)
				info, err := os.Stat(path)
				must(t, err)
				must(t, harm(path, info.Size()))
			}
			must(t, n.Start())
			check()
		}
	}
}

func TestNoOneFileMakesAnAnswerWrong(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '4s', lifetime = 30, cores = 1, mirrors = 1 }"})
	victim, mirror := lab.Operator(1), lab.Mirrors[0]
	issued, backups := map[request.ID]*api.Status{}, map[*cluster.Node]string{}
	for i := range 2 {
		id := submit(t, lab, fmt.Sprintf("site%d.test", i))
		issued[id] = awaitCompact(t, lab, 1, id)
		for _, n := range []*cluster.Node{victim, mirror} {
			if awaitAudited(t, lab, n); backups[n] == "" {
				backups[n] = t.TempDir()
				must(t, errors.Join(n.Stop(), os.CopyFS(backups[n], os.DirFS(n.Data)), n.Start()))
			}
		}
	}
	ofLog := []string{"format", "cosignatures", "slices", "windows/*", "batches/*", "edges/*", "open/*"}
	patterns := []string{"requests/*", "recent/*", "names/*", "acme/accounts/*.log", "acme/accounts/MANIFEST-*", "acme/orders/*.log", "acme/orders/*.sst", "acme/orders/MANIFEST-*", "acme/orders/marker.*"}
	for _, pattern := range ofLog {
		patterns = append(patterns, "log/"+pattern)
	}
	harmEach(t, victim, backups[victim], patterns, func() {
		for id, first := range issued {
			if got := awaitCompact(t, lab, 1, id); !sameIssuance(got, first) {
				t.Fatalf("the status is %+v", got)
			}
		}
		awaitAudited(t, lab, victim)
	})
	harmEach(t, mirror, backups[mirror], append(ofLog, "names/*"), func() { awaitAudited(t, lab, mirror) })
}

func TestAWatchFindsAnOpenEntryAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '1h', cores = 1 }"})
	awaitOutcome(t, lab, 1, submit(t, lab, "open.test"))
	for _, n := range lab.Operators {
		must(t, errors.Join(n.Stop(), n.Start()))
		awaitAnswer(t, n.URL+api.PathHealth, http.StatusOK, "")
	}
	logtest.Eventually(t, "a watch reaches the log's end", func() bool {
		out, err := exec.Command(lab.Lantern, "watch", "--policy", lab.PolicyPath, "open.test").CombinedOutput()
		if err == nil && !strings.Contains(string(out), `"open.test"`) {
			t.Fatalf("it misses the entry:\n%s", out)
		}
		return err == nil
	})
}

func TestNoNumberInAPublicRouteIsTooExtreme(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '2s', lifetime = 30, cores = 1, mirrors = 1 }"})
	id := submit(t, lab, "extreme.test")
	awaitCompact(t, lab, 1, id)
	routes := strings.Fields(`/v1/origins/N /v1/windows/N /v1/amendments/N /v1/slice?after=N /v1/update?have=N-62 /v1/update?have=0-N
		/v1/batches/N/outline /v1/batches/N/edge /v1/batches/N/revocations /v1/batches/N/bundles
		/v1/batches/B/bundles?from=N /v1/batches/B/bundles?count=N /v1/batches/B/bundles?from=1&count=N /v1/batches/B/revocations?from=N
		/v1/tip?wait=N /v1/view?wait=N /1/checkpoint?wait=N /v1/names/N /v1/requests/N /v1/requests/I?wait=N
		/1/tile/N/000 /1/tile/N/000.p/1 /1/tile/0/N /1/tile/0/000.p/N /1/tile/entries/N /1/tile/entries/001.p/N
		/?q=N /?entry=N /?batch=N /?before=N /acme/order/N /acme/renewal-info/N.N`)
	numbers := strings.Fields(`-1 0 7 8 63 64 255 256 257 2147483647 2147483648 4294967295 4294967296 281474976710655 281474976710656
		9223372036854775807 9223372036854775808 18446744073709551614 18446744073709551615 18446744073709551616
		x072/x057/x594/x037/x927/935 x018/x446/x744/x073/x709/x551/615 __________8 AP__________`)
	numbers = append(numbers, strings.Repeat("f", len(id.String())))
	for _, n := range []*cluster.Node{lab.Operator(1), lab.Mirrors[0]} {
		awaitAnswer(t, n.URL+api.BundlesPath(id.Batch()), http.StatusOK, "")
		for _, route := range routes {
			for _, number := range numbers {
				url := n.URL + strings.NewReplacer("N", number, "B", fmt.Sprint(id.Batch()), "I", id.String()).Replace(route)
				resp, err := http.Get(url)
				must(t, err)
				body, err := io.ReadAll(resp.Body)
				if resp.Body.Close(); err != nil || resp.StatusCode == http.StatusInternalServerError {
					t.Errorf("%s gets %d, %v: %.200s", url, resp.StatusCode, err, body)
				}
			}
		}
		if log := n.LogTail(1000); strings.Contains(log, "panicked") {
			t.Error(log)
		}
	}
}

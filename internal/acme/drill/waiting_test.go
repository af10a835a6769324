//go:build drill

package drill

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

var (
	waiting = flag.Int("waiting", 350, "the number of orders in TestWaitingOrders")
	patient = flag.Bool("patient", false, "have those orders' clients follow Retry-After, for comparison")
)

// A crowd is the clients at one front door. Each crowd is a process, since
// every client keeps a connection open.
type crowd struct {
	Scenario, Policy, Directory, Sites string
	First                              uint64
	Door                               int
	Patient                            bool
}

const crowdVariable = "LANTERN_DRILL_CROWD"

func TestMain(m *testing.M) {
	var c crowd
	if json.Unmarshal([]byte(os.Getenv(crowdVariable)), &c) != nil {
		os.Exit(m.Run())
	}
	if err := c.run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// TestWaitingOrders fills a batch with orders whose clients poll every second,
// as certbot does, and reports how long the batch then takes to publish.
func TestWaitingOrders(t *testing.T) {
	period := 15*time.Second + time.Duration(*waiting/500)*time.Second
	text := fmt.Sprintf("consortium = {period = %q, lifetime = 3, instant = false}\nload = {sizes = [%d], spread = [0, 0.6], acme = 1, accounts = {count = 100}}", period, *waiting)
	lab := labtest.Start(t, labtest.Options{Scenario: text})
	var crowds errgroup.Group
	for _, n := range lab.Operators {
		cmd := exec.CommandContext(t.Context(), must(os.Executable()))
		plan := crowd{text, lab.PolicyPath, n.ACME, lab.Sites.URL(), lab.FirstBatch, n.Number, *patient}
		cmd.Env, cmd.Stderr = []string{crowdVariable + "=" + string(must(json.Marshal(plan)))}, t.Output()
		crowds.Go(cmd.Run)
	}

	closes, held := lab.Policy.Close(lab.FirstBatch), 0
	pace.Until(t.Context(), closes.Add(-time.Second))
	for _, n := range lab.Operators {
		held += heldPolls(n.Admin)
	}
	log := must(logclient.New(lab.Operator(1).URL, lab.Policy, nil))
	pace.Until(t.Context(), closes)
	var entries uint64
	pace.Poll(t.Context(), 5*time.Millisecond, func() bool {
		view, err := log.View(t.Context())
		if err == nil {
			head, _ := view[0].Batch(lab.FirstBatch)
			entries = head.Size()
		}
		return err == nil && view[0].Number >= lab.FirstBatch
	})
	published := time.Since(closes)
	check(t, crowds.Wait())
	t.Logf("%d polls held at the close; published after %v for a reader, and %v by the operators' logs; all downloaded after %v; operator 1 used %+v",
		held, published, loggedDelays(lab), time.Since(closes), lab.Operator(1).Usage())
	if entries != uint64(*waiting) || !*patient && held < *waiting*8/10 {
		t.Errorf("of %d orders, %d were in the batch and %d had a poll held", *waiting, entries, held)
	}
}

// loggedDelays returns how long after its close each operator says that it
// published the first batch.
func loggedDelays(lab *rig.Rig) (delays []string) {
	line := regexp.MustCompile(fmt.Sprintf(`published.*batch"?[=:]%d\b.*after_close"?[=:]"?([\w.]+)`, lab.FirstBatch))
	for _, n := range lab.Operators {
		if match := line.FindStringSubmatch(n.LogTail(100)); match != nil {
			delays = append(delays, match[1])
		}
	}
	return delays
}

func heldPolls(admin string) int {
	resp := must(http.Get(admin + "/metrics")) //nolint:bodyclose // it cannot see through must
	defer resp.Body.Close()
	value := regexp.MustCompile(`(?m)^lantern_acme_held_polls (\d+)$`).FindSubmatch(must(io.ReadAll(resp.Body)))[1]
	return must(strconv.Atoi(string(value)))
}

func (c crowd) run() error {
	s := must(scenario.Parse([]byte(c.Scenario)))
	s.Load.First = c.First
	world := must(population.New(s, must(policy.Load(c.Policy))))
	owners, ctx := errgroup.WithContext(context.Background())
	door := must(acmeclient.Dial(ctx, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 15}}, c.Directory))
	accounts := make(map[string]*acmeclient.Account)
	for index := range world.Count(0) {
		site := world.Site(population.NewSerial(0, index))
		if site.Door != c.Door {
			continue
		}
		owner := world.Account(&site)
		if accounts[owner.Thumbprint] == nil {
			accounts[owner.Thumbprint] = must(door.Register(ctx, owner.Key))
		}
		account := accounts[owner.Thumbprint]
		pace.Until(ctx, site.Due)
		owners.Go(func() error { return c.obtain(ctx, account, &site) })
	}
	return owners.Wait()
}

func (c crowd) obtain(ctx context.Context, a *acmeclient.Account, site *population.Site) error {
	var challenge acmeclient.Challenge
	o, err := a.NewOrder(ctx, site.Base())
	if err == nil {
		challenge, err = a.Challenge(ctx, o.Authorizations[0], request.HTTP01)
	}
	if err == nil {
		err = sites.Remote{c.Sites}.Present(ctx, sites.Response{Site: site.Serial, Tokens: []string{challenge.Token}})
	}
	if err == nil {
		err = a.Validate(ctx, o, request.HTTP01)
	}
	if err == nil {
		err = a.Finalize(ctx, o, newKey())
	}
	for !c.Patient && err == nil && o.Status == "processing" && pace.For(ctx, time.Second) {
		err = a.Poll(ctx, o)
	}
	if err == nil {
		_, err = a.Collect(ctx, o)
	}
	return err
}

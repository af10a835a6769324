package owner

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

// A tenancy drives a site that has come from another CA, and keeps its own account of what must last.
type tenancy struct {
	*world
	*rand.Rand
	written map[string]string // by text, the file that the owner put it in
	chains  []string          // that a stock visitor takes
	edit    string            // of the settings, while that is the owner's last word
	listed  string            // the line of the settings that is for servers
}

// TestRandomTenancy checks after each command that nothing which the owner wrote is
// gone, and that each kind of visitor who could load the site still can.
func TestRandomTenancy(t *testing.T) {
	for seed := range *seedCount {
		simulateUnder(t, fmt.Sprint("seed ", seed), policy.Policy{WindowLength: 14, Instant: seed%4 != 3}, closingByItself(func(w *world) {
			n := &tenancy{world: w, Rand: rand.New(rand.NewPCG(seed, 1)), written: map[string]string{}}
			w.Progress = io.Discard
			n.addOrdinary()
			for step := 0; step < 30 && !w.Failed(); step++ {
				w.Log(step, n.befall())
				browser, offline := n.browserVisit(), n.offlineVisit()
				w.Log(n.command())
				n.checkFiles()
				if !slices.Contains(n.chains, w.stockVisit()) {
					w.Error("a stock visitor is locked out")
				}
				if time.Now().Before(browser) && n.browserVisit().IsZero() {
					w.Error("a browser is locked out")
				}
				if time.Now().Before(offline) && n.offlineVisit().IsZero() {
					w.Error("a client with no view is locked out")
				}
			}
		}))
	}
}

func (n *tenancy) put(file, text string) {
	maps.DeleteFunc(n.written, func(old, in string) bool { return in == file && strings.Contains(snapshot(n.Dir)[file], old) }) // The owner may destroy it.
	put(text, n.Dir, file)
}

func (n *tenancy) addOrdinary() string {
	chain, key := n.ordinaryPair()
	file := []string{certificateFile, serverFile, fmt.Sprint(len(n.chains), ".pem"), "site.crt"}[n.IntN(4)]
	n.put(file, chain+key)
	n.written[chain], n.written[key], n.chains = file, file, append(n.chains, chain)
	if file == "site.crt" && n.listed == "" {
		n.listed = "ordinary = ['site.crt']\n"
		put(snapshot(n.Dir)[settingsFile]+n.listed, n.Dir, settingsFile)
	}
	return "an ordinary certificate in " + file
}

func (n *tenancy) befall() string {
	switch n.IntN(8) {
	case 0:
		return n.addOrdinary()
	case 1, 2:
		n.edit = fmt.Sprintf("reload = 'true %d' # ours\nnames = ['a.test', 'n%d.test']\nwebroot = %q\nnew_key = %v\n", n.Int(), n.IntN(2), n.root, n.IntN(2) == 0)
		n.put(settingsFile, n.edit+n.listed)
		n.written[n.edit] = settingsFile
		return "an edit"
	case 3, 4:
		if ends := n.browserVisit(); !ends.IsZero() {
			time.Sleep(time.Until(ends) - time.Duration(n.Int64N(int64(2*day))))
			return "the last days"
		}
	}
	time.Sleep(time.Duration(n.Int64N(int64(3 * day))))
	return "closes"
}

// command runs one, which may be stopped, or reach no operator.
func (n *tenancy) command() (outcome string) {
	online, limit := n.IntN(4) > 0, 3*day
	if !online || n.IntN(3) == 0 {
		limit = time.Duration(n.IntN(3)) * time.Second
	}
	ctx, cancel := context.WithTimeout(n.Context(), limit)
	defer cancel()
	run := func() {
		if n.IntN(3) > 0 {
			outcome = fmt.Sprintf("renew: %+v", must(n.tryRenew(ctx, Renewal{Force: n.IntN(4) == 0, NewKey: n.IntN(4) == 0}, n.Dir)))
			return
		}
		job := n.Job
		job.NewKey, job.New, n.edit = n.IntN(2) == 0, n.IntN(4) == 0, ""
		_, err := Run(ctx, job)
		outcome = fmt.Sprint("request: ", err)
	}
	if online {
		run()
	} else {
		n.offline(run)
	}
	return fmt.Sprintf("online %v, for %v, %s", online, limit, outcome)
}

func (n *tenancy) checkFiles() {
	all := strings.Join(slices.Collect(maps.Values(snapshot(n.Dir))), "\x00")
	for text, file := range n.written {
		if !strings.Contains(all, text) {
			n.Errorf("what the owner put in %s is gone", file)
		}
	}
	if !strings.HasPrefix(snapshot(n.Dir)[settingsFile], n.edit) {
		n.Error("the owner's last edit is undone")
	}
}

// browserVisit returns until when a browser with the newest heads loads server.pem, or zero.
func (n *tenancy) browserVisit() time.Time {
	v := verify.New(n.Policy)
	_ = v.Update(n.issuer.Store.View()) // At first there is none.
	return n.visit(v, serverFile, serverFile, false)
}

func (n *tenancy) offlineVisit() time.Time {
	return n.visit(verify.New(n.Policy), standaloneFile, keyFile, true)
}

func (n *tenancy) visit(v *verify.Verifier, file, key string, standalone bool) (until time.Time) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(n.Dir, file), filepath.Join(n.Dir, key))
	if err == nil && v.Verify(pair.Certificate[0], "a.test", time.Now()) == nil && (len(certificateIn(n.Dir, file).Signatures) > 0) == standalone {
		until = pair.Leaf.NotAfter
	}
	return until
}

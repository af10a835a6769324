package owner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// newSites returns a folder of sites that have only their settings.
func (w *world) newSites(count int) string {
	top := w.TempDir()
	for i := range count {
		dir := filepath.Join(top, fmt.Sprint(i))
		must(0, os.Mkdir(dir, 0o755))
		put(fmt.Sprintf("names = ['s%d.test']\nwebroot = %q\n", i, w.root), dir, settingsFile)
	}
	return top
}

// piecemeal gives out few certificates in each answer, so that orders end in many groups.
type piecemeal struct{ *issuertest.Issuer }

func (p piecemeal) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := p.Issuer.Status(ctx, ids...)
	for _, s := range statuses[min(parallelSites, len(statuses)):] {
		*s = api.Status{ID: s.ID, State: api.Pending}
	}
	return statuses, errs
}

func TestOrdersThatEndTogetherShareTheSpareFiles(t *testing.T) {
	const sites = issuertest.Operators * parallelSites
	simulateDays(t, "a group from each operator", func(w *world) {
		top, door := w.newSites(sites), w.issuer.Serve(piecemeal{w.issuer})
		for operator := range w.net.Handlers {
			w.net.Handlers[operator] = door
		}
		var limit syscall.Rlimit
		must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		open := len(must(os.ReadDir("/dev/fd")))
		must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(open + sites + 3*parallelSites), Max: limit.Max}))
		defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
		for _, result := range w.renew(Renewal{openFiles: files.Unlimited}, top) {
			w.wantState(result, Renewed, "")
		}
	})
}

func TestSitesBeyondTheOpenFilesTakeTheNextBatch(t *testing.T) {
	simulateDays(t, "five sites and three locks", func(w *world) {
		top := w.newSites(5)
		for _, force := range []bool{false, true} {
			results, batches := w.renew(Renewal{openFiles: 6, Force: force}, top), make(map[int64]bool)
			for _, result := range results {
				w.wantState(result, Renewed, "")
				batches[result.NotAfter.Unix()] = true
			}
			if len(results) != 5 || len(batches) != 2 {
				w.Errorf("%d results in %d batches", len(results), len(batches))
			}
		}
	})
}

func TestARenewalsSharesFitItsOpenFiles(t *testing.T) {
	for _, limit := range []files.Limit{64, 256, 1024, 65536} {
		for _, sites := range []int{1, 100, 100000} {
			b := newFileShares(limit)
			if used := min(sites, b.locks) + b.connections(sites) + filesPerSite*(b.parallel+b.hooks); used > int(limit) {
				t.Errorf("%d sites may take %d files of %d", sites, used, limit)
			}
		}
	}
}

func TestOneRenewalReloadsOnce(t *testing.T) {
	simulateDays(t, "though its order waits for the close", func(w *world) {
		log := w.file(nil)
		w.Reload = "echo >> " + log
		w.twoCertificates()
		time.Sleep(2 * day)
		put("", log)
		w.renew(Renewal{Force: true}, w.Dir)
		if runs := len(must(os.ReadFile(log))); runs != 1 {
			w.Errorf("the command ran %d times", runs)
		}
	})
}

package validate

import (
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/request"
)

// yeses are all the ways to a yes.
func yeses() map[string]func(*world, *Validator, *request.Request) verdicts {
	byJob := func(submit func(*Validator, Job, *request.Request)) func(*world, *Validator, *request.Request) verdicts {
		return func(w *world, v *Validator, r *request.Request) verdicts {
			c := make(verdicts, 2)
			submit(v, w.job(r, c), r)
			return c
		}
	}
	return map[string]func(*world, *Validator, *request.Request) verdicts{
		"a job":       byJob(func(v *Validator, job Job, _ *request.Request) { v.Submit(job) }),
		"a challenge": func(w *world, v *Validator, r *request.Request) verdicts { return w.submitChallenge(v, r, patience) },
		"an order": byJob(func(v *Validator, job Job, r *request.Request) {
			v.Vouch(job, r.OrderID(v.policy), time.Now().Unix())
		}),
	}
}

func TestNoYesWithoutEvidence(t *testing.T) {
	t.Parallel()
	for name, ask := range yeses() {
		run(t, name, func(w *world) {
			var full atomic.Bool
			w.disk = func(path string, flag int, perm fs.FileMode) (disk.File, error) {
				if full.Load() {
					return nil, syscall.ENOSPC
				}
				return os.OpenFile(path, flag, perm)
			}
			v, _ := w.start()
			full.Store(true)
			began := time.Now()
			c := ask(w, v, w.honestSites("a.test"))
			w.await("the write has failed", v.observations.Failing)
			if len(c) > 0 || v.Sound() {
				w.Fatalf("with a full disk: %d verdicts, and sound is %v", len(c), v.Sound())
			}
			full.Store(false)
			yes := w.next(c)
			if age := began.Sub(time.Unix(yes.Checked, 0)); !yes.Yes() || age < -patience || age > 2*maxCached {
				w.Errorf("got %+v", yes)
			}
			if size, _ := v.observations.Usage(); size == 0 {
				w.Error("nothing was written")
			}
		})
	}
}

package owner

import (
	"context"
	"errors"
	"sync"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// A site is locked by an open file from its first look until its reload. So a renewal
// goes in waves, each of as many sites as leave it the files to work with.

// A wave is one of those. That of the sites which have waited for a close runs beside the others.
type wave struct {
	*renewer
	reloads sync.WaitGroup
	// These need mu.
	visits []*visit // that hold their locks beyond the first look
	putOff []*visit // that have work, and found no lock to spare
}

func (r *renewer) waves(ctx context.Context, dirs []string) {
	for len(dirs) > 0 {
		w := &wave{renewer: r}
		w.run(ctx, dirs)
		dirs = w.takePutOff(ctx)
	}
}

// run sees some sites through, or as many of those with work as can be locked at once.
func (r *wave) run(ctx context.Context, dirs []string) {
	pace.Each(dirs, r.fileShares.parallel, func(_ int, dir string) { r.visit(ctx, dir) })
	r.obtain(ctx, only(r.visits, func(v *visit) bool { return v.order != nil }))
	r.reloads.Wait()
}

// takePutOff returns the directories for the next wave. If the run's time is up, it reports them instead.
func (r *wave) takePutOff(ctx context.Context) (dirs []string) {
	for _, v := range r.putOff {
		if ctx.Err() == nil {
			dirs = append(dirs, v.dir)
		} else {
			v.err = errors.Join(v.err, errors.New("its turn did not come, since more sites have work than this process may have open files: raise the limit, or run again"))
			r.leave(ctx, v)
		}
	}
	return dirs
}

// work runs f, which opens a site's files. Orders end in any number of groups at once, and
// the locks have left few files.
func (r *renewer) work(f func()) {
	r.working <- struct{}{}
	defer func() { <-r.working }()
	f()
}

// postpone unlocks a site, and leaves it for the next wave.
func (r *wave) postpone(v *visit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unlock(v)
	r.putOff = append(r.putOff, v)
}

// hold keeps a site locked beyond the first look, if there is a file to spare. Beside another wave, it still gets a few.
func (r *wave) hold(v *visit) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held >= r.fileShares.locks && len(r.visits) >= r.fileShares.parallel {
		return false
	}
	r.visits, r.held, v.held = append(r.visits, v), r.held+1, true
	return true
}

// unlock lets other runs have a site. It needs mu.
func (r *renewer) unlock(v *visit) {
	if v.lock != nil {
		_ = v.Close() // only a lock
	}
	if v.lock = nil; v.held {
		r.held, v.held = r.held-1, false
	}
}

// obtain sees the sites' orders through, and reloads each site soon after its own has ended.
func (r *wave) obtain(ctx context.Context, visits []*visit) {
	ended, orders := make(chan *visit, len(visits)), make([]client.Order, len(visits))
	end := func(v *visit, err error) {
		v.err = err
		r.tally.ended.Add(1)
		ended <- v
	}
	for i, v := range visits {
		orders[i] = *v.order
		orders[i].Acknowledged = func(ack client.Ack) (err error) {
			r.work(func() { err = v.order.Acknowledged(ack) })
			return err
		}
		orders[i].Replaced = func(next *request.Request, cause error) (err error) {
			r.work(func() { err = v.order.Replaced(next, cause) })
			return err
		}
		orders[i].Rekey = func() (subject []byte, err error) {
			r.work(func() { subject, err = v.order.Rekey() })
			return subject, err
		}
		orders[i].Issued = func(der []byte) {
			r.tally.issued.Add(1)
			r.work(func() {
				k, err := v.accept(ctx, der)
				if v.result.State = Renewed; k != nil {
					v.result.describe(k)
				}
				end(v, err)
			})
		}
	}
	r.reloads.Go(func() { r.reloadInGroups(ctx, ended) })
	r.session.client.ObtainAll(ctx, orders, func(i int, der []byte, err error) {
		r.work(func() {
			if der == nil {
				end(visits[i], errors.Join(visits[i].fail(ctx, err), visits[i].err))
			} else {
				visits[i].endCleanup(ctx, err)
			}
		})
	})
}

package owner

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

const (
	parallelSites = 16  // that are read or written at once, so that they share syncs
	spareFiles    = 512 // that locks must leave for sockets, hooks and writing
)

// A Renewal renews what is due in and below some directories.
type Renewal struct {
	Options
	Dirs   []string
	Force  bool // renews what is not due as well
	NewKey bool // changes the key of each site that is renewed
	// Reload is run after any site has changed, beside the sites' own commands.
	Reload string
	// Challenge and the files are for directories that record no settings. They
	// are recorded there once they have brought a certificate.
	Challenge
	Account, Key, CSR string

	// Report is given each site's result as soon as it has one, one at a time.
	Report func(Result)
}

// A ReloadError means that the sites have their results, but a reload failed.
type ReloadError struct{ error }

// A renewer is a Renewal under way.
type renewer struct {
	*Renewal
	session *session
	tally   *tally
	notice  notice
	csrKey  []byte // the public key of CSR

	mu      sync.Mutex // held for the rest, the session's solvers, and Report
	locks   int        // that may yet be held
	visits  []*visit   // that still hold their locks
	adopted bool       // some site recorded no settings
}

// A visit is a site that has work in this run: an order, or only a reload.
type visit struct {
	*site
	order  *client.Order
	result Result
}

// Renew sends the requests of all sites that are due together, so that they
// share a batch. A site that fails holds up no other, and is due at the next
// run. If ctx ends first, the next run carries on with the same requests.
func Renew(ctx context.Context, renewal Renewal) error {
	r, err := newRenewer(renewal)
	if err != nil {
		return err
	}
	defer r.close()
	dirs := findSites(r.Dirs, func(dir string, err error) { r.report(Result{Dir: dir}, err) })
	stop := r.tally.show(len(dirs))
	var group errgroup.Group
	group.SetLimit(parallelSites)
	for _, dir := range dirs {
		group.Go(func() error { r.visit(ctx, dir); return nil })
	}
	_ = group.Wait()
	if !r.adopted && (r.ways() > 0 || r.Account+r.Key+r.CSR != "") {
		r.session.printf("Note: every site has its own %s, so none needed --standalone, --webroot, --dns-hook, --account, --key or --csr.", settingsFile)
	}

	err = r.reload(ctx) // what has changed already should not wait for the batch
	r.visits = slices.DeleteFunc(r.visits, (*visit).leaveIfIdle)
	if len(r.visits) > 0 {
		orders := make([]client.Order, len(r.visits))
		for i, v := range r.visits {
			orders[i] = *v.order
		}
		r.session.client.ObtainAll(ctx, orders, func(i int, der []byte, err error) { r.conclude(ctx, r.visits[i], der, err) })
		err = errors.Join(err, r.reload(ctx))
	}
	stop()
	if err != nil {
		return ReloadError{err}
	}
	return nil
}

func newRenewer(renewal Renewal) (r *renewer, err error) {
	r = &renewer{Renewal: &renewal}
	if r.ways() > 0 {
		if err := r.pin(); err != nil {
			return nil, err
		}
	}
	if r.Account, err = pinKey(r.Account); err != nil {
		return nil, err
	}
	if r.Key, err = pinKey(r.Key); err != nil {
		return nil, err
	}
	if r.CSR != "" {
		csr, err := userfile.Load(r.CSR, parseCSR)
		if err != nil {
			return nil, err
		}
		r.csrKey = csr.RawSubjectPublicKeyInfo
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	r.locks = int(min(files.Cur, math.MaxInt32))
	r.locks -= min(spareFiles, r.locks/2)
	if r.session, err = newSession(r.Options); err != nil {
		return nil, err
	}
	r.tally = &tally{session: r.session}
	r.session.connect(r.tally.observe)
	return r, nil
}

func (r *renewer) close() {
	for _, v := range r.visits {
		_ = v.Close() // only a lock
	}
	_ = r.session.Close()
}

func (v *visit) leaveIfIdle() bool {
	if v.order == nil {
		_ = v.Close() // only a lock
	}
	return v.order == nil
}

// visit tidies a site, and then either reports it or makes its order.
func (r *renewer) visit(ctx context.Context, dir string) {
	defer r.tally.visited.Add(1)
	v := &visit{site: &site{session: r.session, say: func(string, ...any) {}}, result: Result{Dir: dir, State: NotDue}}
	err := ctx.Err()
	if err == nil {
		v.folder, err = openFolder(dir)
	}
	if err != nil {
		r.report(v.result, err)
		return
	}
	due, err := r.examine(ctx, v)
	held := (due || v.has(reloadFile)) && r.hold(v)
	switch {
	case due && held:
		err = r.order(ctx, v)
	case due:
		err = errors.New("more sites are due than this process may have open files: raise the limit, or run again")
	}
	if !held {
		_ = v.Close() // only a lock
	}
	if v.order == nil {
		r.report(v.result, err)
	}
}

// hold keeps a site locked for the rest of the run, if there is a file to spare.
func (r *renewer) hold(v *visit) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.visits) == r.locks {
		return false
	}
	r.visits = append(r.visits, v)
	return true
}

func (r *renewer) order(ctx context.Context, v *visit) error {
	wanted := *v.settings
	wanted.NewKey = wanted.NewKey || r.NewKey
	if err := wanted.check(); err != nil {
		return err
	}
	r.mu.Lock()
	solver, err := r.session.solver(wanted.Challenge)
	r.mu.Unlock()
	if err != nil {
		return err
	}
	order, err := v.site.order(ctx, solver, wanted.NewKey && v.has(certificateFile), true)
	if err != nil {
		return err
	}
	r.tally.follow(&order)
	v.order = &order
	return nil
}

func (r *renewer) conclude(ctx context.Context, v *visit, der []byte, err error) {
	defer r.tally.ended.Add(1)
	k, err := v.conclude(ctx, der, err)
	if k != nil {
		v.result.describe(k)
	}
	v.result.State = Renewed
	r.report(v.result, err)
}

func (r *renewer) reload(ctx context.Context) error {
	sites := make([]*site, len(r.visits))
	for i, v := range r.visits {
		sites[i] = v.site
	}
	return r.session.reload(ctx, sites...)
}

func (r *renewer) report(result Result, err error) {
	if errors.Is(err, errBusy) {
		result.State = Busy
	} else if err != nil {
		result.State, result.Error = Failed, err.Error()
		result.Urgent = result.Revoked || !result.NotAfter.IsZero() && time.Now().After(result.urgentFrom)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Report(result)
}

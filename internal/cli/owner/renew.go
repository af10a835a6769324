package owner

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// runPeriods bounds a run. A request lives for three, and the timer's gap is four.
const runPeriods = 3

// A Renewal renews what is due in and below some directories.
type Renewal struct {
	Options
	Dirs   []string
	Force  bool // renews what is not due as well
	NewKey bool // changes the key of each site that is renewed
	// Unbounded lets it go on until ctx ends, and not only for three periods.
	Unbounded bool
	// Reload is run after any site has changed, beside the sites' own commands.
	Reload string
	// Challenge and the files are for directories that record no settings. They
	// are recorded there once they have brought a certificate.
	Challenge
	Account, Key, CSR string

	// Report is given each site's result once the site has been reloaded, one at a time.
	Report func(Result)

	openFiles files.Limit // zero for the process's own
	noWait    bool        // leaves any wait for a close to the caller
}

// A ReloadError means that the sites have their results, but a reload failed.
type ReloadError struct{ error }

// A renewer is a Renewal under way.
type renewer struct {
	*Renewal
	session *session
	tally   *tally
	csrKey  []byte // the public key of CSR

	fileShares fileShares
	working    chan struct{} // holds a token for each site whose files are in use, after the first look
	latecomers chan *visit   // has those that wait for a close

	mu         sync.Mutex        // held for the rest, the session's solvers, and Report
	held       int               // locks, beyond the first look
	late       map[string]*visit // that have waited for a close, by directory
	adopted    bool              // some site recorded no settings
	reloadErrs []error
}

// A visit is a site that has work in this run: an order, or only a reload.
type visit struct {
	*site
	order   *client.Order
	result  Result
	trusted bool // so its commands may be run
	// force and newKey are the Renewal's, but not in the look after a close.
	force, newKey bool
	held          bool           // Its lock counts among the renewer's.
	err           error          // of the whole visit
	owed          debt           // after the first look
	down          bool           // the server needs that reload at once
	earlier       sync.WaitGroup // the reload for what changed before its order
}

// Renew sends the requests of all sites that are due together.
// A site that fails holds up no other, and is due at the next
// run. If ctx ends first, the next run carries on with the same requests.
func Renew(ctx context.Context, renewal Renewal) error {
	r, err := newRenewer(ctx, renewal)
	if err != nil {
		return err
	}
	defer r.session.Close()
	whole := ctx
	if !r.Unbounded { // The looks after a close outlast the orders.
		var cancel context.CancelFunc
		forOrders := max(runPeriods*r.Policy.Period, time.Minute)
		whole, cancel = context.WithTimeoutCause(ctx, forOrders+max(r.Policy.Period/2, time.Minute), errTimeIsUp)
		defer cancel()
		ctx, cancel = context.WithTimeoutCause(ctx, forOrders, errTimeIsUp)
		defer cancel()
	}
	dirs := findSites(r.Dirs, func(dir string, err error) {
		v := r.newVisit(dir)
		v.err = err
		r.leave(ctx, v)
	})
	r.session.connections, r.session.fileShares = r.fileShares.connections(len(dirs)), r.fileShares
	stop := r.tally.show(len(dirs))
	r.latecomers = make(chan *visit, len(dirs))
	var looks sync.WaitGroup
	looks.Go(func() { r.lookAfterCloses(whole) })
	r.waves(ctx, dirs)
	stop()
	_ = r.session.server.Close() // No order is left, and a web server may want the port.
	close(r.latecomers)
	looks.Wait()
	if !r.adopted && (r.ways() > 0 || r.Account+r.Key+r.CSR != "") {
		r.session.printf("Note: every site has its own %s, so none needed --standalone, --webroot, --dns-hook, --account, --key or --csr.", settingsFile)
	}
	if err := errors.Join(r.reloadErrs...); err != nil {
		return ReloadError{err}
	}
	return nil
}

func newRenewer(ctx context.Context, renewal Renewal) (r *renewer, err error) {
	fileShares := newFileShares(cmp.Or(renewal.openFiles, files.OfProcess()))
	r = &renewer{Renewal: &renewal, fileShares: fileShares, working: make(chan struct{}, fileShares.parallel), late: make(map[string]*visit)}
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
	if r.session, err = newSession(ctx, r.Options); err != nil {
		return nil, err
	}
	r.tally = &tally{session: r.session}
	r.session.observe = r.tally.observe
	return r, nil
}

func (r *renewer) newVisit(dir string) *visit {
	s := &site{session: r.session, folder: &folder{dir: dir}, runsReload: r.Reload, say: func(string, ...any) {}}
	v := &visit{site: s, result: Result{Dir: dir, State: NotDue}}
	r.mu.Lock()
	defer r.mu.Unlock()
	if first := r.late[dir]; first != nil {
		v.result.State = first.result.State
	} else {
		v.force, v.newKey = r.Force, r.NewKey
	}
	return v
}

// visit tidies a site, and then either leaves it or holds it for its order and its reload.
func (r *wave) visit(ctx context.Context, dir string) {
	defer r.tally.visited.Add(1)
	v := r.newVisit(dir)
	f, err := openFolder(dir)
	if v.err = err; err != nil {
		r.leave(ctx, v)
		return
	}
	v.folder, f.notes = f, r.session.printer
	due, err := r.examine(ctx, v)
	if v.trusted {
		v.owed = v.debt()
	}
	owed := len(v.owed.commands) > 0
	v.down = owed && (v.danger(ctx, reloadFile) != "" || v.owesCompactForm())
	held := (due || owed) && r.hold(v)
	waits := (due || owed) && !held
	if due && held {
		err = errors.Join(r.order(ctx, v), err)
	} else if v.force && (err != nil || waits) {
		err = errors.Join(err, v.keepWish(v.newKey))
	}
	if v.err = err; waits {
		r.postpone(v)
	} else if !held {
		r.leave(ctx, v)
	}
}

// order makes a site's order. The flags of an interrupted request that cannot make
// one give way to the settings that have worked.
func (r *renewer) order(ctx context.Context, v *visit) error {
	err := r.makeOrder(v)
	if err == nil || v.recorded == nil || v.settings == v.recorded || noRoom(err) {
		return err
	}
	if unnoted := v.noteDropped(); unnoted != nil {
		return errors.Join(err, unnoted)
	}
	r.session.printf("Warning: %s: dropping an unfinished lantern request, and going on as %s says: %v", v.dir, settingsFile, err)
	if err := v.forget(); err != nil {
		return err
	}
	if due, err := r.examine(ctx, v); !due {
		return err
	}
	return r.makeOrder(v)
}

// noRoom reports whether a write failed for want of space, which no other flags would mend.
func noRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (r *renewer) makeOrder(v *visit) error {
	wanted := *v.settings
	wanted.NewKey = wanted.NewKey || v.newKey
	if err := wanted.check(); err != nil {
		return err
	}
	wanted.NewKey = wanted.NewKey || v.wishesNewKey()
	if v.force || v.newKey {
		if err := v.noteWish(wanted.NewKey); err != nil {
			return err
		}
	}
	challenge, err := wanted.from(v.folder)
	if err != nil {
		return err
	}
	r.mu.Lock()
	solver, err := r.session.solver(challenge)
	r.mu.Unlock()
	if err != nil {
		return err
	}
	order, err := v.site.order(solver, wanted.NewKey || v.changingKey(), true)
	if err != nil {
		return err
	}
	r.tally.follow(&order)
	v.order = &order
	return nil
}

var errTimeIsUp = errors.New("the run's time is up")

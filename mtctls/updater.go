// Package mtctls connects Lantern certificates to running TLS programs.
//
// A client runs an [Updater], which keeps a [verify.Verifier] supplied with
// windows. A server uses a [Selector], which presents the smallest certificate
// that each client can check, and follows renewals on disk.
package mtctls

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2/maybe"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// lockWait is how long another process may take to save the view.
const lockWait = 2 * time.Second

// Options adjust an Updater. The zero value asks the operators and stores nothing.
type Options struct {
	// Sources holds the URLs of mirrors or operators. None need be trusted.
	// The default is the operators in force.
	Sources []string
	// StateFile, if set, keeps the view across restarts, so that a restart is
	// not a rollback. Processes may share it: they take turns by a file beside
	// it, whose name adds ".lock".
	// It is off since a library cannot choose a path. Set it wherever there is a disk
	// (journal/decisions/switches.md).
	StateFile string
	// MaxAge, if set, is how long the view may lack a batch that has closed, with its revocations.
	// After that no certificate is accepted until a source answers. The error wraps [verify.ErrWindowTooOld].
	// It is off so that an outage of the log takes no site down. Set it where a missed revocation
	// is worse than that (journal/decisions/one-dialer.md).
	MaxAge time.Duration
	// HTTP makes the calls; nil means a client that follows no redirect. It must
	// not itself depend on the Updater's verifier.
	HTTP *http.Client
	// Now is the clock; nil means [time.Now].
	Now func() time.Time
}

// An Updater keeps a verifier's view fresh. It is safe for concurrent use.
type Updater struct {
	policy   *policy.Policy
	verifier *verify.Verifier
	options  Options
	sources  *sourceList
	hints    *clockHints

	demand  chan struct{} // holds a token while a certificate has sources asked
	demands *rate.Limiter // of such rounds

	saving sync.Mutex
	saved  []byte // what the state file holds; guarded by saving
}

// NewUpdater returns an updater that starts from the state file, if that exists.
// A damaged state file is an error. Nothing is fetched yet.
func NewUpdater(p *policy.Policy, options Options) (*Updater, error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.MaxAge < 0 {
		return nil, fmt.Errorf("MaxAge is negative: %v", options.MaxAge)
	}
	client := *cmp.Or(options.HTTP, logclient.NewHTTPClient())
	hints := &clockHints{next: cmp.Or(client.Transport, http.DefaultTransport), now: options.Now, ahead: make(map[string]time.Duration)}
	client.Transport, options.HTTP = hints, &client
	sources, err := newSourceList(p, options)
	if err != nil {
		return nil, err
	}
	u := &Updater{
		policy: p, verifier: verify.New(p), options: options, sources: sources, hints: hints,
		demand:  make(chan struct{}, 1),
		demands: rate.NewLimiter(rate.Every(p.Period/demandsPerPeriod), demandBurst),
	}
	if options.StateFile == "" {
		return u, nil
	}
	if u.saved, err = userfile.ReadView(options.StateFile); errors.Is(err, fs.ErrNotExist) {
		return u, nil
	}
	if err == nil {
		err = u.restore(u.saved)
	}
	if err != nil {
		return nil, fmt.Errorf("view file %s: %w", options.StateFile, err)
	}
	return u, nil
}

// Verifier returns the verifier that u updates.
func (u *Updater) Verifier() *verify.Verifier { return u.verifier }

// complete reports whether every operator has signed the batch that closed last.
func (u *Updater) complete() bool {
	open := u.policy.OpenBatch(u.now())
	return open > 0 && u.verifier.Policy().At(open-1).Members()&^u.verifier.View().Signers(open-1) == 0
}

// Refresh asks sources until the view is complete, and merges their answers. In case the clock
// is slow, it hears all that were named, or else more operators than may lie. It
// fails if none gave a view as new as the one held, and with a
// [*verify.ConflictError] if any showed a fork. What is held stays in use.
func (u *Updater) Refresh(ctx context.Context) error {
	least := cmp.Or(len(u.options.Sources), u.policy.Faults()+1)
	_, err := u.ask(ctx, round{most: maxAsked, least: least, headStart: headStart, enough: u.complete, brisk: true})
	return errors.Join(err, u.save())
}

// Learn is the verifier's Update for a view that came some other way. It also keeps the state file up to date.
func (u *Updater) Learn(view window.View) error {
	return errors.Join(u.verifier.Update(view), u.save())
}

func (u *Updater) restore(encoded []byte) error {
	view, err := window.ParseView(u.policy, encoded)
	if err != nil {
		return err
	}
	return u.verifier.Update(view)
}

func (u *Updater) save() error {
	u.saving.Lock()
	defer u.saving.Unlock()
	if view := u.verifier.View(); u.options.StateFile == "" || view == nil || bytes.Equal(view.Marshal(), u.saved) {
		return nil
	}
	if err := u.mergeAndWrite(u.options.StateFile); err != nil {
		return fmt.Errorf("saving the view: %w", err)
	}
	return nil
}

// mergeAndWrite takes in what another process has saved meanwhile, so that the file never goes back.
func (u *Updater) mergeAndWrite(path string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockWait)
	defer cancel()
	lock := flock.New(path+".lock", flock.SetPermissions(0o644))
	if _, err := lock.TryLockContext(ctx, lockWait/100); err != nil {
		return fmt.Errorf("locking %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	found, err := userfile.ReadView(path)
	if err == nil && !bytes.Equal(found, u.saved) {
		err = u.restore(found)
	}
	if errors.As(err, new(*verify.ConflictError)) { // A file that is absent, damaged or behind is replaced.
		return err
	}
	encoded := u.verifier.View().Marshal()
	if err := maybe.WriteFile(path, encoded, 0o644); err != nil {
		return err
	}
	u.saved = encoded
	return nil
}

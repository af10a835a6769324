// Package mtctls connects Lantern certificates to running TLS programs.
//
// A client runs an [Updater], which keeps a [verify.Verifier] supplied with
// windows. A server uses a [Selector], which presents the smallest certificate
// that each client can check, and follows renewals on disk.
package mtctls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/google/renameio/v2/maybe"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// Options adjust an Updater. The zero value asks the operators and stores nothing.
type Options struct {
	// Sources holds the URLs of mirrors or operators. None need be trusted.
	// The default is the operators in force.
	Sources []string
	// StateFile, if set, keeps the view across restarts, so that a restart is
	// not a rollback. One process at a time may use it.
	StateFile string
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
	sources, err := newSourceList(p, options)
	if err != nil {
		return nil, err
	}
	u := &Updater{
		policy: p, verifier: verify.New(p), options: options, sources: sources,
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

// Refresh asks sources until the view is complete, and merges their answers. It
// fails if none gave a view as new as the one held, and with a
// [*verify.ConflictError] if any showed a fork. What is held stays in use.
func (u *Updater) Refresh(ctx context.Context) error {
	_, err := u.ask(ctx, round{most: maxAsked, headStart: headStart, enough: u.complete})
	return errors.Join(err, u.save())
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
	view := u.verifier.View()
	if u.options.StateFile == "" || view == nil {
		return nil
	}
	encoded := view.Marshal()
	if bytes.Equal(encoded, u.saved) {
		return nil
	}
	if err := maybe.WriteFile(u.options.StateFile, encoded, 0o644); err != nil {
		return fmt.Errorf("saving the view: %w", err)
	}
	u.saved = encoded
	return nil
}

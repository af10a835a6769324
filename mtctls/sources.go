package mtctls

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const (
	// maxAsked bounds one round. The next round draws its sources afresh.
	maxAsked = 8
	// headStart is how long a source has, when somebody is waiting, before the
	// next is asked as well.
	headStart    = 250 * time.Millisecond
	roundTimeout = 15 * time.Second
	// lastCall is how long the rest have, in a brisk round, once a quorum have answered.
	lastCall = time.Second
	// secondOpinion is how long others have, once one source has given enough.
	secondOpinion = maxAsked * headStart
	// grudgePeriods is for how many periods a source that was no help is asked last.
	grudgePeriods = 24
)

// A sourceList shuns the sources that were lately of no help.
type sourceList struct {
	all    *logclient.Sources
	grudge time.Duration
}

func newSourceList(p *policy.Policy, options Options) (*sourceList, error) {
	all, err := logclient.NewSources(options.Sources, p, options.HTTP)
	return &sourceList{all, grudgePeriods * p.Period}, err
}

func (l *sourceList) order(held window.View) []*logclient.Client {
	return choose.Order(l.all.For(held), nil)
}

func (l *sourceList) note(source *logclient.Client, helped bool) {
	if helped {
		source.Shun(0)
	} else {
		source.Shun(l.grudge)
	}
}

// A round says how hard to ask.
type round struct {
	most      int           // sources
	headStart time.Duration // that each has before the next is asked as well
	// enough ends the round after an answer. If it is nil, the first answer that
	// is as new as the view held does. The view must then have so many batches as the round wants.
	enough func() bool
	wants  uint64
	// least is how many must answer, if they do so soon: an old window is enough by a slow clock.
	least int
	// A brisk round does not wait out a silent source. That is usually the operator whose signature is missing.
	brisk bool
}

type answer struct {
	source *logclient.Client
	view   window.View
	err    error
}

// ask merges the answers of sources, and returns how many it asked.
func (u *Updater) ask(ctx context.Context, r round) (asked int, _ error) {
	ctx, cancel := u.sources.all.WithTimeout(ctx, roundTimeout)
	defer cancel()
	order := u.sources.order(u.verifier.View())
	order = order[:min(len(order), r.most)]
	answers := make(chan answer, len(order))

	// Lists that keep arriving put the timeout off, but only until some source has given all that is due.
	late := time.After(roundTimeout)
	var tooLate <-chan time.Time

	// Those lists may be a liar's junk, so the sources that fail meanwhile are asked again.
	prolonged := time.Tick(roundTimeout + lastCall)
	var idle []*logclient.Client

	var failures []error
	heard, served, over := 0, 0, false
	for answered := 0; answered < len(order); {
		var impatient <-chan time.Time
		if asked < len(order) {
			source, held := order[asked], u.verifier.View()
			u.sources.note(source, false) // which stands if it stays silent
			go func() {
				view, err := r.fetch(ctx, source, held)
				answers <- answer{source, view, err}
			}()
			asked, impatient = asked+1, time.After(r.headStart)
		}
		select {
		case <-impatient:
		case <-tooLate:
			cancel()
		case <-prolonged:
			order, idle = append(order, idle...), nil
		case a := <-answers:
			answered, idle = answered+1, append(idle, a.source)
			err := u.take(a)
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", a.source.URL(), err))
			} else if !u.overdue(a.view) && tooLate == nil {
				tooLate = late
			}
			// Mirrors may all be stale together, but some of any quorum of operators have what is published.
			if err == nil && (!u.overdue(a.view) || len(u.options.Sources) == 0) {
				if heard++; r.brisk && heard == u.policy.Quorum {
					tooLate = time.After(lastCall)
				}
			}
			if err == nil {
				served++
			}
			if r.endsWith(err, u.verifier.View()) {
				if served >= r.least {
					return asked, firstConflict(failures)
				} else if !over {
					over, tooLate = true, time.After(secondOpinion)
				}
			}
		}
	}
	if conflict := firstConflict(failures); conflict != nil || len(failures) < len(order) {
		return asked, conflict
	}
	return asked, fmt.Errorf("no source gave a current view:\n%w", errors.Join(failures...))
}

// fetch returns what a source has to add to the view held.
func (r round) fetch(ctx context.Context, source *logclient.Client, held window.View) (window.View, error) {
	view, err := source.Update(ctx, held)
	switch {
	case errors.Is(err, window.ErrNotInForce) && len(held) > 0:
		return rival(ctx, source, held, err)
	case !errors.Is(err, window.ErrBehind):
		return view, err
	case r.enough == nil:
		return nil, fmt.Errorf("%w: %w", verify.ErrRollback, err)
	}
	// It has nothing new, but only its view can show whether it is on a fork.
	return source.View(ctx)
}

// rival returns the view of a source that is under another policy, if that is sure to
// conflict with the view held. Otherwise it returns the source's refusal.
func rival(ctx context.Context, source *logclient.Client, held window.View, refusal error) (window.View, error) {
	view, err := source.Rival(ctx)
	if err != nil || !errors.Is(view[0].CheckKnown(held.Chain(source.Chain().Policy()).Policy()), window.ErrNotInForce) {
		return nil, refusal
	}
	return view, nil
}

// take merges one answer.
func (u *Updater) take(a answer) error {
	if a.err != nil {
		return a.err
	}
	err := u.verifier.Update(a.view)
	u.sources.note(a.source, err == nil && !u.overdue(a.view))
	return err
}

// endsWith reports whether the round is over after an answer with this error.
func (r round) endsWith(err error, held window.View) bool {
	if r.enough == nil {
		return err == nil && held.Published() >= r.wants
	}
	// An older view may bring the signature that was missing.
	return (err == nil || errors.Is(err, verify.ErrRollback)) && r.enough()
}

func firstConflict(failures []error) error {
	for _, err := range failures {
		if errors.As(err, new(*verify.ConflictError)) {
			return err
		}
	}
	return nil
}

package mtctls

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const (
	// maxAsked bounds one round. The next round draws its sources afresh.
	maxAsked = 8
	// headStart is how long a source has before the next is asked as well.
	headStart    = 250 * time.Millisecond
	roundTimeout = 15 * time.Second
)

// ask merges the views of sources, drawn at random, until enough returns true.
func (u *Updater) ask(ctx context.Context, enough func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	type answer struct {
		source string
		view   window.View
		err    error
	}
	order := rand.Perm(len(u.sources))
	order = order[:min(len(order), maxAsked)]
	answers := make(chan answer, len(order))

	var failures []error
	for asked, answered := 0, 0; answered < len(order); {
		var impatient <-chan time.Time
		if asked < len(order) {
			go func(source *logclient.Client) {
				view, err := source.View(ctx)
				answers <- answer{source.URL(), view, err}
			}(u.sources[order[asked]])
			asked, impatient = asked+1, time.After(headStart)
		}
		select {
		case <-impatient:
		case a := <-answers:
			answered++
			if a.err == nil {
				a.err = u.verifier.Update(a.view)
			}
			if a.err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", a.source, a.err))
			}
			// An older view may bring the signature that was missing.
			if (a.err == nil || errors.Is(a.err, verify.ErrRollback)) && enough() {
				return firstConflict(failures)
			}
		}
	}
	if conflict := firstConflict(failures); conflict != nil || len(failures) < len(order) {
		return conflict
	}
	return fmt.Errorf("no source gave a current view:\n%w", errors.Join(failures...))
}

func firstConflict(failures []error) error {
	for _, err := range failures {
		if errors.As(err, new(*verify.ConflictError)) {
			return err
		}
	}
	return nil
}

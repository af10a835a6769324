package mtctls

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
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

// viewURLs returns where the sources, or else the operators, serve their views.
func viewURLs(p *policy.Policy, sources []string) (urls []string, err error) {
	if len(sources) == 0 {
		for _, o := range p.Operators {
			urls = append(urls, o.URL+api.PathView)
		}
	}
	for _, source := range sources {
		base, err := url.Parse(source)
		if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Host == "" {
			return nil, fmt.Errorf("source %q must be a URL like https://mirror.example.org", source)
		}
		urls = append(urls, base.JoinPath(api.PathView).String())
	}
	return urls, nil
}

// ask merges the views of sources, drawn at random, until enough returns true.
func (u *Updater) ask(ctx context.Context, enough func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	type answer struct {
		source string
		view   []byte
		err    error
	}
	order := rand.Perm(len(u.options.Sources))
	order = order[:min(len(order), maxAsked)]
	answers := make(chan answer, len(order))

	var failures []error
	for asked, answered := 0, 0; answered < len(order); {
		var impatient <-chan time.Time
		if asked < len(order) {
			go func(source string) {
				view, err := u.fetch(ctx, source)
				answers <- answer{source, view, err}
			}(u.options.Sources[order[asked]])
			asked, impatient = asked+1, time.After(headStart)
		}
		select {
		case <-impatient:
		case a := <-answers:
			answered++
			if a.err == nil {
				a.err = u.merge(a.view)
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

func (u *Updater) fetch(ctx context.Context, source string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
	if err != nil {
		return nil, err
	}
	response, err := u.options.HTTP.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // a *url.Error, which would repeat the source
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, int64(window.MaxViewSize(u.policy))))
}

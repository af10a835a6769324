package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/sites"
)

const (
	presentEvery = 20 * time.Millisecond
	// presentTimeout keeps a machine of the sites that is down from holding up
	// the owners. Its operator is down too, or finds nothing up.
	presentTimeout = 5 * time.Second
)

// A presenter carries owners' challenge responses to the sites, many at a time.
// The zero value is ready.
type presenter struct {
	mu      sync.Mutex
	changes []sites.Response
	made    chan struct{} // closed once changes are
}

// present changes what a site has up, and returns a channel that is closed then.
func (p *presenter) present(r sites.Response) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.made == nil {
		p.made = make(chan struct{})
	}
	p.changes = append(p.changes, r)
	return p.made
}

func (p *presenter) run(ctx context.Context, to sites.Control) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for pace.For(ctx, presentEvery) {
		p.mu.Lock()
		changes, made := p.changes, p.made
		p.changes, p.made = nil, nil
		p.mu.Unlock()
		if made == nil {
			continue
		}
		calls.Go(func() {
			defer close(made)
			ctx, cancel := context.WithTimeout(ctx, presentTimeout)
			defer cancel()
			_ = to.Present(ctx, changes...) // See presentTimeout.
		})
	}
}

// A shelf is what one site's owner has up.
type shelf struct {
	*presenter
	sites.Response
}

// putUp replaces all of the site's responses, and returns a channel that is closed then.
func (s *shelf) putUp(tokens []string) <-chan struct{} {
	s.Replaces = s.Replaces || s.Version > 0
	s.Tokens = tokens
	s.Version++
	return s.present(s.Response)
}

// takeDown removes the responses for the names at the given positions, and does not wait.
func (s *shelf) takeDown(positions ...int) {
	if s.Tokens == nil {
		return
	}
	s.Tokens = slices.Clone(s.Tokens)
	for _, position := range positions {
		s.Tokens[position] = ""
	}
	if !slices.ContainsFunc(s.Tokens, func(token string) bool { return token != "" }) {
		s.Tokens = nil
	}
	s.Version++
	s.present(s.Response)
}

func await(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}

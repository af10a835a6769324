package mirror

import (
	"context"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// clients returns the sources that are to be followed now.
func (f *Follower) clients() []*logclient.Client {
	clients := f.roster.For(f.store.View())
	if self := f.store.Policy().Latest(f.options.Self); self != nil {
		clients = slices.DeleteFunc(clients, func(c *logclient.Client) bool { return c.URL() == self.URL })
	}
	return clients
}

// watchAll watches each source, for as long as amendments leave it one.
func (f *Follower) watchAll(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	stops := make(map[*source]context.CancelFunc)
	for ctx.Err() == nil {
		changed := f.store.Changed()
		sources := f.sources.replace(f.clients())
		for s, stop := range stops {
			if !slices.Contains(sources, s) {
				stop()
				delete(stops, s)
			}
		}
		for _, s := range sources {
			if stops[s] == nil {
				watching, stop := context.WithCancel(ctx)
				stops[s] = stop
				watchers.Go(func() { f.watch(watching, s) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// replace makes these clients the set's sources, and keeps what it has learned of
// those that it had.
func (set *sourceSet) replace(clients []*logclient.Client) []*source {
	set.mu.Lock()
	defer set.mu.Unlock()
	all := make([]*source, len(clients))
	for i, c := range clients {
		all[i] = &source{client: c}
		if j := slices.IndexFunc(set.all, func(s *source) bool { return s.client == c }); j >= 0 {
			all[i] = set.all[j]
		}
	}
	set.all = all
	return all
}

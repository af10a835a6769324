package sites

import (
	"context"
	"fmt"
	"sync"

	"github.com/lantern-trust/lantern/internal/lab/population"
)

// A Response is what an owner has up at a site, in place of the answers to its
// first native request, which the site derives by itself.
type Response struct {
	Site population.Serial `json:"site"`
	// Version grows with each change, since changes may arrive in any order.
	Version int `json:"version"`
	// Replaces says that the owner has had another request's responses up before.
	Replaces bool `json:"replaces,omitempty"`
	// Tokens has one for each of the site's names, by position, or "" for a name
	// with nothing up.
	Tokens []string `json:"tokens,omitempty"`
}

// responses holds the newest Response of each site. The zero value is empty.
type responses [64]struct {
	mu    sync.RWMutex
	sites map[population.Serial]Response
}

func (all *responses) put(r Response) {
	shard := &all[r.Site.Index()%len(all)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.sites == nil {
		shard.sites = make(map[population.Serial]Response)
	}
	if shard.sites[r.Site].Version <= r.Version {
		shard.sites[r.Site] = r
	}
}

// get returns a site's Response, if its owner has given one.
func (all *responses) get(serial population.Serial) (Response, bool) {
	shard := &all[serial.Index()%len(all)]
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	r, ok := shard.sites[serial]
	return r, ok
}

// Present changes what owners have up.
func (n *Internet) Present(_ context.Context, list ...Response) error {
	w := n.world.Load()
	for _, r := range list {
		if w == nil || !w.Has(r.Site) {
			return fmt.Errorf("there is no site %d", r.Site)
		}
		w.responses.put(r)
	}
	return nil
}

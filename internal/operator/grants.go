package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// No signed list has a revocation's ID, so an operator that was rebuilt since cannot copy its grant. It asks
// its peers before it calls a request expired, and believes more of them than may lie.

const (
	pathGrants = "/grants" // POST IDs, for the grants of those that have one
	// Anyone can ask for a status, so only grantCalls ask the peers at a time. Each has grantPatience, its wait included.
	grantCalls    = 4
	grantPatience = 2 * time.Second
	// maxGrantsSize is ample for api.MaxBulk of them, or of IDs.
	maxGrantsSize = 256 << 10
)

type grants map[request.ID]origins.Grant

func (o *Operator) serveGrants(w http.ResponseWriter, r *http.Request) {
	var ids []request.ID
	index, found := o.origins.Load(), grants{}
	if index != nil && json.NewDecoder(io.LimitReader(r.Body, maxGrantsSize)).Decode(&ids) == nil {
		for _, id := range ids[:min(len(ids), api.MaxBulk)] {
			if f, _ := index.OldGrant(id); f.Granted { // One that cannot be read is not vouched for.
				found[id] = f.Grant
			}
		}
	}
	_ = json.NewEncoder(w).Encode(found) // It fails only if the caller has gone.
}

// revokedElsewhere returns the status of each of the requests that is a revocation whose grant the peers have kept.
func (o *Operator) revokedElsewhere(ctx context.Context, ids []request.ID) map[request.ID]*api.Status {
	ctx, cancel := context.WithTimeout(ctx, grantPatience)
	defer cancel()
	select {
	case o.askingGrants <- struct{}{}:
		defer func() { <-o.askingGrants }()
	case <-ctx.Done():
		return nil
	}
	body, _ := json.Marshal(ids) // They are only text.
	p, statuses := o.Newest(), map[request.ID]*api.Status{}
	for id, g := range agreedGrants(p.Members()&^policy.Set(0).With(o.number), p.Faults(), func(peer int) (theirs grants) {
		call, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://peer"+pathGrants, bytes.NewReader(body)) // The URL is constant.
		resp, err := o.network.Client(peer).Do(call)
		if err != nil {
			return nil
		}
		defer resp.Body.Close()
		if json.NewDecoder(io.LimitReader(resp.Body, maxGrantsSize)).Decode(&theirs) != nil {
			return nil
		}
		return theirs
	}) {
		statuses[id] = slicehost.Revoked(id, g)
	}
	return statuses
}

// agreedGrants returns those that over f peers give. It waits for no peer that could change nothing.
func agreedGrants(peers policy.Set, f int, ask func(peer int) grants) grants {
	type claim struct {
		request.ID
		origins.Grant
	}
	answers := make(chan grants, peers.Len())
	for peer := range peers.All() {
		go func() { answers <- ask(peer) }()
	}
	agreed, counts, best := grants{}, map[claim]int{}, 0
	for left := peers.Len(); left > 0 && best+left > f; left-- {
		for id, g := range <-answers {
			if counts[claim{id, g}]++; counts[claim{id, g}] > f {
				agreed[id] = g
			}
		}
		best = 0
		for c, count := range counts {
			if _, settled := agreed[c.ID]; !settled {
				best = max(best, count)
			}
		}
	}
	return agreed
}

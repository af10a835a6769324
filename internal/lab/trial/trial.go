// Package trial puts a running consortium through a scenario, from outside: it
// runs the load and the observers together and merges what they find.
package trial

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/load"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/observe"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/revoker"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/keys"
)

// Options describe a trial. Scenario, Population and Sites are required. The
// operators' addresses are those of the population's policy.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Sites      sites.Control
	Mirrors    []string
	Doors      map[string][]string  // as in load.Options
	Admins     map[string]string    // likewise
	Servers    []nameservice.Server // likewise
	Transport  http.RoundTripper    // likewise
	Keys       []*keys.Keys         // of the founding operators, for their revocations
	Record     *record.Writer
	Progress   io.Writer // gets a line for each batch
	Guests     bool      // as in observe.Options
	// Shard is this process's part of the load. Others then waits for what
	// [Send] has returned on the other machines.
	Shard  population.Shard
	Others func(ctx context.Context, overdue time.Time) []Share
}

// A Share is what became of one shard of the load.
type Share struct {
	Findings  judge.Findings `json:"findings"`
	Claims    judge.Claims   `json:"claims"`
	LastBatch uint64         `json:"last_batch"`
}

func (o Options) newLoad() (*load.Load, error) {
	subjects := o.Population.SubjectKeys()
	return load.New(load.Options{
		Scenario: o.Scenario, Population: o.Population, Keys: subjects, Sites: o.Sites, Shard: o.Shard, Record: o.Record, Doors: o.Doors, Admins: o.Admins,
		Servers: o.Servers, Transport: o.Transport,
	})
}

// Send sends one shard of the load, and observes nothing.
func Send(ctx context.Context, o Options) (Share, error) {
	owners, err := o.newLoad()
	if err != nil {
		return Share{}, err
	}
	sent, err := owners.Run(ctx)
	return Share{sent, owners.Claims(), owners.LastBatch()}, err
}

// Run returns when the load's batches have passed, every request has its
// outcome, and the log has been audited; or when any of that is overdue.
func Run(ctx context.Context, o Options) (judge.Findings, error) {
	owners, err := o.newLoad()
	if err != nil {
		return judge.Findings{}, err
	}
	revocations, err := revoker.New(o.Scenario, o.Population, owners.Keys, o.Keys)
	if err != nil {
		return judge.Findings{}, err
	}
	if len(o.Scenario.Revocations) > 0 {
		owners.Verified, revocations.Record = revocations.Offer, o.Record
	}
	observer, err := observe.Start(ctx, observe.Options{
		Scenario: o.Scenario, Population: o.Population, Keys: owners.Keys, Sites: o.Sites, Mirrors: o.Mirrors, Record: o.Record, Guests: o.Guests,
		Transport: o.Transport,
		Published: func(b judge.Batch) {
			if o.Progress != nil {
				offered, issued, rejected, failed := owners.Progress()
				fmt.Fprintf(o.Progress, "%v; so far %d sent, %d issued, %d rejected, %d failed\n", b, offered, issued, rejected, failed)
			}
		},
	})
	if err != nil {
		return judge.Findings{}, err
	}
	var revoked Share
	var revoking sync.WaitGroup
	revoking.Go(func() { revoked.Findings, revoked.LastBatch = revocations.Run(ctx) })
	sent, loadErr := owners.Run(ctx)
	revoking.Wait()
	sent, last := judge.Merge(sent, revoked.Findings), max(owners.LastBatch(), revoked.LastBatch)
	told := owners.Claims()
	if o.Others != nil && loadErr == nil {
		for _, share := range o.Others(ctx, owners.Overdue()) {
			sent, last = judge.Merge(sent, share.Findings), max(last, share.LastBatch)
			told.Add(share.Claims)
		}
	}
	seen, observeErr := observer.Finish(ctx, max(o.Scenario.Load.End(), last+1), told)
	if loadErr != nil || observeErr != nil {
		return judge.Findings{}, cmp.Or(loadErr, observeErr)
	}
	return judge.Merge(sent, seen), nil
}

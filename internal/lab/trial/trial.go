// Package trial puts a running consortium through a scenario, from outside: it
// runs the load and the observers together and merges what they find.
package trial

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/load"
	"github.com/lantern-trust/lantern/internal/lab/observe"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Options describe a trial. Scenario, Population and Sites are required. The
// operators' addresses are those of the population's policy.
type Options struct {
	Scenario   *scenario.Scenario
	Population *population.Population
	Sites      observe.Sites
	Mirrors    []string
	Record     *record.Writer
	Progress   io.Writer // gets a line for each batch
	ACME       load.ACME
}

// Run returns when the load's batches have passed, every request has its
// outcome, and the log has been audited; or when any of that is overdue.
func Run(ctx context.Context, o Options) (judge.Findings, error) {
	keys := o.Population.SubjectKeys()
	owners, err := load.New(load.Options{Scenario: o.Scenario, Population: o.Population, Keys: keys, Record: o.Record, ACME: o.ACME})
	if err != nil {
		return judge.Findings{}, err
	}
	observer, err := observe.Start(ctx, observe.Options{
		Scenario: o.Scenario, Population: o.Population, Keys: keys, Sites: o.Sites, Mirrors: o.Mirrors, Record: o.Record,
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
	sent, loadErr := owners.Run(ctx)
	plan := &o.Scenario.Load
	seen, observeErr := observer.Finish(ctx, max(plan.First+uint64(plan.Batches), owners.LastBatch()+1))
	if loadErr != nil || observeErr != nil {
		return judge.Findings{}, cmp.Or(loadErr, observeErr)
	}
	return judge.Merge(sent, seen), nil
}

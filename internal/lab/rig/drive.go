package rig

import (
	"context"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/fleet"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/trial"
)

// lastWords is how long the lies of a run's last batch may take to be reported.
const lastWords = 10 * time.Second

// Run starts a rig, drives it and closes it.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*judge.Report, error) {
	r, err := Start(ctx, s, o)
	if err != nil {
		return nil, err
	}
	defer r.Close() // Its crashes are in the report.
	return r.Drive(ctx)
}

// Drive sends the scenario's load, makes its events happen, and judges what
// follows. An error means that there is no verdict; a bad one is in the report.
func (r *Rig) Drive(ctx context.Context) (*judge.Report, error) {
	if len(r.Scenario.MirrorGroups) == 0 {
		return r.drive(ctx, trial.Options{Sites: r.Sites})
	}
	mirrors, err := fleet.Start(fleet.Options{
		Policy: r.Policy, PolicyPath: r.PolicyPath, Lantern: r.Lantern, Dir: r.Dir,
		Groups: r.Scenario.MirrorGroups, Begin: r.Policy.Close(r.FirstBatch).Add(-r.Policy.Period),
	})
	if err != nil {
		return nil, err
	}
	defer mirrors.Close()
	report, err := r.drive(ctx, trial.Options{Sites: r.Sites})
	if err == nil {
		report.AddMirrors(mirrors.Judge(ctx))
	}
	return report, err
}

func (r *Rig) drive(ctx context.Context, o trial.Options) (*judge.Report, error) {
	gathered := r.Gather()
	stop := r.begin(ctx, &o)
	findings, err := trial.Run(ctx, o)
	stop()
	usage, faults := gathered()
	// A liar may be behind the others, and owns up only now and then.
	grace, cancel := context.WithTimeout(ctx, lastWords)
	defer cancel()
	for cluster.Audit(r.Scenario.Cluster, faults) != nil && pace.For(grace, 200*time.Millisecond) {
		_, faults = gathered()
	}
	for _, f := range faults {
		o.Record.Write("fault", f)
	}
	if err != nil {
		return nil, err
	}
	return judge.NewReport(r.Scenario, findings, usage, cluster.Audit(r.Scenario.Cluster, faults)), nil
}

// begin completes a trial's options, and plays this machine's events until stop.
func (r *Rig) begin(ctx context.Context, o *trial.Options) (stop func()) {
	o.Scenario, o.Population, o.Mirrors, o.Servers = r.Scenario, r.population, r.MirrorURLs(), r.Servers()
	o.Record, o.Progress, o.Keys, o.Doors, o.Admins = r.options.Record, r.options.Progress, r.Keys, r.Doors(), r.Admins()

	var playing sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	playing.Go(func() { r.Play(ctx) })
	playing.Go(func() { r.profile(ctx) })
	return func() {
		cancel()
		playing.Wait()
	}
}

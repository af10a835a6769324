package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

const (
	// spreadBound is how soon after publication a current mirror must have a batch.
	spreadBound = 30 * time.Second
	// catchUpBound is how long a mirror that is left in peace has to be whole.
	catchUpBound = time.Minute
	// suspicion is the audit's grace and timeout for what should fail it.
	suspicion = 3 * time.Second
)

// A Report is what became of a fleet.
type Report struct {
	Spreads []Spread `json:"spreads,omitempty"`
	Mirrors []Mirror `json:"mirrors"`
	Audits  []Audit  `json:"audits,omitempty"`
	Stalls  int      `json:"stalled_connections"`
}

// Mirror is what one mirror consumed.
type Mirror struct {
	Name       string  `json:"name"`
	URL        string  `json:"-"`
	Lives      int     `json:"lives"`
	CPU        float64 `json:"cpu_s"`
	PeakRSSMiB int64   `json:"peak_rss_mib"`
}

// Audit is one verdict.
type Audit struct {
	Name    string        `json:"name"`
	Verdict audit.Verdict `json:"verdict"`
	Reason  string        `json:"reason,omitempty"`
}

// Report returns the figures so far, with no audit.
func (f *Fleet) Report() *Report {
	r := &Report{Spreads: f.clock.spreads(f.Policy)}
	for _, m := range f.mirrors {
		used, lives := m.usage()
		r.Mirrors = append(r.Mirrors, Mirror{m.name, m.url(), lives, used.CPU.Round(time.Millisecond).Seconds(), used.PeakRSS >> 20})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	r.Stalls = f.stalls
	return r
}

// Judge ends the faults, and audits everything in full. Its error has each
// wrong mirror that passed, each honest one that did not, and each crash.
func (f *Fleet) Judge(ctx context.Context) (*Report, error) {
	f.calm()
	f.scripts.Wait()
	due := f.clock.published()

	suspects := make([][]Audit, len(f.liars))
	var group errgroup.Group
	for i, l := range f.liars {
		group.Go(func() (err error) {
			suspects[i], err = f.judgeLiar(ctx, l)
			return err
		})
	}
	err := group.Wait()
	honest := make([]Audit, len(f.mirrors))
	group.SetLimit(8)
	for i, m := range f.mirrors {
		group.Go(func() (err error) {
			f.awaitAnswer(ctx, m)
			honest[i], err = f.expect(ctx, m.name, m.url(), catchUpBound, audit.OK)
			return err
		})
	}
	err = cmp.Or(err, group.Wait())

	r := f.Report()
	r.Audits = append(slices.Concat(suspects...), honest...)
	for _, s := range r.Spreads {
		if s.Last > spreadBound.Seconds() || s.Batch < due && s.Mirrors < s.Of {
			f.fail(fmt.Errorf("batch %d reached %d of %d current mirrors, the last after %v s", s.Batch, s.Mirrors, s.Of, s.Last))
		}
	}
	return r, errors.Join(err, f.Err())
}

// judgeLiar audits a wrong mirror and the one that has copied from it alone.
// It then gives that one the operators too, with which it must become whole.
func (f *Fleet) judgeLiar(ctx context.Context, l *liar) ([]Audit, error) {
	want := audit.Wrong
	switch l.fault {
	case scenario.Frozen, scenario.WithheldSignatures:
		want = audit.Stale
	case scenario.Stalling:
		want = audit.Unreachable
	}
	var liar, copier Audit
	var both errgroup.Group
	both.Go(func() (err error) {
		liar, err = f.expect(ctx, string(l.fault), l.url, suspicion, want)
		return err
	})
	both.Go(func() (err error) {
		copier, err = f.expect(ctx, "copier of only "+string(l.fault), l.copier.url(), suspicion, audit.OK, audit.Stale)
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	f.fail(l.copier.kill())
	args := []string{"--source", l.url}
	for _, o := range f.Policy.Operators {
		args = append(args, "--source", o.URL)
	}
	return []Audit{liar, copier}, l.copier.start(args...)
}

func (f *Fleet) awaitAnswer(ctx context.Context, m *mirror) {
	ctx, cancel := context.WithTimeout(ctx, catchUpBound)
	defer cancel()
	if c, err := logclient.New(m.url(), f.Policy, nil); err == nil {
		pace.Poll(ctx, time.Second/20, func() bool {
			_, _, err := c.Tip(ctx, "", 0)
			return err == nil || m.crash() != nil
		})
	}
}

// expect audits one source, and notes a failure if the verdict is not one of
// those allowed, or its evidence does not hold.
func (f *Fleet) expect(ctx context.Context, name, url string, patience time.Duration, allowed ...audit.Verdict) (Audit, error) {
	results, err := audit.Run(ctx, audit.Options{Policy: f.Policy, Sources: []string{url}, Grace: patience, Timeout: patience})
	if err != nil {
		return Audit{}, err
	}
	r := results[0]
	if !slices.Contains(allowed, r.Verdict) {
		f.fail(fmt.Errorf("the audit found mirror %s %s, and not %v: %s", name, r.Verdict, allowed, r.Reason))
	}
	if r.Evidence != nil {
		if _, err := r.Evidence.Check(ctx, f.Policy); err != nil {
			f.fail(fmt.Errorf("the evidence against mirror %s does not hold: %w", name, err))
		}
	}
	return Audit{name, r.Verdict, r.Reason}, nil
}

// Summary prints the report's main figures for a person.
func (r *Report) Summary(w io.Writer) {
	var slowest float64
	var memory int64
	for _, s := range r.Spreads {
		if slowest = max(slowest, s.Last); s.Mirrors < s.Of {
			fmt.Fprintf(w, "  batch %d had reached only %d of %d current mirrors, and only those are timed\n", s.Batch, s.Mirrors, s.Of)
		}
	}
	for _, m := range r.Mirrors {
		memory = max(memory, m.PeakRSSMiB)
	}
	fmt.Fprintf(w, "  %d mirrors, peak memory %d MiB; current ones had each of %d batches within %.3f s; %d stalled connections\n",
		len(r.Mirrors), memory, len(r.Spreads), slowest, r.Stalls)
	passed := 0
	for _, a := range r.Audits {
		if a.Verdict == audit.OK {
			passed++
		} else {
			fmt.Fprintf(w, "  %-11s %s: %s\n", a.Verdict, a.Name, a.Reason)
		}
	}
	if len(r.Audits) > 0 {
		fmt.Fprintf(w, "  %d of %d audits found nothing\n", passed, len(r.Audits))
	}
}

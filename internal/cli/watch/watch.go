// Package watch is `lantern watch`: it searches the log for some domains, lists what it
// finds, and tells a hook of each entry whose key is not the owner's.
package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// ErrSurprise is in the error of a watch that was given keys, and has listed an entry with another.
var ErrSurprise = errors.New("a key that you did not list")

// Options are a watch's settings.
type Options struct {
	Policy  *policy.Policy
	Sources []string // none: the operators
	Inputs
	From   *uint64 // the first batch to search, unless State has a place
	Follow bool
	State  string // an optional directory in which to keep the place
	Hook   Hook
	Admin  string // an optional address for metrics

	JSON bool
	Out  io.Writer // for the entries
	// Notes gets summaries and warnings, from several goroutines.
	Notes    io.Writer
	Progress func(format string, args ...any)
}

// A monitor is a watch that is running. One goroutine searches, and another calls the hook.
type monitor struct {
	Options
	state *state

	batches int
	doubt   error // that the newest batches were among those searched

	entries, surprises, warnings, hookFailures, next atomic.Uint64
	level                                            atomic.Int64 // when it last reached the log's end, in Unix seconds
}

// Run searches the log to its end, or with Follow until ctx ends.
func Run(ctx context.Context, o Options) (err error) {
	domains, keys, err := o.read(o.Policy)
	if err != nil {
		return err
	}
	log, err := logsearch.Open(o.Policy, o.Sources)
	if err := errors.Join(err, o.Hook.check()); err != nil {
		return err
	}
	m := &monitor{Options: o}
	if m.state, err = openState(o.State, o.Policy); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.state.close()) }()
	operators := client.New(o.Policy, client.Options{})
	w := logsearch.Watch{
		Domains: domains, Keys: keys, Follow: o.Follow,
		Entries: func(ids []request.ID) []uint64 { return operators.Entries(ctx, ids...) },
		Report:  m.report, ReportOpen: m.reportOpen, Revoked: m.show, Moved: m.moved, Warn: m.warn,
	}
	if w.Place, w.Earlier, err = m.state.resume(domains, o.From, o.Notes); err != nil {
		return err
	}
	m.warnUnsaved(m.state.save())
	err = m.run(ctx, len(domains), func(ctx context.Context) error { return log.Watch(ctx, w) })
	if err = errors.Join(err, m.doubt); m.surprises.Load() > 0 && o.hasKeys() { // which stands, whatever could not be checked
		return errors.Join(fmt.Errorf("%d entries have %w", m.surprises.Load(), ErrSurprise), err)
	}
	return err
}

// run has the hook called and the metrics served beside a search.
func (m *monitor) run(ctx context.Context, domains int, search func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	if m.Admin != "" {
		registry := prometheus.NewRegistry()
		registry.MustRegister(admin.Collector(func(to admin.Metrics) { m.measure(to, domains) }))
		listener, err := admin.Server(m.Admin, serve.NewMonitor(slog.New(slog.NewTextHandler(m.Notes, nil)), registry)).Listen()
		if err != nil {
			return err
		}
		tasks.Go(func() error { return listener.Serve(ctx, admin.Handler(registry, nil)) })
	}
	searched := make(chan struct{})
	tasks.Go(func() error { defer stop(); return m.tell(ctx, searched) })
	err := search(ctx)
	close(searched)
	return errors.Join(err, tasks.Wait())
}

func (m *monitor) measure(to admin.Metrics, domains int) {
	to.Gauge("watch_domains", "Domains that are watched.", float64(domains))
	to.Gauge("watch_next_batch", "The first batch that has not been searched to its close.", float64(m.next.Load()))
	to.Gauge("watch_searched_timestamp_seconds", "When the search last reached the end of a log that was up to date.", float64(m.level.Load()))
	to.Gauge("watch_untold", "Surprises that the hook has yet to take.", float64(m.state.countUntold()))
	to.Counter("watch_entries", "Entries found for the domains.", m.entries.Load())
	to.Counter("watch_surprises", "Entries found with a key that is not the owner's.", m.surprises.Load())
	to.Counter("watch_hook_failures", "Calls of the hook that failed.", m.hookFailures.Load())
	to.Counter("watch_warnings", "Times that the log or the keys could not be read, the state could not be saved, or the log was out of date.", m.warnings.Load())
}

func (m *monitor) note(format string, args ...any) { _, _ = fmt.Fprintf(m.Notes, format+"\n", args...) }

func (m *monitor) warn(err error) {
	if m.warnings.Add(1); m.Follow || errors.Is(err, logsearch.ErrKeysUnread) {
		m.note("warning: %v", err)
	} else {
		m.doubt = fmt.Errorf("newer entries may have been missed: %w", err)
	}
}

func (m *monitor) report(batch, newest uint64, found []logsearch.Sighting) error {
	if err := m.list(found); err != nil {
		return err
	}
	if m.batches++; batch < newest {
		m.Progress("Searched up to batch %d of %d.", batch, newest)
	} else {
		m.note("Searched %d batches, up to batch %d: %d entries, %d with an unknown key.", m.batches, batch, m.entries.Load(), m.surprises.Load())
	}
	return nil
}

func (m *monitor) reportOpen(batch uint64, found []logsearch.Sighting) error {
	err := m.list(found)
	if err == nil && (len(found) > 0 || !m.Follow) {
		m.note("Searched batch %d, which is still open: %d entries in all, %d with an unknown key.", batch, m.entries.Load(), m.surprises.Load())
	}
	return err
}

func (m *monitor) list(found []logsearch.Sighting) error {
	for _, s := range found {
		// With one more domain, a key that was known may no longer count for every name.
		if was := m.state.listing(s); !was.seen || !was.unknown && !s.KnownKey {
			if m.entries.Add(1); !s.KnownKey {
				m.surprise(s)
			}
		}
		if err := m.show(s); err != nil {
			return err
		}
	}
	return nil
}

func (m *monitor) surprise(s logsearch.Sighting) {
	if m.surprises.Add(1); m.Hook != (Hook{}) {
		m.state.enqueue(s)
	}
}

// show prints an entry, unless it has been printed as it is now.
func (m *monitor) show(s logsearch.Sighting) (err error) {
	switch was := m.state.listing(s); {
	case was == was.with(s):
		return nil
	case m.JSON:
		err = json.NewEncoder(m.Out).Encode(s)
	default:
		_, err = fmt.Fprintln(m.Out, describe(s))
	}
	if err == nil {
		m.state.see(s)
	}
	return err
}

func (m *monitor) moved(to logsearch.Place, level bool) error {
	if m.next.Store(*to.From); level {
		m.level.Store(time.Now().Unix())
	}
	m.warnUnsaved(m.state.move(to, level))
	return nil
}

// warnUnsaved lets the search go on, since the next start only repeats what was not saved.
func (m *monitor) warnUnsaved(err error) {
	if err != nil {
		m.warnings.Add(1)
		m.note("warning: the state is not saved: %v", err)
	}
}

func describe(s logsearch.Sighting) string {
	mark, revoked := "UNKNOWN KEY", ""
	if s.KnownKey {
		mark = "known key"
	}
	if s.Revoked != nil {
		revoked = fmt.Sprintf("  revoked in batch %d", s.Revoked.Batch)
	}
	return fmt.Sprintf("%-11s  %s  batch %d  entry %d  %s  %q%s",
		mark, s.KeyHash, s.Batch, s.Index, s.NotBefore.Format(time.RFC3339), strings.Join(s.Names, " "), revoked)
}

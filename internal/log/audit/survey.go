package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// knowledge is what all sources together showed of the log when the audit began.
type knowledge struct {
	at          time.Time
	windows     []*window.Signed // one for each number seen; all agree
	view        window.View      // of all that agree
	respondents []*respondent
	rivals      []respondent // the references, whether or not they have a view
	// wrong holds, by URL, what is proven against the views. It is not left to
	// the exams, since a source may show its other face there.
	wrong    map[string]*Evidence
	missed   map[string]error // by URL, why a view did not come
	answered map[string]bool  // whether each reference's did
}

// survey gathers the views. Where two conflict, the first to be listed stands
// and the other's source is blamed, so references come first.
func survey(ctx context.Context, o *Options, references, sources []*logclient.Client) *knowledge {
	k := &knowledge{at: time.Now(), wrong: make(map[string]*Evidence), missed: make(map[string]error), answered: make(map[string]bool)}
	clients := slices.Clone(references)
	for _, c := range sources {
		if !includes(references, c) {
			clients = append(clients, c)
		}
	}
	seen, errs := make([]respondent, len(clients)), make([]error, len(clients))
	// A reference that gets no verdict holds nobody up for long, once all but f have answered, and more than f.
	hurry, cut := context.WithCancel(ctx)
	defer cut()
	var heard atomic.Int64
	enough := int64(max(len(references)-o.Policy.Faults(), min(len(references), o.Policy.Faults()+1)))
	pace.Each(clients, parallelSources, func(i int, c *logclient.Client) {
		seen[i] = respondent{client: c, reference: i < len(references)}
		ctx, patience := ctx, *o
		if !includes(sources, c) {
			ctx, patience.Grace = hurry, 0
		}
		if errs[i] = seen[i].hear(ctx, &patience); errs[i] == nil && seen[i].reference && heard.Add(1) == enough {
			time.AfterFunc(3*o.Timeout, cut)
		}
	})
	k.rivals = seen[:len(references)]
	for i, c := range clients {
		if seen[i].reference {
			k.answered[c.URL()] = errs[i] == nil
		}
		if errs[i] != nil {
			k.missed[c.URL()], k.wrong[c.URL()] = errs[i], (&exam{Options: o, client: c}).evidence(errs[i])
		} else if k.wrong[c.URL()] = k.add(o.Policy, c.URL(), seen[i].view); k.wrong[c.URL()] == nil {
			k.respondents = append(k.respondents, &seen[i])
		}
	}
	return k
}

// hear gets the respondent's view and tip, with as much patience as an exam has.
func (w *respondent) hear(ctx context.Context, o *Options) error {
	e := &exam{Options: o, client: w.client, result: Result{Verdict: OK}}
	if time.Now().Before(o.Policy.Close(0)) { // No view is on its way.
		e.Options = new(*o)
		e.Grace = 0
	}
	var slow error
	err := e.ask(ctx, func(ctx context.Context) (err error) {
		if slow != nil {
			w.view, err = w.client.NewestWindows(ctx, slow)
		} else if w.view, err = w.client.Windows(ctx); err != nil && ctx.Err() != nil {
			slow = fmt.Errorf("%s: %w", api.PathView, context.Cause(ctx))
		}
		return err
	})
	if err == nil {
		_ = e.ask(ctx, func(ctx context.Context) (err error) { // A bad tip is for the exam to judge.
			w.tip, _, err = w.client.Tip(ctx, "", 0)
			return err
		})
	}
	if w.reference && (err == nil || isGone(err)) {
		limited, cancel := context.WithTimeout(ctx, o.Timeout)
		defer cancel()
		w.checkpoint, _ = w.client.UncheckedCheckpoint(limited) // likewise
	}
	return err
}

// uncompared returns an error if there are references other than source, and none gave a view.
func (k *knowledge) uncompared(source string) (err error) {
	for reference, answered := range k.answered {
		if reference == source {
			continue
		}
		if answered {
			return nil
		}
		err = errors.New("no reference gave a view to compare it with")
	}
	return err
}

// hasReference reports whether any has given its view, or said that it has none.
func (k *knowledge) hasReference() bool {
	for reference, answered := range k.answered {
		if answered || isGone(k.missed[reference]) {
			return true
		}
	}
	return false
}

func includes(clients []*logclient.Client, c *logclient.Client) bool {
	return slices.ContainsFunc(clients, func(other *logclient.Client) bool { return other.URL() == c.URL() })
}

// add takes in a source's view, or returns evidence that it is of a fork.
func (k *knowledge) add(p *policy.Policy, source string, view window.View) *Evidence {
	for _, w := range view {
		if fork := findFork(p, source, w, slices.Concat(k.windows, view)); fork != nil {
			return fork
		}
	}
	for _, w := range view {
		if !slices.ContainsFunc(k.windows, func(held *window.Signed) bool { return held.Number == w.Number }) {
			k.windows = append(k.windows, w)
		}
	}
	k.view = window.NewView(slices.Concat(k.view, view)...)
	return nil
}

// findFork returns evidence if w conflicts with any of the others.
func findFork(p *policy.Policy, source string, w *window.Signed, others []*window.Signed) *Evidence {
	for _, other := range others {
		if err := verify.CheckAgreement(w, other); err != nil {
			return newEvidence(p, source, err, w, other)
		}
	}
	return nil
}

// lag returns what a source's view lacks of the log as it was known, if anything.
func (k *knowledge) lag(p *policy.Policy, source string, view window.View) error {
	published := view.Published()
	// With no reference to go by, there is still the schedule. Other sources
	// will not do: they may all have stopped together.
	alone := len(k.references(source)) == 0
	if late := k.at.Sub(p.Close(published)); alone && late > api.Deadline {
		return stalef("it lacks batch %d, which closed %v ago", published, late.Round(time.Second))
	}
	if len(k.view) > 0 && published <= k.view[0].Number {
		return stalef("it has %d windows, and others have %d", published, k.view[0].Number+1)
	}
	for _, w := range k.windows {
		owed := k.owed(p, source, func(other *respondent) policy.Set { return other.view.Signers(w.Number) })
		if err := withheld(w.Number, owed, view.Signers(w.Number)); err != nil && w.Number >= view[0].First() {
			return err
		}
	}
	return k.lacksCosigners(p, source, view)
}

func withheld(n uint64, owed, served policy.Set) error {
	if owed&^served == 0 {
		return nil
	}
	return stalef("it withholds signatures that others have on window %d: those of operators %v", n, owed&^served)
}

// A staleError says what a source lacks.
type staleError string

func (e staleError) Error() string { return string(e) }
func (e staleError) Unwrap() error { return logclient.ErrMissing }

func stalef(format string, args ...any) error { return staleError(fmt.Sprintf(format, args...)) }

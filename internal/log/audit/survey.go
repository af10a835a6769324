package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// knowledge is what all sources together showed of the log when the audit began.
type knowledge struct {
	at        time.Time
	windows   []*window.Signed // one for each number seen; all agree
	view      window.View      // of all that agree
	witnesses []*witness
	// wrong holds, by URL, what is proven against the views. It is not left to
	// the exams, since a source may show its other face there.
	wrong map[string]*Evidence
}

// survey gathers the views. Where two conflict, the first to be listed stands
// and the other's source is blamed, so references come first.
func survey(ctx context.Context, o *Options, references, sources []*logclient.Client) *knowledge {
	k := &knowledge{at: time.Now(), wrong: make(map[string]*Evidence)}
	clients := slices.Clone(references)
	for _, c := range sources {
		if !includes(references, c) {
			clients = append(clients, c)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	views, errs := make([]window.View, len(clients)), make([]error, len(clients))
	tips := make([]*api.Tip, len(clients))
	var calls sync.WaitGroup
	for i, c := range clients {
		calls.Go(func() { tips[i], _, _ = c.Tip(ctx, "", 0) })
		calls.Go(func() { views[i], errs[i] = c.OrNewest(ctx, c.Windows) })
	}
	calls.Wait()
	for i, c := range clients {
		if errs[i] != nil { // any failure but a wrong answer is for the exam to judge
			k.wrong[c.URL()] = (&exam{Options: o, client: c}).evidence(errs[i])
		} else if k.wrong[c.URL()] = k.add(o.Policy, c.URL(), views[i]); k.wrong[c.URL()] == nil {
			k.witnesses = append(k.witnesses, &witness{c, i < len(references), views[i], tips[i]})
		}
	}
	return k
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
	var published uint64
	if len(view) > 0 {
		published = view[0].Number + 1
	}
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
		owed := k.owed(p, source, func(other *witness) policy.Set { return other.view.Signers(w.Number) })
		if err := withheld(w.Number, owed, view.Signers(w.Number)); err != nil && w.Number >= view[0].First() {
			return err
		}
	}
	return nil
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

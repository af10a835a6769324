// Package survey asks every operator how it is, for `lantern status`.
//
// Windows and evidence are verified. All else is an operator's own word, so what is said of
// one operator is the median of what the others say, which liars cannot move
// beyond an honest answer while they are the minority of those who speak.
package survey

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A State is the worst that is true of an operator or a mirror.
type State string

// The states, worst first.
const (
	Unreachable State = "unreachable"
	Wrong       State = "wrong" // another operator or policy, or a window that does not verify
	// These are the kinds of api.Fault. A mirror can be Behind, by more than one window.
	Failing          = State(api.Failing)
	Recovering       = State(api.Recovering)
	Isolated         = State(api.Isolated)
	Stalled          = State(api.Stalled)
	Behind           = State(api.Behind)
	Impaired         = State(api.Impaired)
	Halted     State = "halted" // it endorses no new certificate, and has no fault
	OK         State = "ok"
)

// A Report is the consortium's state at one time.
type Report struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	Policy  mtc.Hash  `json:"policy"`
	// Healthy means that there are no Problems.
	Healthy bool `json:"healthy"`
	// Problems stop issuance or break a promise. Warnings do neither yet.
	Problems []string `json:"problems"`
	Warnings []string `json:"warnings"`
	// Amendment is the one that is recorded and has no published window yet, if any.
	Amendment *Amendment `json:"amendment,omitempty"`
	// Window is the newest that verifies, or nil if there is none.
	Window *Window `json:"window"`
	// NextBatch is the first that is not published, or nil if nobody can say. NextClose may be past.
	NextBatch *uint64    `json:"next_batch"`
	NextClose *time.Time `json:"next_close"`
	// Hearsay means that NextBatch is the operators' own word, since none serves the log.
	Hearsay   bool       `json:"hearsay,omitempty"`
	Operators []Operator `json:"operators"`
	Mirrors   []Source   `json:"mirrors,omitempty"`
}

// An Amendment is a change of the policy that is on its way.
type Amendment struct {
	Number  int       `json:"number"`
	Batch   uint64    `json:"batch"` // the first under it
	Opens   time.Time `json:"opens"`
	Changes []string  `json:"changes"`
}

// A Window describes a verified window.
type Window struct {
	Number  uint64     `json:"number"`
	Hash    mtc.Hash   `json:"hash"`
	Closed  time.Time  `json:"closed"`
	Entries uint64     `json:"entries"` // in its own batch
	Signers policy.Set `json:"signers"`
}

// A Source is an operator or a mirror, as a server of the log.
type Source struct {
	URL   string `json:"url"`
	State State  `json:"state"`
	Error string `json:"error,omitempty"`
	// Serves is the number of its newest window.
	Serves *uint64 `json:"serves"`
	// Expiry is that of the HTTPS certificate with which it answered.
	Expiry time.Time `json:"tls_expiry,omitzero"`

	view window.View
}

// An Operator is one member, as it and the others see it.
type Operator struct {
	Number int    `json:"number"`
	Name   string `json:"name"`
	Source
	// Signed is the number of the newest published window that it has signed.
	Signed *uint64 `json:"signed"`
	// ClockOffset is its clock less the others'.
	ClockOffset *time.Duration `json:"clock_offset_ns"`
	// Disagreement is the share of its verdicts that went against the outcome.
	Disagreement *float64 `json:"disagreement"`
	// Proves is what its evidence against any operator shows, checked here.
	Proves []evidence.Finding `json:"proves,omitempty"`
	Health *api.Health        `json:"health"`

	proofsUnread bool
}

// Take asks the given mirrors, and the operators of the first batch that is not
// published, until ctx ends.
func Take(ctx context.Context, p *policy.Policy, mirrors []string) (*Report, error) {
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	newest, begun := newestPolicy(ctx, p, hc)
	// The answers say whose turn it is, so until then both sets are asked.
	var before, after *Report
	var surveys errgroup.Group
	if !begun {
		surveys.Go(func() (err error) {
			before, err = take(ctx, newest.Previous(), newest, mirrors, hc)
			return err
		})
	}
	surveys.Go(func() (err error) {
		after, err = take(ctx, newest, newest, mirrors, hc)
		return err
	})
	if err := surveys.Wait(); err != nil {
		return nil, err
	}
	if before != nil && before.NextBatch != nil && *before.NextBatch < newest.First() {
		for _, o := range after.Operators {
			if newest.Previous().Operator(o.Number) == nil && o.Health == nil {
				before.warnOfState(fmt.Sprintf("operator %d, which joins with batch %d,", o.Number, newest.First()), o.Source)
			}
		}
		return before, nil
	}
	return after, nil
}

// take asks p's operators.
func take(ctx context.Context, p, newest *policy.Policy, mirrors []string, hc *http.Client) (*Report, error) {
	r := &Report{Version: 1, Time: time.Now().UTC(), Policy: p.Hash(), Mirrors: make([]Source, len(mirrors))}
	var sources []*Source
	r.Operators = make([]Operator, len(p.Operators))
	for i, o := range p.Operators {
		r.Operators[i] = Operator{Number: o.Number, Name: o.Name, Source: Source{URL: o.URL}}
		sources = append(sources, &r.Operators[i].Source)
	}
	for i, url := range mirrors {
		r.Mirrors[i].URL = url
		sources = append(sources, &r.Mirrors[i])
	}

	var wg sync.WaitGroup
	defer wg.Wait()
	for i, s := range sources {
		log, err := logclient.New(s.URL, newest, hc)
		if err != nil {
			return nil, err
		}
		wg.Go(func() {
			if s.State = OK; i < len(r.Operators) {
				r.Operators[i].ask(ctx, newest, client.NewOperator(s.URL, s.notingExpiry(hc)))
			}
			if s.State != Unreachable && s.State != Wrong {
				s.read(ctx, log)
			}
			if i >= len(r.Operators) && s.State == OK {
				s.askMirror(ctx, s.notingExpiry(hc))
			}
		})
	}
	wg.Wait()
	r.judge(p, sources)
	r.describeMembership(p, newest)
	return r, nil
}

// newestPolicy also reports whether every window before that policy's first is known to
// be published. It leaves most of the time for the survey itself.
func newestPolicy(ctx context.Context, p *policy.Policy, hc *http.Client) (_ *policy.Policy, begun bool) {
	operators := logclient.Operators(p, hc)
	patience := 2 * time.Second
	if deadline, ok := ctx.Deadline(); ok {
		patience = time.Until(deadline) / 4
	}
	newest, _ := operators.Newest(ctx, patience) // silence is the survey's to report
	published, _ := operators.Published(ctx, patience/2, newest.First())
	return newest, published >= newest.First()
}

func (o *Operator) ask(ctx context.Context, p *policy.Policy, c *client.Operator) {
	h, err := c.Health(ctx)
	switch {
	case err != nil:
		o.State, o.Error = Unreachable, err.Error()
	case h.Policy != p.Hash():
		o.State, o.Error = Wrong, "it is on a different policy, whose hash is "+h.Policy.String()
	case h.Operator != o.Number:
		o.State, o.Error = Wrong, "another operator answers at its URL"
	default:
		o.Health = h
		var why []string
		for _, fault := range slices.Backward(h.Diagnose(p, time.Now())) {
			o.State, why = State(fault.Kind), slices.Insert(why, 0, fault.Why)
		}
		if o.Error = strings.Join(why, "; "); why == nil && h.Halted != "" {
			o.State = Halted
		}
	}
	if o.Health != nil && h.Evidence > 0 {
		o.examine(ctx, p, c)
	}
}

// maxProofs bounds the work that one operator can cause.
const maxProofs = 64

// examine keeps what the operator's proofs really show.
func (o *Operator) examine(ctx context.Context, p *policy.Policy, c *client.Operator) {
	proofs, err := c.Evidence(ctx)
	o.proofsUnread = err != nil
	for _, proof := range proofs[:min(len(proofs), maxProofs)] {
		if finding, err := evidence.Check(p, message.NewVerifier(), proof); err == nil {
			o.Proves = append(o.Proves, finding)
		}
	}
}

// askMirror takes a mirror's own word for what is wrong with it, such as batches that it lacks
// behind its newest window. An export has no health.
func (s *Source) askMirror(ctx context.Context, hc *http.Client) {
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(s.URL, "/")+api.PathHealth, nil)
	if err != nil {
		return // Its view has come from that URL.
	}
	resp, err := hc.Do(call)
	if err != nil {
		s.State, s.Error = Unreachable, err.Error()
		return
	}
	defer resp.Body.Close()
	var health struct{ Problem string }
	if json.NewDecoder(io.LimitReader(resp.Body, api.MaxBodySize)).Decode(&health) == nil && health.Problem != "" {
		s.State, s.Error = Impaired, health.Problem
	}
}

func (s *Source) read(ctx context.Context, log *logclient.Client) {
	var failure error
	view, err := log.OrNewest(ctx, func(ctx context.Context) (view window.View, _ error) {
		view, failure = log.View(ctx)
		return view, failure
	})
	if err == nil && failure != nil {
		if slices.ContainsFunc(view[0].Revocations, func(list mtc.Hash) bool { return list != mtc.Hash{} }) {
			s.Error = cmp.Or(s.Error, "its view, which has revocation lists in it, did not come in time")
		} else {
			err = failure // Nothing makes it large.
		}
	}
	if _, wrong := errors.AsType[*logclient.WrongError](err); wrong {
		s.State, s.Error = Wrong, err.Error()
	} else if err == nil {
		s.view, s.Serves = view, &view[0].Number
	} else if !errors.Is(err, logclient.ErrMissing) {
		s.State, s.Error = Unreachable, err.Error()
	}
}

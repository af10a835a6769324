package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/request"
)

const (
	collectors = 8 // status calls at once
	maxRest    = 5 * time.Second
	// crossCheckEvery is the share of certificates, beside all rejections, on
	// which a second operator is heard.
	crossCheckEvery = 16
	// signerGrace is how many windows after its second batch a certificate may
	// still get its signers, with no entry to come, before it counts as unusable.
	signerGrace = 2
)

// collect asks for outcomes until sent is closed and every ticket has one.
func (l *Load) collect(ctx context.Context, sent <-chan struct{}) {
	var workers sync.WaitGroup
	for range collectors {
		workers.Go(func() {
			for ctx.Err() == nil && (!closed(sent) || !l.queue.empty()) {
				if g := l.queue.take(l.roster.published(), time.Now()); g != nil {
					l.queue.finish(l.settle(ctx, g))
				} else {
					pace.For(ctx, pollInterval/2)
				}
			}
		})
	}
	workers.Wait()
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// An answer is one operator's account of one ticket.
type answer struct {
	*ticket
	from      *member
	published uint64 // windows that it had before it was asked
	status    *api.Status
	err       error
}

// ask makes one status call. It returns nothing if the call fails.
func (l *Load) ask(ctx context.Context, m *member, tickets []ticket) []answer {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ids, published := make([]request.ID, len(tickets)), m.published.Load()
	for i := range tickets {
		ids[i] = tickets[i].id
	}
	statuses, errs, err := m.api.Statuses(ctx, ids, 0)
	if err != nil {
		return nil
	}
	answers := make([]answer, len(tickets))
	for i := range answers {
		answers[i] = answer{&tickets[i], m, published, statuses[i], errs[i]}
		if serial := tickets[i].serial; l.Record.Keeps(serial) {
			l.Record.Write("status", record.Status{
				Time: time.Now(), Site: serial, Attempt: int(tickets[i].attempt), Operator: m.number, Published: published, Status: statuses[i], Error: errorType(errs[i]),
			})
		}
	}
	return answers
}

func errorType(err error) string {
	if err == nil {
		return ""
	}
	return api.NewProblem(err).Type
}

// A step is what to do next about a ticket.
type step int

const (
	done step = iota
	askSoon
	askAtNextWindow
)

// settle asks one operator about a group, and returns what is left of it.
func (l *Load) settle(ctx context.Context, g *group) (soon, later *group) {
	rest := min(max(2*g.rest, pollInterval), maxRest)
	soon, later = &group{window: g.window, notBefore: time.Now().Add(rest), rest: rest}, new(group)
	var answers, doubted []answer
	ready := l.roster.having(g.window)
	if len(ready) > 0 {
		answers = l.ask(ctx, ready[0], g.tickets)
	}
	if answers == nil {
		soon.tickets = g.tickets
	}
	for _, a := range answers {
		switch l.hear(ctx, a) {
		case askSoon:
			soon.tickets = append(soon.tickets, *a.ticket)
		case askAtNextWindow:
			later.tickets, later.window = append(later.tickets, *a.ticket), max(a.published, g.window+1)
		case done:
			if a.status != nil {
				l.doubt(a.serial, a.status.Verdicts...)
			}
			if a.status != nil && (a.status.State == api.Rejected || a.serial.Index()%crossCheckEvery == 0) {
				doubted = append(doubted, a)
			}
		}
	}
	if len(doubted) > 0 {
		l.crossCheck(ctx, g.window, doubted)
	}
	return soon, later
}

// hear holds an answer to P4, and counts the outcome if there is one.
func (l *Load) hear(ctx context.Context, a answer) step {
	site := l.Population.Site(a.serial)
	switch {
	case l.breach(&site, a):
		return done
	case a.err != nil:
		return askSoon
	case a.status.State == api.Pending && l.cutShort(a.batch):
		l.unsettled(&site, a.batch, "pending")
		return done
	case a.status.State == api.Pending:
		return askAtNextWindow
	case a.status.State == api.Rejected:
		l.count(&site, func(*judge.Outcomes) { l.lastBatch = max(l.lastBatch, *a.status.Batch) })
		if l.Scenario.Bounds.Lapses && l.lapsed(&site, a) {
			l.followers.note(site.Serial, byAudit, endRejected)
			l.failed(&site, "lapsed", reasons(a.status), func(c *judge.Outcomes) { c.Refused++ })
			return done
		}
		l.rejected(&site, "rejected", reasons(a.status))
		l.brokeReceipt(&site, a.batch, reasons(a.status))
		return done
	case a.status.Certificate != nil:
		return l.accept(ctx, &site, a)
	case a.status.LastChancePassed && a.published > a.batch+1+signerGrace:
		l.unusable(&site)
		return done
	}
	a.included = true
	return askSoon
}

// lapsed reports whether a good native request was rejected before any receipt, with no honest operator's no.
func (l *Load) lapsed(site *population.Site, a answer) bool {
	return good(site) && !site.ACME && !a.receipt &&
		!slices.ContainsFunc(a.status.Verdicts, func(v api.Verdict) bool { return !v.Yes && l.roster.has(v.Operator) })
}

// brokeReceipt is for a request that was rejected after its receipt. No bound excuses that for a good one.
func (l *Load) brokeReceipt(site *population.Site, batch uint64, reason string) {
	if good(site) {
		l.violations.Addf(judge.GoodRejected, "%s has a receipt for batch %d, and was rejected: %.1000s", site.Base(), batch, reason)
	}
}

// unsettled counts an acknowledged request that had no outcome when the run ended.
// Only a bad one may still need the second chance that a run with stop_after leaves out.
func (l *Load) unsettled(site *population.Site, batch uint64, cause string) {
	l.left(site, cause)
	if good(site) || !l.cutShort(batch) {
		l.violations.Addf(judge.Unsettled, "%s has a receipt for batch %d, and no outcome: %s", site.Base(), batch, cause)
	}
}

// breach reports whether an honest operator has said what none may.
func (l *Load) breach(site *population.Site, a answer) bool {
	var rule judge.Rule
	var what string
	switch s := a.status; {
	case errors.Is(a.err, api.ErrUnknown) && a.published > a.batch:
		rule, what = judge.Forgotten, "does not know it"
	case errors.Is(a.err, api.ErrExpired):
		rule, what = judge.Forgotten, "no longer remembers it, though no run lasts the 7 days for which it must"
	case a.err != nil, s.State == api.Pending && a.published <= a.batch+1:
		return false
	case s.State != api.Included && s.State != api.Rejected || s.Batch == nil:
		rule, what = judge.Unsettled, "has no outcome"
	case *s.Batch > a.batch+1:
		rule, what = judge.Unsettled, "has it "+outcome(s)
	case s.State == api.Rejected && a.included:
		rule, what = judge.OutcomesDiffer, "has it rejected, after it was said to be included"
	case s.State == api.Rejected && reasons(s) == "":
		rule, what = judge.NoReason, "has it rejected for no reason"
	default:
		return false
	}
	l.violations.Addf(rule, "%s (%v) has a receipt for batch %d; with %d windows published, operator %d %s",
		site.Base(), a.id, a.batch, a.published, a.from.number, what)
	return true
}

func (l *Load) accept(ctx context.Context, site *population.Site, a answer) step {
	batch, err := l.verify(ctx, a.from, site, a.ticket, a.status.Certificate)
	switch {
	case errors.Is(err, errNoView):
		return askSoon
	case err != nil:
		l.violations.Addf(judge.BadCertificate, "%s, from operator %d: %v", site.Base(), a.from.number, err)
	default:
		l.issued(site, a.ticket, batch)
	}
	return done
}

// crossCheck compares settled outcomes with another operator's, if one is up.
func (l *Load) crossCheck(ctx context.Context, window uint64, first []answer) {
	tickets := make([]ticket, len(first))
	for i, a := range first {
		tickets[i] = *a.ticket
	}
	var second []answer
	// The first to publish is often asked before the others are known to have.
	for try := 0; second == nil && try < 3 && pace.For(ctx, time.Duration(try)*pollInterval); try++ {
		for _, m := range l.roster.having(window) {
			if second == nil && m != first[0].from {
				second = l.ask(ctx, m, tickets)
			}
		}
	}
	for i, b := range second {
		a, site := first[i], l.Population.Site(b.serial)
		if l.breach(&site, b) || b.err != nil || b.status.State == api.Pending {
			continue // it is behind, and within its promise
		}
		l.count(&site, func(*judge.Outcomes) { l.counts.CrossChecked++ })
		if outcome(a.status) != outcome(b.status) {
			l.violations.Addf(judge.OutcomesDiffer, "%s is %s at operator %d, and %s at operator %d",
				site.Base(), outcome(a.status), a.from.number, outcome(b.status), b.from.number)
		}
	}
}

func outcome(s *api.Status) string {
	if s.Batch == nil {
		return string(s.State)
	}
	return fmt.Sprintf("%s in batch %d", s.State, *s.Batch)
}

// reasons returns all that a rejection says about its cause.
func reasons(s *api.Status) string {
	list := make([]string, 0, len(s.Verdicts)+1)
	if s.Detail != "" {
		list = append(list, s.Detail)
	}
	for _, v := range s.Verdicts {
		list = append(list, fmt.Sprintf("operator %d: %v", v.Operator, v))
	}
	return strings.Join(list, "; ")
}

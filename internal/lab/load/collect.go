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
	"github.com/lantern-trust/lantern/verify"
)

const (
	collectors = 8 // status calls at once
	maxRest    = 5 * time.Second
	// crossCheckEvery is the share of certificates on which a second operator is heard.
	crossCheckEvery = 16
	// signerGrace is how many windows after the one that follows its last entry a certificate may
	// still get its signers, with no entry to come, before it counts as unusable.
	signerGrace = 2
)

// keep has a request asked about once its batch has closed, if the run lasts until then.
func (l *Load) keep(t ticket) {
	if l.Scenario.Load.Awaits(t.batch) {
		l.queue.add(t)
	} else if !t.issued {
		l.abandon([]ticket{t})
	}
}

// collect asks for outcomes until sent is closed and every ticket has one.
func (l *Load) collect(ctx context.Context, sent <-chan struct{}) {
	var workers sync.WaitGroup
	for range collectors {
		workers.Go(func() {
			for ctx.Err() == nil && (!closed(sent) || !l.queue.empty()) {
				if g := l.queue.take(l.roster.published(), time.Now()); g != nil {
					next := time.Now().Add(l.collectingTime(g))
					l.queue.finish(l.settle(ctx, g))
					pace.Until(ctx, next)
				} else {
					pace.For(ctx, pollInterval/2)
				}
			}
		})
	}
	workers.Wait()
}

// collectingTime returns a group's share of the time that each collector has for a batch.
func (l *Load) collectingTime(g *group) time.Duration {
	share := float64(len(g.tickets)*collectors*max(l.Shard.Count, 1)) / float64(l.Population.Count(g.tickets[0].serial.Batch()))
	return time.Duration(min(share, 1) * float64(l.Scenario.Load.CollectOver.Duration))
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
	if err != nil || published <= tickets[0].batch { // It has gone down since it was chosen.
		return nil
	}
	answers := make([]answer, len(tickets))
	for i := range answers {
		answers[i] = answer{&tickets[i], m, published, statuses[i], errs[i]}
		l.recordStatus(record.Status{
			Site: tickets[i].serial, Attempt: int(tickets[i].attempt), Operator: m.number, Published: published, Status: statuses[i], Error: errorType(errs[i]),
		})
	}
	return answers
}

// recordStatus moves any inclusion out of the status, so that its slice is written once.
func (l *Load) recordStatus(line record.Status) {
	if !l.Record.Keeps(line.Site) {
		return
	}
	if line.Status != nil && line.Status.Inclusion != nil {
		line.Status = new(*line.Status)
		line.Inclusion, _ = l.claims.admit(l.client.Policy(), line.Operator, line.Status.Inclusion) // It may be under a later policy.
		line.Status.Inclusion = nil
	}
	line.Time = time.Now()
	l.Record.Write("status", line)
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
			if a.status != nil && a.told == api.Included && a.serial.Index()%crossCheckEvery == 0 {
				doubted = append(doubted, a)
			}
		}
	}
	if len(doubted) > 0 {
		l.crossCheck(ctx, g.window, doubted)
	}
	return soon, later
}

// hear holds an answer to what the owner was told, and counts the outcome if it is the first.
func (l *Load) hear(ctx context.Context, a answer) step {
	site := l.Population.Site(a.serial)
	switch {
	case l.breach(&site, a):
		return done
	case a.err != nil && (a.told == api.Included || !errors.Is(a.err, api.ErrUnknown) && !errors.Is(a.err, api.ErrExpired)):
		return askSoon
	case a.told != api.Included, a.status.Certificate != nil && l.accept(ctx, &site, a):
		return done
	case a.published <= a.status.Entries[len(a.status.Entries)-1].Batch+1+signerGrace:
	case a.issued && a.status.Certificate == nil:
		l.neverCompact(&site, a.ticket)
		return done
	case a.status.LastChancePassed && a.status.Certificate == nil:
		l.unusable(&site)
		return done
	}
	if a.issued && !l.Scenario.Load.Awaits(a.status.Entries[len(a.status.Entries)-1].Batch) {
		return done
	}
	return askSoon
}

// unsettled counts a request that a door had taken, and that had no outcome when the run ended.
// Only a bad one may need more time than a run that stops early gives it.
func (l *Load) unsettled(site *population.Site, cause string) {
	l.left(site, cause)
	if plan := &l.Scenario.Load; good(site) || plan.Awaits(plan.End()) {
		l.violations.Addf(judge.Unsettled, "%s (%s) has no outcome: %s", site.Base(), site.Class.Name, cause)
	}
}

// breach reports whether an honest operator, which has published the ticket's batch, has said what none may.
func (l *Load) breach(site *population.Site, a answer) bool {
	var rule judge.Rule
	var what string
	switch s := a.status; {
	case a.told == api.Rejected && a.err == nil && s.State == api.Included:
		rule, what = judge.OutcomesDiffer, "has it "+outcome(s)
	case a.told != api.Included:
		return false
	case errors.Is(a.err, api.ErrUnknown):
		rule, what = judge.Forgotten, "does not know it"
	case errors.Is(a.err, api.ErrExpired):
		rule, what = judge.Forgotten, "no longer remembers it, though no run lasts the 7 days for which it must"
	case a.err != nil:
		return false
	case s.State != api.Included:
		rule, what = judge.Forgotten, "has it "+outcome(s)
	case !slices.ContainsFunc(s.Entries, func(e api.Entry) bool { return e.Batch == a.batch && e.Index == a.index }):
		rule, what = judge.Misplaced, fmt.Sprintf("has it in the entries %v, and not at index %d", s.Entries, a.index)
	default:
		return false
	}
	l.violations.Addf(rule, "%s (%v) was said to be %s in batch %d; with %d windows published, operator %d %s",
		site.Base(), a.id, a.told, a.batch, a.published, a.from.number, what)
	return true
}

// accept judges the certificate in a status, and reports whether that settles the ticket.
func (l *Load) accept(ctx context.Context, site *population.Site, a answer) bool {
	c, err := l.check(ctx, a.from, site, a.ticket, a.status.Certificate)
	switch {
	case errors.Is(err, errNoView):
		return false
	case errors.Is(err, verify.ErrRevoked) && len(l.Scenario.Revocations) > 0:
		return true // Package revoker judges that.
	case err != nil:
		l.violations.Addf(judge.BadCertificate, "%s, from operator %d: %v", site.Base(), a.from.number, err)
		return true
	case !a.issued:
		l.issued(a.from.number, site, a.ticket, c)
	}
	if !c.standalone {
		l.count(site, func(*judge.Outcomes) { l.counts.Download.Add(time.Since(l.policy.Close(c.Batch))) })
	}
	return !c.standalone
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
		if l.breach(&site, b) || b.err != nil {
			continue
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

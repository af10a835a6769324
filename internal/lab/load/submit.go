package load

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/request"
)

// submit waits in line until trying ends, and returns the errands whose
// requests became too old meanwhile.
func (l *Load) submit(ctx, trying context.Context, errands []*errand, reqs []*request.Request) (stale []*errand) {
	l.sign(errands[0], reqs)
	ids := make([]request.ID, len(reqs))
	for i, e := range errands {
		l.recordRequest(&e.Site, reqs[i])
		ids[i], e.key = reqs[i].ID(l.policy), reqs[i].Key
		l.submitting.Store(ids[i], e)
	}
	var (
		mu       sync.Mutex
		checking []int
		later    sync.WaitGroup
	)
	defer later.Wait()
	end := func(i int, ack client.Ack) {
		e := errands[i]
		l.submitting.Delete(ids[i])
		lapsed := e.taken.Load() != nil && tooOld(ack.Err) && good(&e.Site)
		if lapsed {
			l.count(&e.Site, func(*judge.Outcomes) { l.counts.Lapsed++ })
		}
		if lapsed && l.metOutage(*e.taken.Load(), time.Now()) {
			l.count(&e.Site, func(*judge.Outcomes) { l.counts.LapsedInOutage++ })
		}
		switch rejection, rejected := errors.AsType[*client.RejectedError](ack.Err); {
		case !l.checkAck(e, reqs[i], ack):
		case ack.Err == nil:
			l.acknowledged(e)
			later.Go(func() { l.obtain(ctx, e, reqs[i], ack) })
			if e.Resend { // Whatever the answer to a repeat, the log must not have the request twice.
				later.Go(func() { l.client.Submit(trying, 0, reqs[i]) })
			}
		case rejected:
			l.offered(e)
			l.rejected(&e.Site, "rejected", reasons(rejection.Status))
			l.keep(l.ticket(e, ids[i], api.Rejected))
		case e.taken.Load() != nil && ctx.Err() != nil && !e.Flood:
			l.offered(e)
			l.unsettled(&e.Site, "being checked at the end")
		case lapsed && !l.mayLapse():
			l.offered(e)
			l.unsettled(&e.Site, "expired while it was being checked")
		case tooOld(ack.Err) && !e.Flood && trying.Err() == nil && e.Attempt+1 < population.MaxAttempts:
			mu.Lock()
			defer mu.Unlock()
			stale = append(stale, e)
		default:
			l.refused(e, "no receipt", ack.Err)
		}
	}
	if errands[0].Flood {
		for i, ack := range l.submitOnce(trying, errands[0].Door, ids, reqs) {
			end(i, ack)
		}
		return nil
	}
	l.client.SubmitEach(trying, errands[0].Door, reqs, func(i int, ack client.Ack) {
		if !errors.Is(ack.Err, context.DeadlineExceeded) || trying.Err() == nil || errands[i].taken.Load() == nil {
			end(i, ack)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		checking = append(checking, i)
	})
	// An owner gives up on a line, but not on a request that is being checked.
	if len(checking) > 0 {
		rest := make([]*request.Request, len(checking))
		for n, i := range checking {
			rest[n] = reqs[i]
		}
		l.client.SubmitEach(ctx, errands[checking[0]].taken.Load().door, rest, func(n int, ack client.Ack) { end(checking[n], ack) })
	}
	return stale
}

// checkAck records the end of a submission, and reports whether any acknowledgement is as good as the client says.
func (l *Load) checkAck(e *errand, r *request.Request, ack client.Ack) bool {
	line := record.Ack{Operator: ack.Operator, Error: record.Text(ack.Err)}
	_, line.Rejected = errors.AsType[*client.RejectedError](ack.Err)
	var err error
	if in, p := ack.Inclusion, l.client.Policy(); in != nil {
		line.Inclusion, err = l.claims.admit(p, ack.Operator, in)
		err = errors.Join(err, in.VerifyPath(p, r))
	} else {
		line.Certificate = ack.Certificate
	}
	l.recordAck(&e.Site, line)
	if err != nil {
		l.violations.Addf(judge.BadCertificate, "the client of %s took an acknowledgement from operator %d: %v", e.Base(), ack.Operator, err)
	}
	return err == nil
}

// obtain gets the certificate of an acknowledged request, unless that must wait for the close.
func (l *Load) obtain(ctx context.Context, e *errand, r *request.Request, ack client.Ack) {
	t := l.ticket(e, r.ID(l.policy), api.Included)
	t.batch, t.index = ack.Receipt.Batch, ack.Receipt.Index
	l.follow(ctx, &e.Site, r)
	if ack.Certificate == nil && l.Scenario.Consortium.IsInstant() {
		ack.Operator, ack.Certificate = 0, l.client.Wait(ctx, r)[0].Certificate // Its status will tell of any failure.
	}
	if ack.Certificate != nil {
		if !l.Scenario.Load.Awaits(t.batch) { // so no status will have it
			l.recordObtained(e.Serial, e.Attempt, ack.Certificate, nil)
		}
		if _, ok := l.receive(ctx, ack.Operator, &e.Site, &t, ack.Certificate); !ok {
			return
		}
	}
	l.keep(t)
}

// mayLapse reports whether a good request may expire after its turn, and be replaced by a new one.
// Nothing is stored before the acknowledgement, so no door can help that if it goes down or has no quorum.
// Nor can it in a run that overloads on purpose. An owner with no patience left then counts as refused.
func (l *Load) mayLapse() bool {
	return l.Scenario.Bounds.Refused > 0 || len(l.Scenario.Liars) > 0 || slices.ContainsFunc(l.Scenario.Events, scenario.Event.Disables)
}

// metOutage reports whether an event took out a request's door, or a quorum, between its turn and its end.
func (l *Load) metOutage(turn taking, end time.Time) bool {
	return slices.ContainsFunc(l.Scenario.Events, func(e scenario.Event) bool {
		from, lasts := e.Due(l.policy, l.Scenario.Load.First), e.For.Duration+afterFault
		if e.Triggered() {
			lasts += l.policy.Period
		}
		return e.Disables() && (slices.Contains(e.Operators, turn.door) || len(e.Operators) > l.policy.Faults()) &&
			from.Before(end) && (e.ForGood() || turn.at.Before(from.Add(lasts)))
	})
}

// tooOld reports whether a request was refused for its age alone.
func tooOld(err error) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	if !ok {
		return errors.Is(err, api.ErrExpired)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(refusal.Problems)), func(p *api.Problem) bool {
		return p.Type == api.TypeExpired
	})
}

var errUnanswered = errors.New("a flood does not wait for its outcomes")

// submitOnce is Submit as a flood does it: one call, whatever comes of it.
func (l *Load) submitOnce(ctx context.Context, door int, ids []request.ID, reqs []*request.Request) []client.Ack {
	x := client.Exchange{Operator: door, Submission: true, IDs: ids}
	x.Statuses, x.Errs, x.Err = client.NewOperator(l.policy.Operator(door).URL, l.flooding).Submit(ctx, reqs...)
	x.End = time.Now()
	l.noteCall(x)
	acks := make([]client.Ack, len(reqs))
	for i := range acks {
		switch {
		case x.Err != nil:
			acks[i].Err = x.Err
		case x.Errs[i] == nil && x.Statuses[i].State == api.Rejected && l.roster.has(door):
			acks[i].Err = &client.RejectedError{Status: x.Statuses[i]}
		default:
			acks[i].Err = cmp.Or(x.Errs[i], errUnanswered)
		}
	}
	return acks
}

// noteCall takes a door's answers to a submission.
func (l *Load) noteCall(x client.Exchange) {
	for i, id := range x.IDs {
		found, ok := l.submitting.Load(id)
		if !ok || !x.Submission {
			continue
		}
		e, status, err := found.(*errand), (*api.Status)(nil), x.Err
		if err == nil {
			status, err = x.Statuses[i], x.Errs[i]
		}
		e.noteAnswer(taking{x.Operator, x.End}, status, err)
		if door := uint64(1) << x.Operator; status != nil && status.State == api.Rejected && l.roster.has(x.Operator) && e.rejectedAt.Or(door)&door == 0 {
			l.checkRejection(e, x.Operator, status)
		}
	}
}

// noteAnswer counts a call, until the request has had its turn, and notes whether it was told to come back for that.
func (e *errand) noteAnswer(from taking, status *api.Status, err error) {
	if e.taken.Load() != nil {
		return
	}
	e.calls.Add(1)
	if retry, ok := errors.AsType[*api.RetryError](err); ok {
		e.putOff.Store(true)
		e.turnedAway.CompareAndSwap(false, !retry.InLine)
	} else if status != nil {
		e.taken.Store(&from)
	}
}

// checkRejection demands true reasons of an honest door.
func (l *Load) checkRejection(e *errand, door int, status *api.Status) {
	l.recordStatus(record.Status{Site: e.Serial, Attempt: e.Attempt, Operator: door, Status: status})
	l.doubt(e.Serial, status.Verdicts...)
	if reasons(status) == "" {
		l.violations.Addf(judge.NoReason, "operator %d has rejected %s for no reason", door, e.Base())
	}
}

// requests returns the unsigned requests of errands, dated as the scenario plans.
func (l *Load) requests(errands []*errand) []*request.Request {
	reqs := make([]*request.Request, len(errands))
	for i, e := range errands {
		reqs[i] = l.Population.Request(&e.Site)
		reqs[i].Key = l.Keys.SPKI(&e.Site)
	}
	return reqs
}

// renew makes new requests for the open batch, and puts their responses up.
func (l *Load) renew(ctx context.Context, errands []*errand) []*request.Request {
	for _, e := range errands {
		e.Attempt++
		e.taken.Store(nil)
		e.rejectedAt.Store(0)
	}
	reqs, up := l.requests(errands), []<-chan struct{}{}
	for i, e := range errands {
		reqs[i].Batch = l.policy.OpenBatch(time.Now())
		order, tokens := reqs[i].OrderID(l.policy), make([]string, e.Names)
		for position := range tokens {
			tokens[position] = request.Token(order, e.Name(position))
		}
		up = append(up, l.presenter.present(sites.Response{Site: e.Serial, Version: e.Attempt, Replaces: true, Tokens: tokens}))
	}
	for _, done := range up {
		await(ctx, done)
	}
	return reqs
}

func (l *Load) sign(e *errand, reqs []*request.Request) {
	together := len(reqs)
	if l.Scenario.Load.SignEach {
		together = 1
	}
	for some := range slices.Chunk(reqs, together) {
		if err := request.Sign(l.policy, l.Population.Account(&e.Site).Key, some...); err != nil {
			panic(err) // the population makes only requests that can be signed
		}
	}
}

// recordRequest takes a request without a proof for an ACME order.
func (l *Load) recordRequest(site *population.Site, r *request.Request) {
	if !l.Record.Keeps(site.Serial) {
		return
	}
	line := record.Request{
		Time: time.Now(), Site: site.Serial, Attempt: site.Attempt, Class: site.Class.Name, Expect: string(site.Class.Expect),
		Method: r.Method.String(), Names: r.Names, Account: r.Account, Key: r.Key,
	}
	if r.Method != request.ACME {
		line.ID, line.Raw = r.ID(l.policy), r.Append(nil)
	}
	l.Record.Write("request", line)
}

func (l *Load) recordAck(site *population.Site, ack record.Ack) {
	if l.Record.Keeps(site.Serial) {
		ack.Time, ack.Site, ack.Attempt = time.Now(), site.Serial, site.Attempt
		l.Record.Write("ack", ack)
	}
}

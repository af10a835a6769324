package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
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
		ids[i] = reqs[i].ID(l.policy)
		l.submitting.Store(ids[i], e)
	}
	var (
		mu       sync.Mutex
		checking []int
		repeats  sync.WaitGroup
	)
	defer repeats.Wait()
	end := func(i int, ack client.Ack) {
		e := errands[i]
		line := record.Ack{Operator: ack.Operator, Receipt: ack.Receipt, Error: record.Text(ack.Err), Lapsed: saidLapsed(ack.Err)}
		if first := e.taken.Load(); first != nil {
			line.Checking, line.CheckingAt = first.at, first.door
		}
		l.recordAck(&e.Site, line)
		l.submitting.Delete(ids[i])
		switch {
		// What a door has begun to check is held to all that a receipt promises. A
		// rejection then counts as one, and is not hidden by a new request.
		case ack.Err == nil || e.taken.Load() != nil:
			t := l.acknowledged(e, ack.Receipt)
			t.id, t.key = ids[i], sha256.Sum256(reqs[i].Key)
			l.follow(ctx, &e.Site, reqs[i])
			l.queue.add(t)
			if e.Resend { // Whatever the answer to a repeat, the log must not have the request twice.
				repeats.Go(func() { l.client.Submit(trying, 0, reqs[i]) })
			}
		case tooOld(ack.Err) && !e.Flood && trying.Err() == nil && e.Attempt+1 < population.MaxAttempts:
			mu.Lock()
			defer mu.Unlock()
			stale = append(stale, e)
		default:
			l.refused(e, "no receipt", ack.Err)
		}
	}
	if errands[0].Flood {
		for i, ack := range l.submitOnce(trying, errands[0].Door, reqs...) {
			end(i, ack)
		}
		return nil
	}
	l.client.SubmitEach(trying, errands[0].Door, reqs, func(i int, ack client.Ack) {
		if !ack.Checked || ack.Awaitable() || trying.Err() == nil {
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

// tooOld reports whether a request was refused for its age alone.
func tooOld(err error) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	if !ok {
		return errors.Is(err, api.ErrExpired)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(refusal.Problems)), func(p *api.Problem) bool {
		return p.Type == api.TypeExpired || p.Type == api.TypeLapsed
	})
}

// saidLapsed returns the operators that refused a request as lapsed.
func saidLapsed(err error) (operators []int) {
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		for operator, p := range refusal.Problems {
			if p.Type == api.TypeLapsed {
				operators = append(operators, operator)
			}
		}
	}
	return operators
}

// submitOnce is Submit as a flood does it: one call, whatever comes of it.
func (l *Load) submitOnce(ctx context.Context, door int, reqs ...*request.Request) []client.Ack {
	receipts, errs, err := client.NewOperator(l.policy.Operator(door).URL, l.flooding).Submit(ctx, reqs...)
	acks := make([]client.Ack, len(reqs))
	for i, r := range reqs {
		id := r.ID(l.policy)
		if acks[i].Err = err; err == nil && errs[i] != nil {
			acks[i].Err = errs[i]
		} else if err == nil {
			acks[i].Err = l.verifyReceipt(receipts[i], id)
		}
		if acks[i].Err == nil {
			acks[i].Receipt, acks[i].Operator = receipts[i], door
		} else if retry, ok := errors.AsType[*api.RetryError](acks[i].Err); ok && retry.Checking {
			l.noteCall(client.Exchange{Operator: door, End: time.Now(), IDs: []request.ID{id}, Err: retry})
		}
	}
	return acks
}

// verifyReceipt goes by the policy that the client has come to know.
func (l *Load) verifyReceipt(r *request.HeldReceipt, id request.ID) error {
	p := l.client.Policy()
	v, _ := remember(&l.receipts, p, func() (*request.ReceiptVerifier, error) { return request.NewReceiptVerifier(p), nil })
	return v.Verify(r, id)
}

// noteCall counts a call for each request that has not had its turn, and marks
// those that were told to come back for it.
func (l *Load) noteCall(x client.Exchange) {
	if x.Statuses != nil {
		return
	}
	for i, id := range x.IDs {
		found, ok := l.submitting.Load(id)
		if !ok {
			continue
		}
		e, err := found.(*errand), x.Err
		if e.taken.Load() != nil {
			continue
		}
		e.calls.Add(1)
		if err == nil {
			err = x.Errs[i]
		}
		if retry, ok := errors.AsType[*api.RetryError](err); ok && retry.Checking {
			e.taken.Store(&taking{x.Operator, x.End})
		} else if ok {
			e.putOff.Store(true)
			e.turnedAway.CompareAndSwap(false, !retry.InLine)
		}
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

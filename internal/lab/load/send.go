package load

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/request"
)

// sendAll returns when every request is acknowledged or refused, and every ACME
// order has ended.
func (l *Load) sendAll(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for batch := range l.Population.Batches() {
		if !pace.Until(ctx, l.policy.Close(l.Scenario.Load.First+uint64(batch)).Add(-l.policy.Period)) {
			return
		}
		for _, wave := range l.Population.Waves(batch) {
			sending.Go(func() { l.sendWave(ctx, &sending, batch, wave) })
		}
	}
}

// sendWave goes through a wave a block at a time. A provider's sites in the
// block make one call, and each of the others makes its own.
func (l *Load) sendWave(ctx context.Context, sending *sync.WaitGroup, batch int, wave population.Wave) {
	bulk, end := l.Scenario.Load.Bulk, wave.First+wave.Count
	for first := wave.First; first < end && ctx.Err() == nil; first = (first/bulk + 1) * bulk {
		if !l.Population.Sends(l.Shard, population.NewSerial(batch, first)) {
			continue
		}
		calls := [][]population.Site{nil} // the provider's is due first
		for index := first; index < min((first/bulk+1)*bulk, end); index++ {
			if site := l.Population.Site(population.NewSerial(batch, index)); site.Provider {
				calls[0] = append(calls[0], site)
			} else {
				calls = append(calls, []population.Site{site})
			}
		}
		for _, sites := range calls {
			if len(sites) > 0 && pace.Until(ctx, sites[0].Due) {
				l.slots <- struct{}{}
				sending.Go(func() { l.send(ctx, sites) })
			}
		}
	}
}

// send sends sites that share an account and a front door, and frees a slot.
func (l *Load) send(ctx context.Context, sites []population.Site) {
	free := sync.OnceFunc(func() { <-l.slots })
	defer free()
	if sites[0].ACME {
		l.order(ctx, &sites[0], free)
		return
	}
	reqs, err := l.sign(sites)
	if err != nil {
		panic(err) // the population makes only requests that can be signed
	}
	started := time.Now()
	var again []*request.Request
	for i, ack := range l.submit(ctx, sites[0].Door, sites, reqs) {
		site := &sites[i]
		if ack.Err != nil {
			l.refused(site, ack.Err)
			continue
		}
		t := l.acknowledged(site, started, ack.Receipt)
		t.id, t.key = reqs[i].ID(l.policy), sha256.Sum256(reqs[i].Key)
		l.follow(ctx, site, reqs[i])
		l.queue.add(t)
		if site.Resend {
			again = append(again, reqs[i])
		}
	}
	// Whatever the answer to a repeat, the log must not have the request twice.
	l.submit(ctx, 0, nil, again)
}

func (l *Load) sign(sites []population.Site) ([]*request.Request, error) {
	reqs := make([]*request.Request, len(sites))
	for i := range sites {
		reqs[i] = l.Population.Request(&sites[i])
		reqs[i].Key = l.Keys.SPKI(&sites[i])
	}
	together := len(reqs)
	if l.Scenario.Load.SignEach {
		together = 1
	}
	for i := 0; i < len(reqs); i += together {
		if err := request.Sign(l.policy, l.Population.Account(&sites[0]).Key, reqs[i:i+together]...); err != nil {
			return nil, err
		}
	}
	return reqs, nil
}

// submit sends requests, and records those of sites with their answers.
func (l *Load) submit(ctx context.Context, door int, sites []population.Site, reqs []*request.Request) []client.Ack {
	if len(reqs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.Scenario.Load.RetryFor.Duration)
	defer cancel()
	for i := range sites {
		l.recordRequest(&sites[i], reqs[i])
	}
	acks := l.client.Submit(ctx, door, reqs...)
	for i := range sites {
		l.recordAck(&sites[i], record.Ack{Operator: acks[i].Operator, Receipt: acks[i].Receipt, Error: record.Text(acks[i].Err)})
	}
	return acks
}

// recordRequest takes a request without a proof for an ACME order.
func (l *Load) recordRequest(site *population.Site, r *request.Request) {
	if !l.Record.Keeps(site.Serial) {
		return
	}
	line := record.Request{
		Time: time.Now(), Site: site.Serial, Class: site.Class.Name, Expect: string(site.Class.Expect),
		Method: r.Method.String(), Names: r.Names, Account: r.Account, Key: r.Key,
	}
	if r.Method != request.ACME {
		line.ID, line.Raw = r.ID(l.policy), r.Append(nil)
	}
	l.Record.Write("request", line)
}

func (l *Load) recordAck(site *population.Site, ack record.Ack) {
	if l.Record.Keeps(site.Serial) {
		ack.Time, ack.Site = time.Now(), site.Serial
		l.Record.Write("ack", ack)
	}
}

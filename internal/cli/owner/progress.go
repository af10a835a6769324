package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// reminderGap is how long a wait may go unmentioned, at the least.
	reminderGap = 10 * time.Minute
	// glanceTime is how long a look at the verdicts may keep the next call for a receipt waiting.
	glanceTime = time.Second
)

// progress tells the owner of one request what is new in each call.
type progress struct {
	*printer
	policy *policy.Policy
	now    func() time.Time
	retry  string // how to send a new request

	mu    sync.Mutex
	yes   policy.Set
	batch uint64 // of the receipt
}

func newProgress(p *policy.Policy, out *printer, now func() time.Time) *progress {
	return &progress{policy: p, printer: out, now: now, retry: "add --new"}
}

func (p *progress) acknowledged(ack client.Ack) {
	var holders policy.Set
	for _, h := range ack.Receipt.Holds {
		holders = holders.With(h.Operator)
	}
	p.printf("Receipt verified: operators %v hold the request, and promise an outcome in batch %d or %d.",
		holders, ack.Receipt.Batch, ack.Receipt.Batch+1)
	p.waitFor(ack.Receipt)
}

func (p *progress) waitFor(receipt *request.HeldReceipt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.batch, p.yes = receipt.Batch, 0
	p.remind()
}

// observe takes a call about the run's one request.
func (p *progress) observe(x client.Exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := cmp.Or(x.Err, errors.Join(x.Errs...)); err != nil {
		p.setback(x.Operator, err)
	} else if x.Statuses != nil {
		p.status(x.Statuses[0])
		if p.silence() >= reminderGap && !x.Statuses[0].Settled() {
			p.remind()
		}
	}
}

// showChecks tells what the operators have found so far, if a call says that the receipt waits for that.
func (p *progress) showChecks(ctx context.Context, newest *policy.Policy, via *http.Client, x client.Exchange) {
	retry, _ := errors.AsType[*api.RetryError](errors.Join(x.Errs...))
	door := newest.Operator(x.Operator)
	if retry == nil || !retry.Checking || door == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTime)
	defer cancel()
	if status, err := client.NewOperator(door.URL, via).Status(ctx, x.IDs[0], 0); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.status(status)
	}
}

// setback says why an operator did not answer a call, if err is set.
func (p *printer) setback(operator int, err error) {
	var retry *api.RetryError
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		p.once("Operator %d does not answer; trying another.", operator)
	case errors.As(err, new(*api.Problem)): // a refusal, which is told in full if it stands
	case errors.As(err, &retry) && retry.Checking:
		p.once("The operators are checking the request. Its receipt follows their verdicts.")
	case errors.As(err, &retry) && retry.InLine:
		p.once("The CA is busy; waiting in line at operator %d.", operator)
	case err != nil:
		p.once("Operator %d: %v; trying another.", operator, err)
	}
}

func closing(p *policy.Policy, batch uint64, now time.Time) string {
	closes := p.Close(batch)
	return fmt.Sprintf("Waiting: batch %d closes at %s, in %v.", batch, closes.Local().Format("15:04:05 MST"), closes.Sub(now).Round(time.Second))
}

// The methods below need mu.

func (p *progress) status(s *api.Status) {
	if s.Settled() {
		return
	}
	yes, finalNo := p.yes, policy.Set(0)
	for _, v := range s.Verdicts {
		switch {
		case v.Operator < 1 || v.Operator > policy.MaxOperator: // it may be a newcomer
		case v.Yes:
			yes = yes.With(v.Operator)
		case v.Final:
			finalNo = finalNo.With(v.Operator)
			p.once("Operator %d says %v", v.Operator, v)
		default:
			p.once("Operator %d says %v (it may try again)", v.Operator, v)
		}
	}
	if yes != p.yes {
		p.yes = yes
		p.printf("Validated by operators %v (%d are needed).", yes, p.policy.Quorum)
	}
	if finalNo.Len() > p.policy.Faults() {
		p.once("With so many against it, expect a rejection at the close. To try again sooner: interrupt, fix the cause, and %s.", p.retry)
	}
	if s.State == api.Included && s.MissingSigners != 0 {
		p.once("In the log; waiting for operators %v to sign.", s.MissingSigners)
	}
}

func (p *progress) remind() {
	now := p.now()
	batch := max(p.batch, p.policy.OpenBatch(now))
	if batch > p.batch+1 {
		p.printf("The batch has closed; waiting for the outcome.")
		return
	}
	p.printf("%s", closing(p.policy, batch, now))
}

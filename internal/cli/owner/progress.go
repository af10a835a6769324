package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// reminderGap is how long a wait may go unmentioned, at the least.
const reminderGap = 10 * time.Minute

// progress tells the owner of one request what is new in each call.
type progress struct {
	*printer
	policy  func() *policy.Policy // as amended
	revokes bool
	now     func() time.Time

	mu    sync.Mutex
	yes   policy.Set
	batch uint64 // of the receipt
}

func (s *session) newProgress(revokes bool) *progress {
	return &progress{printer: s.printer, policy: s.client.Policy, revokes: revokes, now: s.now}
}

func (p *progress) acknowledged(ack client.Ack) {
	if ack.Certificate == nil {
		p.printf("Receipt verified: operators %v have signed slice %d, which has the request as entry %d.",
			ack.Inclusion.Slice.Signers(), ack.Inclusion.Slice.Number, ack.Receipt.Index)
		p.waitFor(ack.Receipt)
	}
}

// granted is acknowledged for a revocation.
func (p *progress) granted(ack client.Ack) {
	p.printf("Acknowledged: the revocation is in batch %d, whether or not you wait. Relying parties learn of it from that batch's window.", ack.Receipt.Batch)
	p.waitFor(ack.Receipt)
}

func (p *progress) waitFor(receipt *request.Receipt) {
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
		if p.silence() >= reminderGap && !x.Submission && len(x.Statuses[0].Certificate) == 0 {
			p.remind()
		}
	}
}

// setback says why an operator did not answer a call, if err is set.
func (p *printer) setback(operator int, err error) {
	var retry *api.RetryError
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		p.once("Operator %d does not answer; trying another.", operator)
	case errors.As(err, new(*api.Problem)): // a refusal, which is told in full if it stands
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
	if s.State == api.Pending {
		p.once("The operators are checking the request.")
	}
	yes := p.yes
	for _, v := range s.Verdicts {
		switch {
		case v.Operator < 1 || v.Operator > policy.MaxOperator: // it may be a newcomer
		case v.Yes:
			yes = yes.With(v.Operator)
		case v.Final:
			p.once("Operator %d says %v", v.Operator, v)
		default:
			p.once("Operator %d says %v (it may try again)", v.Operator, v)
		}
	}
	if yes != p.yes {
		p.yes = yes
		p.printf("Validated by operators %v (%d are needed).", yes, p.policy().Quorum)
	}
	if s.State == api.Included && s.MissingSigners != 0 && s.Batch != nil && !p.awaitsClose(*s.Batch) {
		p.once("In the log; waiting for operators %v to sign.", s.MissingSigners)
	}
}

// awaitsClose reports whether only a batch's close can bring what is awaited.
func (p *progress) awaitsClose(batch uint64) bool {
	return batch >= p.policy().OpenBatch(p.now()) && (p.revokes || !p.policy().At(batch).Instant)
}

func (p *progress) remind() {
	if p.awaitsClose(p.batch) {
		p.printf("%s", closing(p.policy(), p.batch, p.now()))
	} else {
		p.printf("Waiting for the operators' signatures.")
	}
}

package owner

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

const tallyGap = 2 * time.Second

// A tally shows a renewal's progress as counts, however many sites it has.
type tally struct {
	*session
	visited, ordered, acknowledged, issued, ended atomic.Int64
}

// follow counts an order, and its receipts.
func (t *tally) follow(o *client.Order) {
	t.ordered.Add(1)
	held, acknowledged, replaced := o.Receipt != nil, o.Acknowledged, o.Replaced
	if held {
		t.acknowledged.Add(1)
	}
	o.Acknowledged = func(ack client.Ack) error {
		held = true
		t.acknowledged.Add(1)
		return acknowledged(ack)
	}
	o.Replaced = func(next *request.Request, cause error) error {
		if held {
			held = false
			t.acknowledged.Add(-1)
		}
		return replaced(next, cause)
	}
}

func (t *tally) observe(x client.Exchange) {
	if len(x.Errs) > 0 {
		t.setback(x.Operator, x.Errs[0]) // one of a thousand is enough to show why it is slow
	}
	t.setback(x.Operator, x.Err)
}

// show prints the counts until stop is called.
func (t *tally) show(sites int) (stop func()) {
	return t.showWhile(func() string { return t.counts(sites) }, func() string {
		open := t.Policy.OpenBatch(t.now())
		if t.visited.Load() < int64(sites) || t.acknowledged.Load() <= t.issued.Load() || t.client.Policy().At(open).Instant {
			return ""
		}
		return " " + closing(t.Policy, open, t.now())
	})
}

// showWhile prints some counts whenever they have changed, until stop is called. A run that
// is over in a moment prints nothing. remark, if set, gives the end of each line.
func (p *printer) showWhile(counts, remark func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		var last string
		for pace.For(ctx, tallyGap) {
			line := counts()
			if line == last && p.silence() < reminderGap {
				continue
			}
			if last = line; remark != nil {
				line += remark()
			}
			p.printf("%s", line)
		}
	})
	return func() { cancel(); showing.Wait() }
}

func (t *tally) counts(sites int) string {
	if visited := t.visited.Load(); visited < int64(sites) {
		return fmt.Sprintf("Read %d of %d sites.", visited, sites)
	}
	return fmt.Sprintf("Renewing %d of %d sites: %d acknowledged, %d done.", t.ordered.Load(), sites, t.acknowledged.Load(), t.ended.Load())
}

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

// show prints the counts whenever they have changed, until stop is called. A run
// that is over in a moment prints nothing.
func (t *tally) show(sites int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		var last string
		for pace.For(ctx, tallyGap) {
			counts, waiting := t.counts(sites)
			if counts == last && t.silence() < reminderGap {
				continue
			}
			last = counts
			if waiting && !t.client.Policy().At(t.Policy.OpenBatch(t.now())).Instant {
				counts += " " + closing(t.Policy, t.Policy.OpenBatch(t.now()), t.now())
			}
			t.printf("%s", counts)
		}
	})
	return func() { cancel(); showing.Wait() }
}

func (t *tally) counts(sites int) (text string, waiting bool) {
	if visited := t.visited.Load(); visited < int64(sites) {
		return fmt.Sprintf("Read %d of %d sites.", visited, sites), false
	}
	acknowledged, ended := t.acknowledged.Load(), t.ended.Load()
	return fmt.Sprintf("Renewing %d of %d sites: %d acknowledged, %d done.", t.ordered.Load(), sites, acknowledged, ended), acknowledged > t.issued.Load()
}

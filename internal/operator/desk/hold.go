package desk

import (
	"context"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// newsPause is how long a call with news waits for its other requests, once none of them is in line.
const newsPause = 2 * time.Second

// progress is how far a request of a call has come.
type progress uint8

const (
	inLine progress = iota
	checked
	done // the call need wait no longer for it
)

// A call is one Enter or Submit. The desk's lock guards it until it is dismissed, and it is then its caller's alone.
type call struct {
	entries []frontdoor.Entry
	results []frontdoor.Result
	places  []*place
	began   time.Time
	// inside says that the operator itself is calling, and waits only for acknowledgements.
	inside bool
	// brief says that the listener's room is needed for others, so a turn is news enough.
	brief     bool
	dismissed bool

	progress []progress
	at       [done + 1]int
	news     bool
	// These are raised once there is news; once also nothing is in line; and once nothing is left to wait for.
	some, through, over chan struct{}
}

func newCall(entries []frontdoor.Entry) *call {
	c := &call{
		entries: entries, results: make([]frontdoor.Result, len(entries)), progress: make([]progress, len(entries)), began: time.Now(),
		some: make(chan struct{}, 1), through: make(chan struct{}, 1), over: make(chan struct{}, 1),
	}
	c.at[inLine] = len(entries)
	c.signal()
	return c
}

func (c *call) hasNews() {
	c.news = true
	c.signal()
}

func (c *call) signal() {
	if c.news {
		pace.Wake(c.some)
	}
	if (c.news || c.brief) && c.at[inLine] == 0 {
		pace.Wake(c.through)
	}
	if c.at[done] == len(c.entries) {
		pace.Wake(c.over)
	}
}

// hold waits for all of a call's answers, but once it has news for only a quarter as long, or a span.
// Nor does news wait long for a site that is slow.
func (c *call) hold(ctx context.Context, hold time.Duration, shut <-chan struct{}) {
	end, some, through := time.After(hold), c.some, c.through
	var delay, pause <-chan time.Time
	for {
		select {
		case <-some:
			delay, some = time.After(max(hold/4, line.Span)), nil
			continue
		case <-through:
			pause, through = time.After(newsPause), nil
			continue
		case <-c.over:
		case <-pause:
		case <-end:
		case <-delay:
		case <-shut:
		case <-ctx.Done():
		}
		return
	}
}

// A seat is a request's part in a call.
type seat struct {
	*call
	index int
}

func (s seat) advance(to progress) {
	if from := s.progress[s.index]; from < to {
		s.progress[s.index], s.at[from], s.at[to] = to, s.at[from]-1, s.at[to]+1
		s.news = s.news || to == done
		s.signal()
	}
}

// seats are those of the calls that wait for one request.
type seats []seat

// end ends their wait. With no error, each call looks the request up.
func (all *seats) end(err error) {
	for all.dropDismissed(); len(*all) > 0; *all = (*all)[1:] {
		s := (*all)[0]
		if s.inside && s.progress[s.index] != done { // It has not been acknowledged, so the whole call has failed.
			pace.Wake(s.over)
		}
		s.results[s.index].Err = err
		s.advance(done)
	}
	*all = nil
}

// acknowledge takes whether the certificate follows at once, and so is worth waiting for.
func (all *seats) acknowledge(instant bool) {
	for _, s := range *all {
		if s.hasNews(); s.inside || !instant {
			s.advance(done)
		}
	}
}

func (all *seats) dropDismissed() {
	*all = slices.DeleteFunc(*all, func(s seat) bool { return s.dismissed })
}

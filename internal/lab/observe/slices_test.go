package observe

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestEachSliceFollowsTheLastByATick(t *testing.T) {
	for name, c := range map[string]struct {
		change func(second *window.Slice)
		want   []judge.Rule
	}{
		"all is well":        {func(*window.Slice) {}, nil},
		"too soon":           {func(s *window.Slice) { s.Time-- }, []judge.Rule{judge.Early}},
		"after another head": {func(s *window.Slice) { s.Previous[0] ^= 1 }, []judge.Rule{judge.TwoHeads}},
		"a number skipped":   {func(s *window.Slice) { s.Number++ }, []judge.Rule{judge.Early}},
	} {
		b := newBench()
		b.ca.Slice()
		first := b.ca.Last
		b.ca.Slice()
		c.change(b.ca.Last)
		if b.checkSlices([]*window.Slice{b.ca.Last, first, first}, 0); !slices.Equal(b.broken(), c.want) {
			t.Errorf("%s: found %v, want %v", name, b.broken(), c.want)
		}
	}
}

func TestWhenARequestMayBeEnteredAgain(t *testing.T) {
	p := newBench().policy
	short := entering{validators: issuertest.Set(1, 2, 3, 4, 5)}
	signed := entering{validators: short.validators, usable: p.Close(0).Add(time.Second)}
	for name, c := range map[string]struct {
		entries []entering
		batch   uint64
		may     bool
	}{
		"it may be short":                  {[]entering{short}, 0, true},
		"its signatures may be on the way": {[]entering{signed}, 1, true},
		"its signatures were public":       {[]entering{signed}, 2, false},
		"a liar may have hidden its own":   {[]entering{{validators: signed.validators, usable: signed.usable, private: true}}, 2, true},
		"any quorum completes it":          {[]entering{{validators: p.Members()}}, 0, false},
		"every door has had three for it":  {slices.Repeat([]entering{short}, 21), 0, false},
	} {
		if mayFollow(p, c.entries, c.batch, c.entries[0].validators) != c.may {
			t.Errorf("%s: want %v", name, c.may)
		}
	}
}

func TestUntilWhenARequestMayBeEnteredAgain(t *testing.T) {
	p, _ := policytest.New(policy.Policy{Period: time.Hour, Lifetime: 3}, 7)
	short := entering{validators: issuertest.Set(1, 2, 3, 4, 5)}
	for name, c := range map[string]struct {
		acme   float64
		outage time.Duration
		last   uint64
	}{
		"a native request":          {0, 0, 3 + extraBatches},
		"the same, after an outage": {0, 10 * time.Hour, 3 + extraBatches},
		"an order":                  {1, 0, 7},
		"an order, after an outage": {1, 10 * time.Hour, 17},
	} {
		s, err := scenario.Parse(fmt.Appendf(nil, "consortium = { period = \"1h\" }\nload = { sizes = [1], batches = 1, acme = %v }", c.acme))
		logtest.Must(t, err)
		sites, err := population.New(s, p)
		logtest.Must(t, err)
		for _, again := range []uint64{c.last, c.last + 1} {
			h := newHistory(sites, func(n uint64) time.Time { return p.Close(n).Add(time.Second + c.outage) })
			if err := errors.Join(h.add(p, 0, 0, short), h.add(p, 0, 0, entering{batch: again, validators: short.validators})); (err == nil) != (again == c.last) {
				t.Errorf("%s, again in batch %d: %v", name, again, err)
			}
		}
	}
}

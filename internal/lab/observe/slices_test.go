package observe

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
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
		"it has expired":                   {[]entering{short}, p.Lifetime + extraBatches + 1, false},
		"every door has had three for it":  {slices.Repeat([]entering{short}, 21), 0, false},
	} {
		if mayFollow(p, c.entries, c.batch, c.entries[0].validators, false) != c.may {
			t.Errorf("%s: want %v", name, c.may)
		}
	}
}

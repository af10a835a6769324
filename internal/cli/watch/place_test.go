package watch

import (
	"io"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestARunThatAddsADomainAndFailsKeepsAPlace(t *testing.T) {
	for _, from := range []*uint64{nil, new(uint64(1000))} {
		s := &state{dir: t.TempDir(), live: 10, open: 25}
		s.From = new(uint64(24))
		place, _, err := s.resume([]string{"b.test"}, from, io.Discard)
		logtest.Must(t, err)
		if place.From != nil {
			t.Errorf("this run starts at batch %d, and not at the oldest that is live", *place.From)
		}
		if s.From == nil || *s.From != 14 {
			t.Errorf("the live batches are unsearched, and the state's place is %v", s.From)
		}
	}
}

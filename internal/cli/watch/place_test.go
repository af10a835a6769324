package watch

import (
	"errors"
	"io"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// No place means the oldest live batch, which moves on until a run can read the log.
func TestKnownBugARunThatAddsADomainAndFailsForgetsItsPlace(t *testing.T) {
	s := &state{dir: t.TempDir(), live: 10, open: 5}
	s.From = new(uint64(4))
	_, _, err := s.resume([]string{"b.test"}, nil, io.Discard)
	logtest.Must(t, err)
	var failure error
	if s.From == nil {
		failure = errors.New("batch 4 is unsearched, and the state no longer says so")
	}
	knownbug.Shows(t, failure)
}

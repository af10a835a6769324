package owner

import (
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/window"
)

// now is the time by which a run decides what is due, usable or nearly over: the local clock,
// unless a signed window has proved that to be slow.
func (s *session) now() time.Time {
	if s.client == nil { // a run that has no policy
		return time.Now()
	}
	return s.client.Now()
}

// warnOfClock says so if a window and the local clock are over a period apart. No window
// can prove a clock fast, since the operators may have stopped.
func (s *session) warnOfClock(newest *window.Window) {
	switch since := s.localTime().Sub(s.Policy.Close(newest.Number)); {
	case since < -s.Policy.Period:
		s.once("Warning: this machine's clock is slow: the operators have signed a batch that it puts in the future. Going by their time.")
	case since > s.Policy.Period+api.Deadline:
		s.once("Warning: the next batch is overdue. Either issuance has stopped, or this machine's clock is fast.")
	}
}

func (o Options) localTime() time.Time {
	if o.Client.Now != nil {
		return o.Client.Now()
	}
	return time.Now()
}

package logserver

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/window"
)

// rushTime is enough, at the default rate, for five operators to send a full
// batch to 300 mirrors.
const rushTime = 5 * time.Second

// A rush raises a rate for a moment after each new batch. Only publication
// starts one, so no reader can bring it about or use it up beforehand.
type rush struct {
	bytes       *rate.Limiter
	usual, peak rate.Limit
	seen        uint64 // the count of windows
	end         *time.Timer
}

func newRush(bytes *rate.Limiter, peak int, latest *window.Signed) rush {
	r := rush{bytes: bytes, usual: bytes.Limit(), peak: rate.Limit(peak)}
	if latest != nil {
		r.seen = latest.Number + 1
	}
	return r
}

// see is told the number of the newest window, by one goroutine at a time.
func (r *rush) see(newest uint64) {
	if newest < r.seen || r.peak <= r.usual {
		return
	}
	r.seen = newest + 1
	if r.end != nil {
		r.end.Stop()
	}
	r.bytes.SetLimit(r.peak)
	r.end = time.AfterFunc(rushTime, func() { r.bytes.SetLimit(r.usual) })
}

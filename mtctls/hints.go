package mtctls

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

// maxHinted is how many rounds one source's clock can add to a period.
const maxHinted = 6

// clockHints is a transport that notes what the sources' Date headers say of the local clock.
// Nothing vouches for those, so they can only bring a round forward.
type clockHints struct {
	next http.RoundTripper
	now  func() time.Time

	mu     sync.Mutex
	ahead  map[string]time.Duration // by host
	rounds map[string]int           // that each host has caused for the close that is awaited
	close  time.Time
}

func (h *clockHints) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := h.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.ahead[r.URL.Host] = date.Sub(h.now())
	}
	return response, nil
}

// hasten shortens a wait if some source's clock reaches a close sooner, and reports whether it has.
func (h *clockHints) hasten(wait time.Duration, closes time.Time, step time.Duration) (_ time.Duration, hastened bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !closes.Equal(h.close) {
		h.close, h.rounds = closes, make(map[string]int)
	}
	now, waits := h.now(), make(map[string]time.Duration)
	for host, ahead := range h.ahead {
		if ahead > step && h.rounds[host] < maxHinted {
			waits[host] = max(closes.Sub(now.Add(ahead)), 0) + step<<h.rounds[host]
			wait, hastened = min(wait, waits[host]), hastened || waits[host] < wait
		}
	}
	for host, own := range waits {
		if hastened && own < wait+step { // Clocks that agree share a round.
			h.rounds[host]++
		}
	}
	return wait, hastened
}

// Fast returns by how much the local clock is ahead of all the sources' that the updater has seen, if those
// are more than may be faulty. Nothing vouches for that.
func (u *Updater) Fast() time.Duration {
	u.hints.mu.Lock()
	defer u.hints.mu.Unlock()
	if len(u.hints.ahead) <= u.policy.Faults() || !u.overdue(u.verifier.View()) {
		return 0
	}
	return max(-slices.Max(slices.Collect(maps.Values(u.hints.ahead))), 0)
}

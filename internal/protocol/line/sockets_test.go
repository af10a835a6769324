package line

import (
	"testing"
	"time"
)

func TestPromptSitesDoNotShutOutThoseThatLinger(t *testing.T) {
	const timeout = 30 * time.Second
	var l Lingering
	admitted, full, start := 0, Sockets{All: 8000, Wanted: 8000}, time.Unix(1e9, 0)
	for now := start; now.Sub(start) < timeout; now = now.Add(100 * time.Millisecond) {
		for l.Admit(now, full, 7, timeout) {
			admitted += 7
		}
	}
	if admitted < 1950 || admitted > 2050 {
		t.Errorf("%d names came in a time-out, where they are sure of 2,000", admitted)
	}
}

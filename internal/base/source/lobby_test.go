package source

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdPushesOutOnlyItsOwnHandshakes(t *testing.T) {
	peer := Of("192.0.2.1:1")
	for name, crowd := range map[string]struct {
		from    Source
		hangsUp bool
	}{
		"silent, from elsewhere":     {from: Of("192.0.2.2:1")},
		"gone, from the same source": {from: peer, hangsUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l Lobby
			distant, end := l.Enter(t.Context(), peer, time.Second)
			defer end()
			var open []func() error
			for range 4 * MaxHandshakes {
				handshake, end := l.Enter(t.Context(), crowd.from, time.Second)
				if open = append(open, handshake.Err); crowd.hangsUp {
					end()
				}
			}
			if distant.Err() != nil {
				t.Errorf("%s: the peer's handshake was ended", name)
			}
			if open[3*MaxHandshakes]() == nil {
				t.Errorf("%s: over %d handshakes are open", name, MaxHandshakes)
			}
		})
	}
}

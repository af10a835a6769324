package peer

import (
	"testing"
	"testing/synctest"

	"github.com/lantern-trust/lantern/internal/base/source"
)

func TestACrowdPushesOutOnlyItsOwnHandshakes(t *testing.T) {
	peer := source.Of("192.0.2.1:1")
	for name, crowd := range map[string]struct {
		from    source.Source
		hangsUp bool
	}{
		"silent, from elsewhere":     {from: source.Of("192.0.2.2:1")},
		"gone, from the same source": {from: peer, hangsUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l lobby
			distant, end := l.enter(t.Context(), peer)
			defer end()
			var open []func() error
			for range 4 * maxHandshakes {
				handshake, end := l.enter(t.Context(), crowd.from)
				if open = append(open, handshake.Err); crowd.hangsUp {
					end()
				}
			}
			if distant.Err() != nil {
				t.Errorf("%s: the peer's handshake was ended", name)
			}
			if open[3*maxHandshakes]() == nil {
				t.Errorf("%s: over %d handshakes are open", name, maxHandshakes)
			}
		})
	}
}

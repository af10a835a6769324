package source

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
)

func TestACrowdPushesOutOnlyItsOwnHandshakes(t *testing.T) {
	peer, size := Of("192.0.2.1:1"), files.OfProcess().ForHandshakes()
	for name, crowd := range map[string]struct {
		from    Source
		hangsUp bool
	}{
		"silent, from elsewhere":     {from: Of("192.0.2.2:1")},
		"gone, from the same source": {from: peer, hangsUp: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l PendingConns
			distant, end := l.Enter(t.Context(), peer, time.Second)
			defer end()
			var open []func() error
			for range 4 * size {
				handshake, end := l.Enter(t.Context(), crowd.from, time.Second)
				if open = append(open, handshake.Err); crowd.hangsUp {
					end()
				}
			}
			if distant.Err() != nil {
				t.Errorf("%s: the peer's handshake was ended", name)
			}
			if open[3*size]() == nil {
				t.Errorf("%s: over %d handshakes are open", name, size)
			}
		})
	}
}

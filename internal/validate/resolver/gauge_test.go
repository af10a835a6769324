package resolver

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// paceAfter has a gauge hear of 200 controls, of which one in so many is answered, while the resolver gives some answers a second.
func paceAfter(g *gauge, answeredOneIn int, perSecond float64) int64 {
	for i := range 200 {
		g.note(answeredOneIn == 0 || i%answeredOneIn != 0, int64(perSecond*controlWait.Seconds()))
	}
	return g.pace.Load()
}

func unpaced() *gauge {
	g := new(gauge)
	g.pace.Store(maxPace)
	return g
}

// Its queue is so long that every control is late. That lasts for as long as it is sent more than it answers.
func TestASlowResolverIsSentNoMoreThanItAnswers(t *testing.T) {
	if pace := paceAfter(unpaced(), 0, 800); pace*queriesPerSession > 800 {
		t.Errorf("it is sent %d sessions a second", pace)
	}
}

// Its answers fall with the pace, so they say nothing of what the resolver can take.
func TestALossyLinkKeepsItsPaceAndRegainsIt(t *testing.T) {
	g := unpaced()
	if pace := paceAfter(g, 2, 100); pace != lossyPace {
		t.Errorf("the pace is %d", pace)
	}
	if down, back := paceAfter(g, 0, 0), paceAfter(g, 2, 100); down != minPace || back != lossyPace {
		t.Errorf("the pace is %d in an outage, and %d after it", down, back)
	}
}

// No control is missed for controlWait, and all that is sent meanwhile stands in the resolver's queue.
func TestKnownBugAFloodFillsASlowResolverBeforeItIsPaced(t *testing.T) {
	const flood, perSecond = 24_000, 800
	c, err := Dial(netip.MustParseAddrPort("127.0.0.1:9"), netip.Addr{}) // It sends nothing.
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var failure error
	if queued := min(flood, float64(c.Pace())*controlWait.Seconds()) * queriesPerSession; queued > 10*perSecond {
		failure = fmt.Errorf("it may be sent %.0f queries at once, which is over ten seconds of work", queued)
	}
	knownbug.Shows(t, failure)
}

// It answers all that it is sent, but no control within controlWait.
func TestKnownBugAResolverWithLateControlsIsHeldAtTheLeastPace(t *testing.T) {
	var failure error
	if pace := paceAfter(unpaced(), 0, minPace*queriesPerSession); pace < lossyPace {
		failure = fmt.Errorf("it is sent %d sessions a second", pace)
	}
	knownbug.Shows(t, failure)
}

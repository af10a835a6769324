package validate

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugAPromptSiteWaitsForSilentOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration, w.config.MaxConnections = 5*time.Minute, 32
	v, _ := w.start()
	var silent []verdicts
	for i := range 200 {
		name, address := fmt.Sprintf("silent%d.test", i), fmt.Sprint("192.0.2.", 10+i)
		w.zone(name + ". A " + address)
		w.route(address, dropPackets)
		silent = append(silent, w.submit(v, w.request(request.HTTP01, name), urgent))
	}
	w.await("the connections are taken", func() bool { return v.Stats().Scarce == "sockets" })
	var failure error
	select {
	case verdict := <-w.submit(v, w.honestSites("good.test"), urgent):
		if !verdict.Yes() {
			t.Errorf("the good site is blamed: %+v", verdict)
		}
	case <-time.After(2 * time.Second):
		failure = errors.New("it has no verdict while the silent sites have their time")
	}
	for _, job := range silent {
		if len(job) > 0 {
			t.Fatal("a site was blamed before it had had its time")
		}
	}
	knownbug.Shows(t, failure)
}

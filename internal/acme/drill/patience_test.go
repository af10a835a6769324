//go:build drill

package drill

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

var processing = flag.Duration("processing", 45*time.Second, "how long TestStockClientsOutlastALongWait keeps a challenge processing, up to 270s")

// To a client, a wait in line and a wait for slow validators are the same.
func TestStockClientsOutlastALongWait(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Hooks: true, Scenario: "[consortium]\nperiod = \"1h\"\ntimeout = \"2m\"\n"})
	must(lab.Strike(scenario.Event{Action: scenario.SlowValidation, Operators: []int{1, 2, 3, 4, 5, 6, 7}, Delay: tomlfile.Duration{Duration: *processing}}))
	var running sync.WaitGroup
	began := time.Now()
	for door, name := range []string{"certbot", "lego", "dehydrated", "caddy"} {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				o := newOwner(t, lab, door+1, name+".test")
				names, run := []setUp{certbot, lego, dehydrated, caddy}[door](o)
				if o.verify(run(false), names...); time.Since(began) < *processing {
					t.Errorf("it had its certificate after %v, and so did not wait", time.Since(began))
				}
			})
		})
	}
	running.Wait()
}

//go:build drill

package drill

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Each operator takes itself for the one that is cut off, and steps aside. The name must still lead somewhere.
func TestStockClientsOutwaitACutBetweenAllOperators(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Name: "localhost", TLS: true, Hooks: true, Scenario: consortium(time.Hour)})
	all := slices.Collect(lab.Policy.Members().All())
	var heals []func() error
	for _, n := range all[:len(all)-1] {
		heals = append(heals, must(lab.Strike(scenario.Event{Action: scenario.Partition, Operators: []int{n}})))
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	for label, client := range map[string]setUp{"certbot": certbot, "lego": lego, "dehydrated": dehydrated} {
		clients.Go(func() {
			t.Run(label, func(t *testing.T) {
				o := ownerByName(t, lab, label)
				names, run := client(o)
				time.Sleep(6 * time.Second) // until all have stepped aside
				o.verify(run(false), names...)
			})
		})
	}
	time.Sleep(15 * time.Second)
	for _, heal := range heals {
		check(t, heal())
	}
}

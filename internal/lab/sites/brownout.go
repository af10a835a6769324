package sites

import (
	"math/rand/v2"
	"slices"
	"time"
)

// ownResolver stands for an operator's resolver among the name servers.
const ownResolver = -1

// brownout returns what the scenario's brownouts do, just now, to an operator's
// query to a name server.
func (w *world) brownout(operator, nameServer int) (delay time.Duration, lost bool) {
	for _, b := range w.Scenario().Brownouts {
		since := time.Since(w.Policy().Close(w.Scenario().Load.First+b.Batch)) + w.Policy().Period - b.At.Duration
		struck := slices.Contains(b.NameServers, nameServer) || len(b.NameServers) == 0 && nameServer == ownResolver
		if struck && 0 <= since && since < b.For.Duration && (len(b.Operators) == 0 || slices.Contains(b.Operators, operator)) {
			delay, lost = delay+b.Delay.Duration, lost || rand.Float64() < b.Loss
		}
	}
	return delay, lost
}

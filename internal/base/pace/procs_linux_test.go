package pace

import "testing"

func TestProcessorsFollowTheLoad(t *testing.T) {
	f := fit{cores: 16, procs: 16, hold: fitMemory}
	for _, phase := range []struct {
		name           string
		demand         float64 // in cores
		waiting, looks int
		want           int
	}{
		{"a start has all", 0, 0, fitMemory - 1, 16},
		{"an idle process keeps the least", 0, 0, 1, leastProcs},
		{"a light load has twice what it uses", 1.4, 3, 100, 3},
		{"a pause gives none up", 0, 0, fitMemory - 1, 3},
		{"a few long goroutines get all within five looks", 16, 13, 5, 16},
		{"half a load keeps all", 8, 0, 100, 16},
		{"the load ends", 0.1, 0, 100, leastProcs},
		{"a long queue gets all at once, though other programs have the CPU", 0.1, 1000, 1, 16},
	} {
		for range phase.looks {
			f.look(min(phase.demand, float64(f.procs)), phase.waiting)
		}
		if f.procs != phase.want {
			t.Errorf("%s: %d processors, want %d", phase.name, f.procs, phase.want)
		}
	}
}

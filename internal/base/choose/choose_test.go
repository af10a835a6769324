package choose

import (
	"testing"
	"time"
)

func TestOrder(t *testing.T) {
	type source struct {
		Standing
		name string
	}
	sources := []*source{{name: "a"}, {name: "b"}, {name: "c"}, {name: "d"}, {name: "e"}}
	sources[0].Shun(time.Hour)
	sources[1].Shun(time.Minute)
	sources[2].Shun(time.Hour)
	sources[2].Shun(0)
	orders := map[string]bool{}
	for range 100 {
		var names string
		for _, s := range Order(sources, Prefer(func(s *source) bool { return s.name == "a" || s.name == "e" })) {
			names += s.name
		}
		orders[names] = true
	}
	if len(orders) != 2 || !orders["ecdba"] || !orders["edcba"] {
		t.Errorf("the orders are %v", orders)
	}
}

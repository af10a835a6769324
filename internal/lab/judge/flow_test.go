package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func TestTheFlowIsHeldToItsBounds(t *testing.T) {
	s, err := scenario.Parse([]byte(`
		event = [{ action = "kill", operators = [1], at = "4s", for = "2s" }]
		consortium.period = "8s"
		load.sizes = [80]
		bounds = { rate = 9, catch_up = "5s", held_up = "1s", small_wait_p99 = "3s", only_providers_wait = true }`))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		missed string
		change func(*Load)
	}{
		{"", func(l *Load) { l.Providers.Wait.Ended.Add(time.Hour) }},
		{"rate", func(l *Load) { l.EachSecond = Series[int]{5, 5, 0, 0, 5, 5} }},
		{"rate in the outage", func(l *Load) { l.EachSecond[5], l.EachSecond[6] = 0, 10 }},
		{"catch_up", func(l *Load) { l.NoteCatchUp(1, 6) }},
		{"held_up", func(l *Load) { l.HeldUp.Add(2 * time.Second) }},
		{"held_up", func(l *Load) { l.SitesHeldUp = 2 * time.Second }},
		{"small_wait_p99", func(l *Load) { l.Small.Wait.Ended.Add(4 * time.Second) }},
		{"only_providers_wait", func(l *Load) { l.WronglyHeldBack++ }},
	} {
		var halves [2]Findings
		for i := range halves {
			l := &halves[i].Load
			l.EachSecond, l.Class("honest", true).Offered, l.Class("honest", true).Issued = slices.Repeat([]int{5}, 8), 40, 40
			l.Small.Wait.Ended.Add(time.Second)
			l.NoteCatchUp(1, 2)
		}
		c.change(&halves[1].Load)
		r := NewReport(s, Merge(halves[:]...), map[int]process.Usage{1: {Disk: map[string]int64{"log": 80}}, 2: {Disk: map[string]int64{"log": 800}}}, nil)
		missed := ""
		for _, speed := range r.Speed {
			if !speed.Met {
				missed += speed.Key
			}
		}
		slow := slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Rule == Slow })
		if missed != c.missed || slow != (missed != "") || r.Disk["log"] != 10 {
			t.Errorf("want %q missed, got %v, with the disk %v", c.missed, r.Speed, r.Disk)
		}
	}
}

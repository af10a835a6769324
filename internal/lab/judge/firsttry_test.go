package judge

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// firstTry judges two processes with 10,000 good owners each, whose findings have come as JSON.
func firstTry(t *testing.T, bounds string, halves ...FirstRuns) (*Report, []Rule) {
	s, err := scenario.Parse([]byte(`
		load = { sizes = [20000], one_name = true, acme = 1, clients = { lego = 1 } }
		event = [{ action = "kill", operators = [1] }, { action = "pause", operators = [2] }]
		[bounds]
		failed = 1
		` + bounds))
	if err != nil {
		t.Fatal(err)
	}
	parts := []Findings{{Log: new(Log)}}
	for _, runs := range halves {
		var part Findings
		text, _ := json.Marshal(Findings{Load: Load{
			Planned: 20000, FirstRuns: runs, Classes: map[string]*Outcomes{"honest": {Good: true, Offered: 10000, Issued: 10000}},
		}})
		if err := json.Unmarshal(text, &part); err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	r := NewReport(s, Merge(parts...), nil, nil)
	var rules []Rule
	for _, v := range r.Violations {
		rules = append(rules, v.Rule)
	}
	return r, rules
}

func struck(succeeded, event, allowed, lost int) FirstRuns {
	return FirstRuns{Succeeded: succeeded, Doors: []*StruckDoor{{Event: event, Door: event + 1, Allowed: allowed, Lost: Causes{"no answer": lost}}}}
}

func TestFirstTryCannotFlatter(t *testing.T) {
	all := FirstRuns{Succeeded: 10000}
	for name, c := range map[string]struct {
		first, second   FirstRuns
		excused, missed int
	}{
		"all succeed": {all, all, 0, 0},
		"a later run's certificate mends nothing":   {all, FirstRuns{Succeeded: 9000, Missed: Causes{"503": 1000}}, 0, 1000},
		"an owner of whom nothing was heard":        {all, FirstRuns{Succeeded: 9999}, 0, 1},
		"owners who know every door":                {all, FirstRuns{Succeeded: 9000, Others: 999}, 0, 1},
		"within what the door may cost":             {all, struck(9900, 0, 100, 100), 100, 0},
		"beyond it":                                 {all, struck(9800, 0, 100, 200), 100, 100},
		"what was allowed and not lost":             {struck(9990, 0, 100, 10), FirstRuns{Succeeded: 9950, Missed: Causes{"503": 50}}, 10, 50},
		"one fault does not pay for another":        {struck(9990, 0, 100, 10), struck(9850, 1, 100, 150), 110, 50},
		"processes share what one fault is allowed": {struck(9990, 0, 100, 10), struck(9850, 0, 100, 150), 160, 0},
	} {
		r, _ := firstTry(t, "", c.first, c.second)
		want := 1 - float64(c.missed)/float64(20000-c.second.Others-c.excused)
		if r.LostWithDoor != c.excused || r.Missed != c.missed || r.MissedBy.total() != c.missed || max(r.FirstTry-want, want-r.FirstTry) > 1e-12 {
			t.Errorf("%s: got %+v", name, r.FirstTryReport)
		}
	}
}

func TestTheBoundsOnFirstTry(t *testing.T) {
	for _, c := range []struct {
		bounds string
		runs   FirstRuns
		want   []Rule
	}{
		{"first_try = 0.9999", FirstRuns{Succeeded: 9998}, nil},
		{"first_try = 0.9999", FirstRuns{Succeeded: 9997}, []Rule{OutOfBounds}},
		{"first_try = 1\nlost_with_door = 7", struck(9993, 0, 100, 7), nil},
		{"first_try = 1\nlost_with_door = 7", struck(9992, 0, 100, 8), []Rule{OutOfBounds}},
		{"lost_with_door = 0", struck(9999, 0, 100, 1), []Rule{OutOfBounds}},
	} {
		if r, rules := firstTry(t, c.bounds, FirstRuns{Succeeded: 10000}, c.runs); !slices.Equal(rules, c.want) {
			t.Errorf("%s, and %d succeeded: the violations are %v", c.bounds, c.runs.Succeeded, r.Violations)
		}
	}
}

func TestSlowRunsAddUpOverProcesses(t *testing.T) {
	first, second := FirstRuns{Succeeded: 10000}, FirstRuns{Succeeded: 10000}
	first.NoteSlow("names", "2", 3)
	second.NoteSlow("names", "2", 4)
	second.NoteSlow("client", "lego", 4)
	if r, _ := firstTry(t, "", first, second); r.SlowBy["names"]["2"] != 7 || r.SlowBy["client"]["lego"] != 4 {
		t.Errorf("got %v", r.SlowBy)
	}
}

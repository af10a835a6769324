package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// FirstRuns is what became of the first run of each good owner's client, where owners have only the consortium's URL.
type FirstRuns struct {
	Succeeded int `json:"succeeded"`
	// Others counts the good owners whose clients know every door, and are left out.
	Others int `json:"others,omitempty"`
	// Missed has the runs that failed with nothing to excuse them, and Examples one for each cause.
	Missed   Causes            `json:"missed,omitempty"`
	Examples map[string]string `json:"examples,omitempty"`
	Doors    []*StruckDoor     `json:"doors,omitempty"`
	// Slow has the runs that succeeded after more than bounds.wait_p99. It counts them once for each trait, such as their client.
	Slow map[string]Causes `json:"slow,omitempty"`
}

// Causes counts losses by their cause.
type Causes map[string]int

// Add counts more losses.
func (c *Causes) Add(cause string, count int) {
	if count != 0 {
		put((*map[string]int)(c), cause, (*c)[cause]+count)
	}
}

func (c *Causes) merge(other Causes) {
	for cause, count := range other {
		c.Add(cause, count)
	}
}

func (c Causes) total() (sum int) {
	for _, count := range c {
		sum += count
	}
	return sum
}

// commonest returns the causes, the commonest first.
func (c Causes) commonest() []string {
	return slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(c[b]-c[a], strings.Compare(a, b)) })
}

// A StruckDoor is what one sudden fault cost at one door.
type StruckDoor struct {
	Event int `json:"event"` // its place in the scenario, from 0
	Door  int `json:"door"`
	// Allowed counts the good orders that the door took in the [scenario.Excused] before it. No more are excused.
	Allowed int    `json:"allowed"`
	Lost    Causes `json:"lost,omitempty"`
}

// Struck returns the counts for an event at a door, which it adds if they are new.
func (f *FirstRuns) Struck(event, door int) *StruckDoor {
	i, found := slices.BinarySearchFunc(f.Doors, 0, func(s *StruckDoor, _ int) int { return cmp.Or(s.Event-event, s.Door-door) })
	if !found {
		f.Doors = slices.Insert(f.Doors, i, &StruckDoor{Event: event, Door: door})
	}
	return f.Doors[i]
}

// Miss counts runs that nothing excuses, and keeps the first example of each cause.
func (f *FirstRuns) Miss(cause string, count int, example string) {
	f.Missed.Add(cause, count)
	put(&f.Examples, cause, cmp.Or(f.Examples[cause], example))
}

// NoteSlow adds to Slow.
func (f *FirstRuns) NoteSlow(trait, value string, count int) {
	values := f.Slow[trait]
	values.Add(value, count)
	put(&f.Slow, trait, values)
}

func (f *FirstRuns) merge(other FirstRuns) {
	for trait, values := range other.Slow {
		for value, count := range values {
			f.NoteSlow(trait, value, count)
		}
	}
	f.Succeeded += other.Succeeded
	f.Others += other.Others
	for cause, count := range other.Missed {
		f.Miss(cause, count, other.Examples[cause])
	}
	for _, s := range other.Doors {
		if s != nil {
			own := f.Struck(s.Event, s.Door)
			own.Allowed += s.Allowed
			own.Lost.merge(s.Lost)
		}
	}
}

// NameEvent returns how the cause of a loss names one of a scenario's events.
func NameEvent(s *scenario.Scenario, event int) string {
	if event < 0 || event >= len(s.Events) {
		return "an unknown event"
	}
	return fmt.Sprintf("event %d (%s)", event+1, s.Events[event].Action)
}

// FirstTryReport is the part of a report that comes from FirstRuns.
type FirstTryReport struct {
	FirstTry     float64 `json:"first_try"`
	WithOneURL   int     `json:"with_one_url"` // good owners
	LostWithDoor int     `json:"lost_with_door"`
	// Missed counts the good owners who neither succeeded in one run nor are excused. MissedBy adds up to it.
	Missed         int               `json:"missed"`
	MissedBy       Causes            `json:"missed_by,omitempty"`
	MissedExamples map[string]string `json:"missed_examples,omitempty"`
	StruckDoors    []*StruckDoor     `json:"struck_doors,omitempty"`
	SlowBy         map[string]Causes `json:"slow_by,omitempty"`
}

// measureFirstTry starts from all good owners with one URL, so one of whom nothing was heard has missed.
func (r *Report) measureFirstTry(s *scenario.Scenario, runs FirstRuns) {
	if !s.Load.OneName {
		return
	}
	t := &FirstTryReport{WithOneURL: r.Good - runs.Others, MissedExamples: runs.Examples, StruckDoors: runs.Doors, SlowBy: runs.Slow}
	t.MissedBy.merge(runs.Missed)
	for _, door := range runs.Doors {
		excused := min(door.Lost.total(), door.Allowed)
		t.LostWithDoor += excused
		t.MissedBy.Add(fmt.Sprintf("%s: over %v of its door's orders", NameEvent(s, door.Event), scenario.Excused), door.Lost.total()-excused)
	}
	t.Missed = t.WithOneURL - t.LostWithDoor - runs.Succeeded
	t.MissedBy.Add("never sent", t.Missed-t.MissedBy.total())
	t.FirstTry = ratio(float64(runs.Succeeded), float64(t.WithOneURL-t.LostWithDoor))
	r.FirstTryReport = t
}

func (r *Report) checkFirstTry(b scenario.Bounds, v *Violations) {
	if r.FirstTryReport == nil {
		return
	}
	if b.LostWithDoor != nil && r.LostWithDoor > *b.LostWithDoor {
		v.Addf(OutOfBounds, "%d good owners were lost with their door, more than %d", r.LostWithDoor, *b.LostWithDoor)
	}
	if b.FirstTry == 0 {
		return
	}
	const rounding = 1e-6 // of an owner
	allowed := int(math.Floor((1-b.FirstTry)*float64(r.WithOneURL-r.LostWithDoor) + rounding))
	speed := Speed{"first_try", r.FirstTry, b.FirstTry, r.Missed <= allowed && r.FirstTry > 0}
	r.Speed = append(r.Speed, speed)
	if !speed.Met {
		v.Addf(OutOfBounds, "%v: %d good owners failed in their first run with no excuse, and %d may", speed, r.Missed, allowed)
	}
}

func (t *FirstTryReport) summarizeFirstTry(line func(show bool, format string, args ...any)) {
	if t == nil {
		return
	}
	line(true, "first try %.4f%%: %d missed, and %d more were lost with their door", 100*t.FirstTry, t.Missed, t.LostWithDoor)
	for i, cause := range t.MissedBy.commonest() {
		line(i < 2*summaryCauses, " %d: %s", t.MissedBy[cause], cause)
	}
	for _, trait := range slices.Sorted(maps.Keys(t.SlowBy)) {
		var counts []string
		for _, value := range t.SlowBy[trait].commonest() {
			counts = append(counts, fmt.Sprintf("%s: %d", value, t.SlowBy[trait][value]))
		}
		line(true, "slow runs by %s: %s", trait, strings.Join(counts[:min(len(counts), 2*summaryCauses)], "; "))
	}
}

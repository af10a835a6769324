package statuspage

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
)

// Charts and strips are drawn one unit wide for each bar or batch, and stretched to
// fit the screen. Their labels are ordinary text, which is not stretched.
const chartHeight = 100

// maxBars leaves each about five pixels on a phone.
const maxBars = 56

// A chart has a bar for each group of batches.
type chart struct {
	Title, Top string // Top labels the full height
	Slots      int
	Bars       []bar
}

type bar struct {
	X            int
	Y, Height    float64
	Class, Label string
}

// A group is the batches of one bar.
type group struct {
	label   string
	size    uint64
	longest time.Duration
}

// groupsOf also returns how many batches each has. Only the oldest may have fewer.
func groupsOf(p *policy.Policy, batches []summary) (groups []group, each int) {
	each = (len(batches) + maxBars - 1) / maxBars
	for end := len(batches); end > 0; end -= each {
		some, last := batches[max(end-each, 0):end], batches[end-1].Number
		g := group{label: fmt.Sprintf("Batches %d to %d, until %s", some[0].Number, last, dated(p.Close(last)))}
		if len(some) == 1 {
			g.label = fmt.Sprintf("Batch %d, %s", last, dated(p.Close(last)))
		}
		for _, b := range some {
			g.size, g.longest = g.size+b.Size, max(g.longest, b.Within)
		}
		groups = append(groups, g)
	}
	slices.Reverse(groups)
	return groups, each
}

func sizeChart(p *policy.Policy, batches []summary) chart {
	groups, each := groupsOf(p, batches)
	var most uint64
	for _, g := range groups {
		most = max(most, g.size)
	}
	top := roundUp(most)
	c := chart{Title: "Entries", Top: count(top), Slots: len(groups)}
	if each > 1 {
		c.Title = fmt.Sprintf("Entries in each %d batches", each)
	}
	for x, g := range groups {
		c.add(x, float64(g.size)/float64(top), "size", g.label+": "+plural(g.size, "entry", "entries"))
	}
	return c
}

func delayChart(p *policy.Policy, batches []summary) chart {
	groups, _ := groupsOf(p, batches)
	most := 2 * time.Second
	for _, g := range groups {
		most = max(most, g.longest)
	}
	top := roundUp(uint64(min(most, api.Deadline).Seconds())) // or one outage would flatten the rest
	c := chart{Title: "From close to publication, at worst", Top: count(top) + " s", Slots: len(groups)}
	for x, g := range groups {
		class := "delay"
		if g.longest > api.Deadline {
			class = "bad"
		}
		if g.longest > 0 {
			c.add(x, g.longest.Seconds()/float64(top), class, fmt.Sprintf("%s: within %v", g.label, g.longest))
		}
	}
	return c
}

// add adds a bar that fills a share of the height, but is never too low to see.
func (c *chart) add(x int, share float64, class, label string) {
	height := min(max(math.Round(share*chartHeight), 1), chartHeight)
	c.Bars = append(c.Bars, bar{X: x, Y: chartHeight - height, Height: height, Class: class, Label: label})
}

// roundUp returns the least positive number of one significant digit that is
// no less than n.
func roundUp(n uint64) uint64 {
	unit := uint64(1)
	for n > 10*unit {
		unit *= 10
	}
	return max((n+unit-1)/unit, 1) * unit
}

// A strip colours each batch by how large a part an operator had in it.
type strip struct {
	Slots int
	Runs  []run
	Share string // over all batches
}

// A run is neighbouring batches of one colour.
type run struct {
	X, Width    int
	Class, Note string
	First, Last uint64
}

// A mark is an operator's part in one batch.
type mark struct {
	part, whole int
	heldUp      bool // by someone else, for all that is known, so it counts neither way
	late        bool
}

// newStrip leaves out the batches whose whole is zero: nothing is known of them.
func newStrip(batches []summary, measure func(*summary) mark) strip {
	s := strip{Slots: len(batches), Share: "–"}
	var parts, wholes int
	for x := range batches {
		m := measure(&batches[x])
		if m.whole == 0 {
			continue
		}
		r := m.run(x, batches[x].Number)
		if !m.heldUp {
			parts, wholes = parts+m.part, wholes+m.whole
		}
		if n := len(s.Runs) - 1; n >= 0 && s.Runs[n].Class == r.Class && s.Runs[n].Last+1 == r.Last {
			s.Runs[n].Width, s.Runs[n].Last = s.Runs[n].Width+1, r.Last
		} else {
			s.Runs = append(s.Runs, r)
		}
	}
	if wholes > 0 {
		s.Share = fmt.Sprintf("%d%%", 100*parts/wholes) // rounded down, so that 100% means all
	}
	return s
}

// run returns the run of just the mark's batch, at place x.
func (m mark) run(x int, batch uint64) run {
	r := run{X: x, Width: 1, Class: "bad", First: batch, Last: batch}
	switch {
	case m.heldUp:
		r.Class, r.Note = "delay", "held up"
	case m.late:
		r.Class, r.Note = "wait", "late"
	case 100*m.part >= 95*m.whole:
		r.Class = "good"
	case m.part > 0:
		r.Class = "wait"
	}
	return r
}

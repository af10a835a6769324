package slicer

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
)

// TestTranscripts plays the scripts in testdata on four operators, of whom three
// are a quorum and one may lie. "go test -rewrite" writes their output anew.
//
//	request door=N   a request comes to a door, passed by all or by passers=(N,...)
//	passed door=N    all have now passed the last request
//	change door=N    a door is given the change of key 1 to the key to=N
//	signed door=N    a request that key 1 has signed comes to a door
//	wait for=D       time passes
//	close            time passes until the open batch closes; with times=N, that many
//	refuse op=N      the operator says "not yet" from now on; with stop, no longer
//	withhold op=N    the operator signs no head from now on
//	crash op=N       the operator stops
//	start op=N       it starts again; with empty, on a new disk
//	evict op=N via=N an operator is given an amendment that empties a seat
//
// After each, the operators act until nothing is left to do. With show=(N,...)
// only those are shown, and with quiet none. Pulses are never shown.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		c := newCast(t, policy.Policy{Instant: true, Period: 20 * time.Second}, 4)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			c.script.Reset()
			c.shown, c.told = c.founding.Members(), time.Time{}
			if d.HasArg("show") || d.HasArg("quiet") {
				c.shown = set(numbers(d, "show")...)
			}
			c.obey(t, d)
			c.settle()
			return c.script.String()
		})
	})
}

func numbers(d *datadriven.TestData, key string) (list []int) {
	arg, _ := d.Arg(key)
	for _, value := range arg.Vals {
		number, _ := strconv.Atoi(value)
		list = append(list, number)
	}
	return list
}

func (c *cast) obey(t *testing.T, d *datadriven.TestData) {
	actor := func(key string) *actor { return c.op(numbers(d, key)[0]) }
	switch d.Cmd {
	case "request":
		actor("door").submit(c.request(), numbers(d, "passers")...)
	case "passed":
		c.sites--
		actor("door").submit(c.request())
	case "change":
		actor("door").end(sealtest.Change(1, 1, numbers(d, "to")[0]))
	case "signed":
		actor("door").submit(c.requestBy(1))
	case "wait":
		var span time.Duration
		d.ScanArgs(t, "for", &span)
		c.wait(span)
	case "close":
		for range append(numbers(d, "times"), 1)[0] {
			c.passClose()
		}
	case "refuse":
		if actor("op").refuses = notYet("not yet"); d.HasArg("stop") {
			actor("op").refuses.Problem = 0
		}
	case "withhold":
		actor("op").stalls = is[*Sign]
	case "crash":
		actor("op").crash()
	case "start":
		if d.HasArg("empty") {
			actor("op").disk = newDisk()
		}
		actor("op").boot()
	case "evict":
		actor("via").amend(policytest.Evict(actor("op").number))
	default:
		d.Fatalf(t, "no command %q", d.Cmd)
	}
}

func (a *actor) amend(changes ...policytest.Change) {
	a.event(func(c *Machine) { a.check(c.Amend(policytest.Amendment(a.newest, changes...))) })
}

package node_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// TestTranscripts plays the scripts in testdata on four operators, of whom three
// are a quorum and one may lie. "go test -rewrite" writes their output anew.
//
//	request door=N   a front door offers a parcel with one request
//	wait for=D       time passes, and every check passes
//	close            time passes until the open batch closes
//	drop from=N to=(N,...) kinds=(K,...)   those messages are lost from now on
//	heal             no more are
//	crash op=N       the operator stops; with at=sign, when it is next about to sign
//	start op=N       it starts again; with empty, on a new disk; with current, from the newest policy
//	evict op=N via=N an operator is given an amendment that empties a seat
//
// After each, the operators act until nothing is left to do. With show=(N,...)
// only those are shown, and with quiet none. Heartbeats are shown only on request.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		c := newCast(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			c.script.Reset()
			c.shown, c.heartbeats = c.policy.Members(), d.HasArg("heartbeats")
			if d.HasArg("show") || d.HasArg("quiet") {
				c.shown = operators(d, "show")
			}
			c.obey(t, d)
			c.settle()
			return c.script.String()
		})
	})
}

func values(d *datadriven.TestData, key string) []string {
	arg, _ := d.Arg(key)
	return arg.Vals
}

func operators(d *datadriven.TestData, key string) (set policy.Set) {
	for _, value := range values(d, key) {
		number, _ := strconv.Atoi(value)
		set = set.With(number)
	}
	return set
}

func (c *cast) obey(t *testing.T, d *datadriven.TestData) {
	actor := func(key string) *actor { return c.actors[slices.Collect(operators(d, key).All())[0]-1] }
	switch d.Cmd {
	case "request":
		door, batch := actor("door"), c.policy.OpenBatch(c.clock)
		body, _ := lane.Pack(door.number, batch, c.clock, []*request.Request{lanetest.Request(batch, len(c.names))})
		if refusal := door.node.Offer(c.parse(message.Join(message.Parcel, body))); refusal != nil {
			door.say("refuses: %s", refusal.Reason)
		}
	case "wait":
		var span time.Duration
		d.ScanArgs(t, "for", &span)
		c.runUntil(c.clock.Add(span))
	case "close":
		c.runUntil(c.policy.Close(c.policy.OpenBatch(c.clock)))
	case "drop":
		c.losses = append(c.losses, loss{operators(d, "from"), operators(d, "to"), values(d, "kinds")})
	case "heal":
		c.losses = nil
	case "crash":
		if a := actor("op"); d.HasArg("at") {
			a.doomed = true
		} else {
			a.crash()
		}
	case "evict":
		c.check(actor("via").node.Amend(policytest.Amendment(c.newest, policytest.Evict(actor("op").number))))
	case "start":
		if d.HasArg("current") {
			actor("op").file = c.newest
		}
		actor("op").start(d.HasArg("empty"))
	default:
		d.Fatalf(t, "no command %q", d.Cmd)
	}
}

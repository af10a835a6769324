package node_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A narrator puts each Ready into words, with short names in place of hashes.
type narrator struct {
	script     strings.Builder
	shown      policy.Set
	heartbeats bool
	names      map[string]string
	told       time.Duration
}

func (n *narrator) line(at time.Duration, operator int, text string) {
	if at != n.told || n.script.Len() == 0 {
		fmt.Fprintf(&n.script, "at %v\n", at)
	}
	n.told = at
	fmt.Fprintf(&n.script, "  %d %s\n", operator, text)
}

// name returns C1 for the first cut that it is shown, W1 for the first window, and so on.
func (n *narrator) name(letter string, hash mtc.Hash) string {
	key := letter + string(hash[:])
	if n.names[key] == "" {
		count := 1
		for _, name := range n.names {
			count += strings.Count(name, letter)
		}
		n.names[key] = fmt.Sprint(letter, count)
	}
	return n.names[key]
}

// narrate leaves out the writes of what peers have sent, and the tasks that only save time.
func (a *actor) narrate(r node.Ready) {
	for _, w := range r.Writes {
		if kind, _, _ := message.Split(w.Raw); kind == message.Decided {
			a.say("syncs %s", a.describe(w.Raw))
		}
	}
	for _, s := range r.Sends {
		verb, raw := "sends", s.Raw
		if raw == nil {
			verb = "serves"
			raw, _ = a.Read(s.Stored)
		} else if slices.ContainsFunc(r.Writes, func(w node.Write) bool { return string(w.Raw) == string(raw) }) {
			verb = "syncs, then sends"
		}
		if kind, _, err := message.Split(raw); err != nil || kind == message.Status && !a.heartbeats {
			continue
		}
		if s.To.Len() == 1 {
			verb += fmt.Sprint(" to ", s.To, ":")
		}
		a.say("%s %s", verb, a.describe(raw))
	}
	for _, answer := range r.Answers {
		var holders policy.Set
		for _, hold := range answer.Holds {
			holders = holders.With(hold.Operator)
		}
		a.say("gives the receipt for %s, with the holds of %v", a.name("P", answer.Parcel), holders)
	}
	for _, check := range r.Checks {
		a.say("validates %s", check.Request.Names[0])
	}
	for _, task := range r.Tasks {
		switch t := task.(type) {
		case *node.Prove:
			a.say("checks the owners' signatures in %s", a.name("P", t.Parcel))
		case *node.Tally:
			a.say("tallies %s", a.name("C", t.Input.Cut))
		case *node.StageBatch:
			head, _ := t.Window.Batch(t.Window.Number)
			a.say("stages %s: batch %d, entries %d", a.name("W", t.Window.Hash()), t.Window.Number, head.Size())
		case *node.Sign:
			a.say("signs %s", a.name("W", t.Window.Hash()))
		case *node.Publish:
			a.say("publishes %s, signed by %v", a.name("W", t.Signed.Hash()), t.Signed.Signers())
		}
	}
}

// describe begins with the word by which a script names the kind of message.
func (c *cast) describe(raw []byte) string {
	m, err := message.Parse(c.newest, raw)
	c.check(err)
	switch b := m.Body.(type) {
	case *message.Unpacked:
		return "parcel " + c.name("P", b.Name)
	case *lane.Record:
		text := fmt.Sprintf("record %d of %d's lane for batch %d:", b.Seq, b.Operator, b.Batch)
		for _, hold := range b.Holds {
			text += " holds " + c.name("P", hold.Name)
		}
		if b.Amendment != nil {
			text += " has an amendment"
		}
		if b.Cosignature != nil {
			text += " has signed"
		}
		return text + strings.Repeat(" yes", len(b.Yes))
	case *lane.Report:
		return fmt.Sprintf("report for batch %d, of %d lanes", b.Batch, len(b.Tips))
	case lane.Cut:
		return fmt.Sprintf("cut %s: the reports of %v", c.name("C", b.Name(c.policy)), b.Reporters())
	case *agree.Proposal:
		return fmt.Sprintf("proposal of %s in round %d", c.name("C", b.Cut), b.Round)
	case agree.Votes:
		step, value := []string{"prevote", "precommit"}[b[0].Step], "nil"
		if !b[0].Value.IsNil() {
			value = c.name("W", b[0].Value.Window)
		}
		if len(b) > 1 {
			return fmt.Sprintf("quorum of %ss for %s", step, value)
		}
		return fmt.Sprintf("%s for %s in round %d", step, value, b[0].Round)
	case *message.Decision:
		text := fmt.Sprintf("decision that batch %d is %s", b.Window.Number, c.name("W", b.Window.Hash()))
		if next := b.Policy.Pending(b.Window.Number); next != nil {
			text += fmt.Sprintf(", which seats %v from batch %d", next.Members(), next.First())
		}
		return text
	case message.ChainRecord:
		return "proof of an amendment"
	case *message.Cosignature:
		return fmt.Sprintf("signature on batch %d", b.Number)
	case *window.Signed:
		return "window " + c.name("W", b.Hash())
	case *tally.Header:
		return fmt.Sprintf("outcomes of batch %d", b.Batch)
	case *tally.Page:
		return "page of outcomes"
	case message.Fetching:
		return "fetch"
	case message.Asking:
		return "reminder"
	case *message.Heartbeat:
		text := fmt.Sprintf("heartbeat: %d published", b.Published)
		if b.Recovering {
			text += ", recovering"
		}
		for _, enclosed := range b.Enclosed {
			text += "; encloses " + c.describe(enclosed.Raw)
		}
		return text
	}
	return fmt.Sprintf("%T", m.Body)
}

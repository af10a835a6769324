package slicer

import (
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// narrate puts a Ready in the script, in the order in which a driver carries it out.
func (a *actor) narrate(r Ready) {
	if !a.shown.Has(a.number) {
		return
	}
	for _, early := range []bool{true, false} {
		var synced []string
		for _, w := range r.Writes {
			if kind, _, _ := message.Split(w.Raw); !early && (kind == message.SliceParcel || kind == message.SliceDecided) {
				synced = append(synced, a.describe(w.Raw))
			}
		}
		if len(synced) > 0 {
			a.say("syncs %s", strings.Join(synced, ", and "))
		}
		for _, s := range r.Sends {
			if text := a.describe(s.Raw); s.Early == early && text != "" && s.To != 0 {
				a.say("%s %s%s", map[bool]string{true: "sends", false: "syncs, then sends"}[early], text, a.addressees(s.To))
			}
		}
		for _, t := range r.Tasks {
			if text := a.describeTask(t); IsEarly(t) == early && text != "" {
				a.say("%s", text)
			}
		}
	}
	for _, answer := range r.Answers {
		a.say("answers: %s", describeAnswer(answer))
	}
}

func (a *actor) say(format string, args ...any) {
	if a.told != a.clock {
		a.told = a.clock
		fmt.Fprintf(&a.script, "at %v\n", a.clock.Sub(a.founding.Start))
	}
	fmt.Fprintf(&a.script, "  %d %s\n", a.number, fmt.Sprintf(format, args...))
}

func (a *actor) addressees(to policy.Set) string {
	if to == a.machine.others() {
		return ""
	}
	return fmt.Sprintf(" to %v", to)
}

// name gives a hash a short name, with a letter for its kind.
func (c *cast) name(letter string, h mtc.Hash) string {
	if c.names[h] == "" {
		count := 1
		for _, name := range c.names {
			if strings.HasPrefix(name, letter) {
				count++
			}
		}
		c.names[h] = fmt.Sprint(letter, count)
	}
	return c.names[h]
}

// describe returns nothing for a pulse, and for what a proposal or a vote says too.
func (a *actor) describe(raw []byte) string {
	m, err := message.ParseSliced(a.machine.newest, raw)
	if err != nil {
		return ""
	}
	switch b := m.Body.(type) {
	case *seal.Parcel:
		return "parcel " + a.name("P", b.Name)
	case *message.Reply:
		if b.Endorsement == nil {
			return "its no to " + a.name("P", b.Parcel)
		}
		return fmt.Sprintf("its endorsement of %s as of slice %d", a.name("P", b.Parcel), b.Endorsement.Slice)
	case *seal.Seal:
		return fmt.Sprintf("the seal of %s by %v", a.name("P", b.Parcel.Name), b.Endorsers())
	case *apply.Proposal:
		return fmt.Sprintf("body %s: %s", a.name("B", b.Name(a.founding)), a.describeBody(b))
	case *agree.Proposal:
		return fmt.Sprintf("its proposal of %s for slice %d, round %d", a.name("B", b.Cut), b.Slice, b.Round)
	case agree.Votes:
		return a.describeVotes(b)
	case *window.SignedSlice:
		return fmt.Sprintf("slice %d, signed by %v", b.Number, b.Signers())
	case *message.Outcome:
		return fmt.Sprintf("that slice %d is %s", b.Change.Number, a.name("H", b.Head))
	}
	return describeRepair(m.Body)
}

func describeRepair(body any) string {
	switch b := body.(type) {
	case message.Want:
		return "a want"
	case *message.Recall:
		if b.Kind == message.SliceEndings {
			return fmt.Sprintf("a recall of endings %d to %d", b.From, b.To)
		}
		if b.Kind == message.SliceOpening {
			return fmt.Sprintf("a recall of the opening of batch %d", b.From)
		}
		return fmt.Sprintf("a recall of %s %d to %d", map[bool]string{true: "heads", false: "changes"}[b.Kind == message.SliceHeads], b.From, b.To)
	case *policy.Amendment:
		return "the amendment"
	}
	return ""
}

func (a *actor) describeBody(b *apply.Proposal) string {
	var parts []string
	for _, s := range b.Seals {
		parts = append(parts, a.name("P", s.Parcel.Name))
	}
	if a.machine.state.Closes(b.Time) {
		parts = append(parts, "the close")
	}
	if b.Amendment != nil {
		parts = append(parts, "an amendment")
	}
	if len(parts) == 0 {
		return "nothing"
	}
	return strings.Join(parts, ", ")
}

func (a *actor) describeVotes(votes agree.Votes) string {
	v, value := votes[0], "nil"
	if !v.Value.IsNil() {
		value = a.name("H", v.Value.Window)
	}
	step := []string{"prevote", "precommit"}[v.Step]
	if len(votes) > 1 {
		return fmt.Sprintf("a quorum of %ss for %s", step, value)
	}
	return fmt.Sprintf("its %s for %s in round %d", step, value, v.Round)
}

func (a *actor) describeTask(task Task) string {
	switch t := task.(type) {
	case *Prepare:
		return "looks up and stamps its requests"
	case *Examine:
		return "examines " + a.name("P", t.Parcels[0].Name)
	case *Append:
		first, last := t.Steps[0], t.Steps[len(t.Steps)-1]
		if len(t.Steps) > 1 {
			return fmt.Sprintf("appends slices %d to %d", first.Change.Number, last.Change.Number)
		}
		if endings := len(last.Change.Endings); endings > 0 {
			return fmt.Sprintf("appends slice %d: entries %d, endings %d", last.Change.Number, len(last.After.Entries()), endings)
		}
		return fmt.Sprintf("appends slice %d: entries %d", last.Change.Number, len(last.After.Entries()))
	case *Sign:
		return "signs " + a.name("H", t.Head.Hash())
	case *Publish:
		last := t.Heads[len(t.Heads)-1]
		if last.Closes() {
			return fmt.Sprintf("publishes window %d with %v", last.Batch, last.Signers())
		}
		return fmt.Sprintf("publishes slice %d with %v", last.Number, last.Signers())
	case *Follow:
		return fmt.Sprintf("copies the public log up to window %d", t.Signed.Number)
	}
	return ""
}

func describeAnswer(a Answer) string {
	text := a.Stage.String()
	if a.Entry != nil {
		text += fmt.Sprintf(", entry %d, validated by %v", a.Entry.Index, a.Entry.Validators)
	}
	if a.Obstacle != nil {
		text += fmt.Sprintf(", since %q", a.Obstacle)
	}
	for _, r := range a.Reasons {
		text += fmt.Sprintf("; %d says %q", r.Operator, r.Detail)
	}
	return text
}

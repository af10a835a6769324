package slicesim

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/window"
)

// describe puts a message in a line of the trace.
func (r *run) describe(m *message.Message) string {
	switch b := m.Body.(type) {
	case *seal.Parcel:
		line := fmt.Sprintf("parcel %.8v of %d, batch %d:", b.Name, b.Door, b.Batch)
		for _, it := range b.Items {
			line += fmt.Sprintf(" %.16v/%d", it.ID, it.Stamp)
		}
		return line
	case *message.Reply:
		return fmt.Sprintf("reply to %.8v:%s %v", b.Parcel, r.describeEndorsement(b.Endorsement), b.Noes)
	case *seal.Seal:
		line := fmt.Sprintf("seal of %.8v:", b.Parcel.Name)
		for _, e := range b.Endorsements {
			line += r.describeEndorsement(e)
		}
		return line
	case *apply.Proposal:
		line := fmt.Sprintf("body %.8v, slice %d at %v, amends %t:", b.Name(r.newest), b.Number, b.Time.Sub(r.began), b.Amendment != nil)
		for _, s := range b.Seals {
			line += fmt.Sprintf(" %.8v", s.Parcel.Name)
		}
		return line
	case *agree.Proposal:
		return fmt.Sprintf("proposal of %d, slice %d, round %d citing %d: %.8v", b.Operator, b.Slice, b.Round, b.ValidRound, b.Cut)
	case agree.Votes:
		line := fmt.Sprintf("%s, slice %d, round %d:", []string{"prevotes", "precommits"}[b[0].Step], b[0].Slice, b[0].Round)
		for _, v := range b {
			line += fmt.Sprintf(" %d=%.8v", v.Operator, v.Value.Cut)
		}
		return line
	case *window.SignedSlice:
		return fmt.Sprintf("signatures on slice %d by %v", b.Number, b.Signers())
	case *message.Pulse:
		line := fmt.Sprintf("pulse: next %d, signers %v, published %d, recovering %t, waiting %t, synced %v", b.Next, b.Signers, b.Published, b.Recovering, b.Waiting, b.Synced)
		for _, enclosed := range b.Enclosed {
			line += "\n\t\t" + r.describe(enclosed)
		}
		return line
	case message.Want:
		return fmt.Sprintf("want %.8v", b)
	case *message.Recall:
		return fmt.Sprintf("recall %+v", *b)
	}
	return fmt.Sprintf("%T", m.Body)
}

func (r *run) describeEndorsement(e *seal.Endorsement) string {
	if e == nil {
		return ""
	}
	return fmt.Sprintf(" %d=%b@%d,%v", e.Operator, e.Yes[0], e.Slice, e.Clock.Sub(r.began))
}

func (r *run) traceOrders(from, to int, packet []byte) {
	if r.trace != nil {
		messages, _ := order.Parse(packet) // Its receiver reports one that is bad.
		for _, m := range messages {
			r.tracef("%d→%d %T", from, to, m)
		}
	}
}

func describeTask(task slicer.Task) string {
	switch t := task.(type) {
	case *slicer.Append:
		return fmt.Sprintf("the append of slices %d to %d", t.Steps[0].Change.Number, t.Steps[len(t.Steps)-1].Change.Number)
	case *slicer.Publish:
		line := "the publication of"
		for _, h := range t.Heads {
			line += fmt.Sprintf(" %d (%v)", h.Number, h.Signers())
		}
		return line
	}
	return fmt.Sprintf("%T", task)
}

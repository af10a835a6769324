package node

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A head is the last window that this operator has decided, and the only one
// that it will sign.
type head struct {
	*window.Signed // with the signatures so far
	hash           mtc.Hash
	proof          agree.Votes
	changed        uint64     // the serial of the gossip when it last gained anything
	ignored        policy.Set // peers that have sent a bad signature on it
	offered        policy.Set // the signers that the log has been given
}

func (h *head) signatureOf(operator int) *window.Signature {
	if i := slices.IndexFunc(h.Signatures, func(s window.Signature) bool { return s.Operator == operator }); i >= 0 {
		return &h.Signatures[i]
	}
	return nil
}

// conclude ends the height once its value is known, from a quorum's precommits
// or signatures, and this operator has the same batch on disk.
func (n *Node) conclude() bool {
	h := n.height
	proof := h.agreement.Decision()
	signed := n.ahead != nil && n.ahead.Number == h.number
	var value agree.Value
	switch {
	case !n.active():
		return false
	case proof != nil:
		value = proof[0].Value
	case signed:
		value = agree.Value{Cut: n.ahead.Cut, Window: n.ahead.Hash()}
	default:
		return false
	}
	c, progress := n.evaluate(value.Cut)
	if progress != agree.Done || c.unstaged > 0 {
		return false
	}
	if c.window != value.Window {
		// Memory or code is at fault. With the signed window at hand, adoption
		// takes over. Without it, a fresh start computes the batch again.
		if n.ahead == nil {
			n.fail(fmt.Errorf("batch %d: a quorum computed window %v, and this operator %v", h.number, value.Window, c.window))
		}
		return false
	}
	n.pool.MarkTallied(c.result.Tallied)
	n.history = n.history.With(n.Policy, c.result.Outcomes)
	n.Log.Info("decided", "batch", h.number, "round", h.agreement.Round(), "cut", c.reports.Reporters(),
		slog.Group("after_close", "proposed", n.sinceClose(c.needed), "complete", n.sinceClose(c.complete),
			"tallied", n.sinceClose(c.tallied), "decided", n.sinceClose(n.now)))
	n.decide(&message.Decision{Window: c.result.Window, Proof: proof})
	return true
}

func (n *Node) sinceClose(t time.Time) time.Duration {
	return (n.clock.Sub(n.Policy.Close(n.height.number)) - n.now.Sub(t)).Round(time.Millisecond)
}

// decide makes a window the head. This is the sign-once guard: heads only move
// forward, each agrees with the one before, and the record of that is synced
// before a signature can leave.
func (n *Node) decide(d *message.Decision) {
	if n.head != nil {
		if err := d.Window.Extends(n.head.Window); err != nil {
			n.fail(fmt.Errorf("refusing to sign: %w", err))
			return
		}
	}
	number := d.Window.Number
	n.store(number, mtc.Hash{}, message.Join(message.Decided, d.Marshal()))
	n.head = &head{Signed: &window.Signed{Window: d.Window}, hash: d.Window.Hash(), proof: d.Proof, changed: n.serial}
	n.height = n.newHeight(number + 1)
	n.verdicts = [2]int{0, n.verdicts[0]}
	if ahead := n.ahead; ahead != nil && ahead.Number <= number {
		n.adopter = adopter{}
		n.receiveWindow(ahead)
	}
	n.replayEarly()
}

// sign signs the head. The signature also goes into this operator's lane, which
// is how the next tally learns who signed.
func (n *Node) sign() {
	h := n.head
	if h == nil || n.recovering || h.signatureOf(n.Self) != nil || !n.passed(n.Policy.Close(h.Number)) {
		return
	}
	signature, err := n.Keys.Cosign(h.Window, n.clock)
	if err != nil {
		n.fail(err)
		return
	}
	n.broadcast(peer.Control, cosignatureMessage(h.Number, signature))
	n.addSignatures(signature)
	n.flush()
}

func cosignatureMessage(number uint64, s window.Signature) []byte {
	return message.Join(message.Signature, (&message.Cosignature{Number: number, Signature: s}).Marshal())
}

func (n *Node) receiveCosignature(from int, s window.Signature) {
	h := n.head
	switch {
	case h.ignored.Has(from) || h.signatureOf(s.Operator) != nil:
	case n.Policy.Operator(s.Operator) != nil && n.Keys.Cosigned(h.Window, s):
		n.addSignatures(s)
	default:
		h.ignored = h.ignored.With(from)
		n.Log.Warn("a peer's signature is not for the decided window", "peer", from, "batch", h.Number)
	}
}

// takeCosignatures publishes the signatures that a cut's lanes have on the head.
// The tally takes them to make entries usable, and a liar may show them nowhere else.
func (n *Node) takeCosignatures(tips []*lane.Link) {
	for _, tip := range tips {
		s := tip.Cosignature
		if n.head != nil && tip.Batch == n.height.number && s != nil && n.head.signatureOf(s.Operator) == nil && n.Keys.Cosigned(n.head.Window, *s) {
			n.addSignatures(*s)
		}
	}
}

func (n *Node) addSignatures(signatures ...window.Signature) {
	h := n.head
	if merged := h.Merge(signatures...); len(merged.Signatures) > len(h.Signatures) {
		h.Signed, h.changed = merged, n.serial
	}
}

// publish gives the head to the log at its quorum's last signature, and again
// at each later one.
func (n *Node) publish() {
	h := n.head
	if h == nil || len(h.Signatures) < n.Policy.Quorum || h.offered == h.Signers() {
		return
	}
	signed, first := h.Signed, h.offered == 0
	n.published, n.signers, h.offered = signed, h.Signers(), h.Signers()
	n.store(signed.Number, mtc.Hash{}, message.Join(message.Window, signed.Marshal()))
	n.onDisk(true, func(s Store) error { return s.Publish(signed) }, func() {
		n.served = max(n.served, signed.Number+1)
		switch {
		case h != n.head:
		case first:
			n.settle()
		default:
			n.reviewAll()
		}
	})
}

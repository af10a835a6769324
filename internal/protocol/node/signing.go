package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A signer takes each decided window through its record, its signature and its
// publication.
type signer struct {
	*env
	peers *peers

	head    *head         // nil before the first decision
	history tally.History // ends with head's list

	published *window.Signed // head or the window before, with a quorum's signatures
	signers   policy.Set     // of published
	fresh     policy.Set     // those whose keys came into force after it
	served    uint64         // how many windows the public log has taken
	outcomes  tally.History  // as history was when it last took a new one
	latest    *window.Window // that one
}

// A head is the last window that this operator has decided, and the only one
// that it will sign.
type head struct {
	*window.Signed // with the signatures so far
	hash           mtc.Hash
	proof          agree.Votes
	changed        uint64     // the round of heartbeats when it last gained anything
	signing        bool       // the key has been asked
	ignored        policy.Set // peers that have sent a bad signature on it
	offered        policy.Set // the signers that the log has been given
}

func (h *head) signatureOf(operator int) *window.Signature {
	if i := slices.IndexFunc(h.Signatures, func(s window.Signature) bool { return s.Operator == operator }); i >= 0 {
		return &h.Signatures[i]
	}
	return nil
}

// next returns the first batch that is not decided.
func (s *signer) next() uint64 {
	if s.head == nil {
		return 0
	}
	return s.head.Number + 1
}

// floor returns the oldest lane that still matters.
func (s *signer) floor() uint64 { return max(s.publishedCount(), 1) - 1 }

// publishedCount returns how many windows a quorum is known to have signed.
func (s *signer) publishedCount() uint64 {
	if s.published == nil {
		return 0
	}
	return s.published.Number + 1
}

// team returns the operators that can be expected to sign the next window: those
// who signed the last and are still in force, and those whose keys are new since.
func (s *signer) team() policy.Set {
	if s.published == nil {
		return s.Policy.Members()
	}
	return s.Policy.Members() & (s.signers | s.fresh)
}

// haveSigned reports whether an entry of the last published batch verifies. The
// signature of an operator that has left since goes on counting.
func (s *signer) haveSigned(validators policy.Set) bool {
	return (validators & s.signers).Len() >= s.Policy.Quorum
}

// enough reports whether an entry with these validators would verify, if the
// team signs. A yes from one that does not sign is worth nothing.
func (s *signer) enough(validators policy.Set) bool {
	return (validators & s.team()).Len() >= s.Policy.Quorum
}

// decide makes a window the head. This is the sign-once guard: heads only move
// forward, each agrees with the one before, and the record of that is synced
// before the key is asked.
func (s *signer) decide(d *message.Decision, history tally.History) error {
	if s.head != nil {
		if err := d.Window.Extends(s.head.Window); err != nil {
			return fmt.Errorf("%w: %w", ErrFork, err)
		}
	}
	s.store(d.Window.Number, mtc.Hash{}, message.Join(message.Decided, d.Marshal()))
	s.head = &head{Signed: &window.Signed{Window: d.Window}, hash: d.Window.Hash(), proof: d.Proof, changed: s.peers.serial}
	s.history = history
	return nil
}

// contradicts reports whether a window and the head cannot be of one log.
func (s *signer) contradicts(w *window.Window) bool {
	switch {
	case s.head == nil || w.Hash() == s.head.hash:
		return false
	case w.Number < s.head.Number:
		return s.head.Extends(w) != nil
	}
	return w.Extends(s.head.Window) != nil
}

// hasSigned reports whether this operator owes no signature.
func (s *signer) hasSigned() bool {
	return s.head == nil || s.head.signatureOf(s.Self) != nil || !s.serves(s.head.Number)
}

func (s *signer) sign() {
	h := s.head
	if s.hasSigned() || h.signing || s.peers.recovering() {
		return
	}
	at := s.clock
	if !s.passed(s.Policy.Close(h.Number)) {
		if len(h.Signatures) < s.Policy.Quorum {
			return
		}
		// Honest clocks among those have passed the close, so this one is slow. An entry may need its signature.
		at = s.Policy.Close(h.Number)
	}
	s.warnIfLate()
	h.signing = true
	s.start(&Sign{Policy: s.newest, Window: h.Window, At: at})
}

// warnIfLate is for a head that an outage has kept from its signatures. No other can take its place.
func (s *signer) warnIfLate() {
	list := s.history.Last()
	if list == nil || list.Format != window.Format2 || len(s.head.Signatures) >= s.Policy.Quorum {
		return
	}
	if reported := time.Unix(list.Time, 0).Add(-tally.Lead); s.clock.Sub(reported) > ageMargin {
		s.Log.Warn("signing a batch long after its reports, so its CAA checks may be over 8 hours old", "batch", list.Batch, "reported", reported.UTC())
	}
}

// signed takes this operator's signature, and reports whether it is on the head.
func (s *signer) signed(t *Sign) bool {
	if t.Window != s.head.Window {
		return false
	}
	s.mention(s.others(), signatureMessage(t.Window.Number, t.Signature)) // The decision was synced before the task.
	s.add(t.Signature)
	return true
}

func signatureMessage(number uint64, s window.Signature) []byte {
	return message.Join(message.Signature, (&message.Cosignature{Number: number, Signature: s}).Marshal())
}

// receiveSignature takes a signature that is said to be on the head.
func (s *signer) receiveSignature(from int, signature window.Signature) {
	if h := s.head; !h.ignored.Has(from) && !s.addIfGood(signature) {
		h.ignored = h.ignored.With(from)
		s.Log.Warn("a peer's signature is not for the decided window", "peer", from, "batch", h.Number)
	}
}

// addIfGood checks a signature, unless the head has one of that operator.
func (s *signer) addIfGood(signature window.Signature) bool {
	if s.head.signatureOf(signature.Operator) != nil {
		return true
	}
	good := s.Keys.Cosigned(s.newest, s.head.Window, signature)
	if good {
		s.add(signature)
	}
	return good
}

func (s *signer) add(signatures ...window.Signature) {
	h := s.head
	if merged := h.Merge(signatures...); len(merged.Signatures) > len(h.Signatures) {
		h.Signed, h.changed = merged, s.peers.serial
	}
}

// publish returns the task that gives the head to the log: at its quorum's last
// signature, and again at each later one.
func (s *signer) publish() *Publish {
	h := s.head
	if h == nil || len(h.Signatures) < s.Policy.Quorum || h.offered == h.Signers() {
		return nil
	}
	s.published, s.signers, h.offered = h.Signed, h.Signers(), h.Signers()
	s.store(h.Number, mtc.Hash{}, message.Join(message.Window, h.Marshal()))
	return &Publish{Signed: h.Signed}
}

// logged notes that the log serves a window, and reports whether that is the
// head's first publication.
func (s *signer) logged(t *Publish) bool {
	first := t.Signed.Window == s.head.Window && s.served <= s.head.Number
	if s.served = max(s.served, t.Signed.Number+1); first {
		s.outcomes, s.latest = s.history, s.head.Window
	}
	return first
}

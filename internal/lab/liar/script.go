package liar

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// tricksOf has what each of a scenario's lies does to the operator's messages.
var tricksOf = map[scenario.Lie]Tricks{
	scenario.AddEntry:           VotesAmiss | SignsFalseHeads | NoSignatures,
	scenario.ClaimChecks:        YesToAll,
	scenario.RefuseAll:          NoToAll,
	scenario.AcknowledgeAndDrop: NoEndorsements | DropsSeals | Censors,
	scenario.PassAndWithhold:    NoEndorsements,
	scenario.ClaimRoom:          ClaimsRoom | NoEndorsements,
	scenario.Equivocate:         Usurps,
	scenario.SplitVerdicts:      OppositeVerdicts | TwoSeals,
	scenario.Withhold:           Withholds,
	scenario.NeverSign:          YesToAll | SignsFalseHeads | NoSignatures,
	scenario.Replay:             Replays,
	scenario.Stall:              Stalls,
	scenario.Squander:           DripsPast,
}

// An Operator is the real process around a [Script].
type Operator interface {
	Policy() *policy.Policy
	Now() time.Time
	// After calls do on any goroutine.
	After(d time.Duration, do func())
	// The rest do not block. Send takes a message of the slicer, and Ask a packet of package native.
	// Submit has the operator's front door ask all to check some requests.
	Send(to int, raw []byte)
	Ask(to int, packet []byte)
	Submit([]*request.Request)
}

// A Script is a liar that tells a scenario's lies. It is safe for concurrent use. Two need no
// channel to collude, since they make the same forgeries and vouch for each other's.
type Script struct {
	operator Operator
	keys     message.Keyring
	tables   []scenario.Liar

	mu   sync.Mutex
	liar *Liar
	tip  Tip           // as the operator's own messages show it
	head *window.Slice // the last that it has seen signed
	told map[scenario.Lie]int
	forger
}

// NewScript returns the script of operator self. The tables' batch numbers are the
// policy's, and those for other operators are ignored.
func NewScript(self int, o Operator, keys message.Keyring, tables []scenario.Liar) *Script {
	s := &Script{operator: o, keys: keys, told: map[scenario.Lie]int{}}
	s.tables = slices.DeleteFunc(slices.Clone(tables), func(t scenario.Liar) bool { return t.Operator != self })
	s.liar = New(self, stage{s}, rand.New(rand.NewPCG(uint64(self), uint64(o.Now().UnixNano()))))
	s.open(o.Policy().OpenBatch(o.Now()))
	return s
}

// open takes up the lies of a batch. Their targets are half the peers, and change with each batch.
func (s *Script) open(batch uint64) {
	l := s.liar
	s.tip.Batch, s.tip.OpenedBy, s.forged, s.copied = batch, s.tip.Slice, false, 0
	l.Everyone, l.Tricks, l.Targets = s.operator.Policy().At(batch).Members(), 0, 0
	for lie, tricks := range tricksOf {
		if s.tells(batch, lie) {
			l.Tricks |= tricks
		}
	}
	for i, peer := range slices.Collect((l.Everyone &^ l.Ring).All()) {
		if (uint64(i)+batch)%2 == 1 {
			l.Targets = l.Targets.With(peer)
		}
	}
}

// tells reports whether the script has any of the lies for a batch.
func (s *Script) tells(batch uint64, lies ...scenario.Lie) bool {
	return slices.ContainsFunc(s.tables, func(t scenario.Liar) bool {
		return (len(t.Batches) == 0 || slices.Contains(t.Batches, batch)) &&
			slices.ContainsFunc(lies, func(lie scenario.Lie) bool { return slices.Contains(t.Lies, lie) })
	})
}

// tell is tells for a lie that is told if it is due.
func (s *Script) tell(batch uint64, lie scenario.Lie) bool {
	due := s.tells(batch, lie)
	if due {
		s.told[lie]++
	}
	return due
}

// Tell reports whether a lie is due for a batch, and if so counts it as told. It
// is for the lies to clients and readers, which are the caller's to carry out.
func (s *Script) Tell(batch uint64, lie scenario.Lie) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tell(batch, lie)
}

// Told returns how often each lie has been told since the last call.
func (s *Script) Told() map[scenario.Lie]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	told := s.told
	s.told = map[scenario.Lie]int{}
	return told
}

// Verdict returns what the operator says of a request or a challenge without checking it, if
// it lies about that. With silent, it says nothing at all.
func (s *Script) Verdict(batch uint64) (v request.Verdict, lying, silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch n := max(batch, s.tip.Batch); {
	case s.tell(n, scenario.RefuseAll):
		return refusal(), true, false
	case s.tell(n, scenario.ClaimChecks), s.tells(n, scenario.NeverSign, scenario.PassAndWithhold):
		return request.Verdict{Checked: s.operator.Now().Unix()}, true, false
	case s.tells(n, scenario.AcknowledgeAndDrop, scenario.ClaimRoom):
		return request.Verdict{}, true, true
	}
	return request.Verdict{}, false, false
}

// Outgoing takes what the operator's slicer means to send to a peer.
func (s *Script) Outgoing(to int, raw []byte) {
	m, err := message.ParseSliced(s.operator.Policy(), raw)
	if err != nil {
		s.operator.Send(to, raw)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow(m)
	s.liar.Outgoing(to, m)
}

// follow learns where the log stands. Pulses also drive the lies that answer no message.
func (s *Script) follow(m *message.Message) {
	switch b := m.Body.(type) {
	case *window.SignedSlice:
		if b.Number >= s.tip.Slice {
			s.head, s.tip.Slice, s.tip.Earliest = b.Slice, b.Number, time.UnixMilli(b.Time).Add(s.operator.Policy().Tick())
		}
	case *message.Pulse:
		if s.tip.Slice = max(s.tip.Slice, b.Next-1); b.Recovering {
			return
		}
		if b.Windows != s.tip.Batch {
			s.open(b.Windows)
		}
		s.forgeEntry()
		s.flood()
	}
}

// Incoming takes what has come from a peer, and reports whether the operator's slicer should have it too.
// It is spared the other liar's junk.
func (s *Script) Incoming(from int, raw []byte) (pass bool) {
	m, err := message.ParseSliced(s.operator.Policy(), raw)
	if err != nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.liar.Incoming(from, m)
	if c, ok := m.Body.(*seal.Parcel); ok && from == c.Door {
		return s.exploit(c)
	}
	return true
}

// A stage is a Script as its Liar sees it: a [World]. The Script's lock is held.
type stage struct{ *Script }

func (s stage) Policy() *policy.Policy { return s.operator.Policy() }
func (s stage) Tip() Tip               { return s.tip }
func (s stage) Now() time.Time         { return s.operator.Now() }
func (s stage) Made([]byte)            {}

func (s stage) After(d time.Duration, do func()) {
	s.operator.After(d, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		do()
	})
}

// ProposalOf returns the proposal that a message has, if that is the given operator's; or else nil.
func ProposalOf(p *policy.Policy, operator int, raw []byte) *agree.Proposal {
	if kind, _, _ := message.Split(raw); kind != message.SliceProposal {
		return nil
	}
	if m, err := message.ParseSliced(p, raw); err == nil && m.Body.(*agree.Proposal).Operator == operator {
		return m.Body.(*agree.Proposal)
	}
	return nil
}

// Send lets one of the targets see both sides of a split proposal, so that there is evidence to keep.
func (s stage) Send(to policy.Set, raw []byte) {
	if l := s.liar; to == l.Everyone&^l.Targets && ProposalOf(s.Policy(), l.self, raw) != nil {
		to |= l.Targets & -l.Targets
	}
	for peer := range (to &^ s.liar.Ring).All() {
		s.operator.Send(peer, raw)
	}
}

// Signer has only the operator's own keys, so another's signature comes out false.
func (s stage) Signer(keys *policy.Policy, _ int) seal.Signer {
	return func(message []byte) []byte {
		if signature, err := s.keys.Sign(keys, message); err == nil {
			return signature
		}
		return make([]byte, ed25519.SignatureSize)
	}
}

func (s stage) Cosign(head *window.Slice) (window.Signature, bool) {
	signature, err := s.keys.SignSlice(s.Policy(), head, s.Now())
	return signature, err == nil
}

func (s stage) Played(tricks Tricks) {
	for lie, own := range tricksOf {
		if own&tricks != 0 {
			s.tell(s.tip.Batch, lie)
		}
	}
}

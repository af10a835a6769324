package apply

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// Opening returns what a peer needs, beside the last window, to have the state in which the open batch began.
func (s *State) Opening() []byte {
	var w wire.Writer
	w.Bytes(s.frontier.Before().Marshal())
	w.Hash(s.closed)
	w.U64(uint64(s.unproven))
	s.writeAdded(&w)
	return w
}

// writeAdded ends an encoding with what an opening has gained since [seal.Rules0], if anything.
func (o opening) writeAdded(w *wire.Writer) {
	if o.closedUnder == seal.Rules0 {
		return
	}
	w.U8(int(o.closedUnder))
	o.closedGrants.Write(w)
	o.endedBefore.Write(w)
}

func (o *opening) readAdded(r *wire.Reader) {
	if !r.More() {
		return
	}
	if o.closedUnder = seal.ReadRules(r); o.closedUnder == seal.Rules0 {
		r.Fail("version 0 of the rules is never named")
	}
	o.closedGrants = ReadGrantChain(r)
	o.endedBefore = ending.ReadChain(r)
}

// ParseOpening returns the state after w, which is in format 3 and has a quorum's signatures.
// The body may come from anyone, since w covers all of it. p must have the amendments that w names.
func ParseOpening(p *policy.Policy, w *window.Window, body []byte) (*State, error) {
	r := wire.NewReader(body)
	edge, err := mtc.ParseEdge(r.Bytes())
	o := opening{window: w, closed: r.Hash(), unproven: policy.Set(r.U64())}
	o.readAdded(r)
	if err := errors.Join(err, r.Done(), o.choosePolicy(p)); err != nil {
		return nil, fmt.Errorf("opening: %w", err)
	}
	if edge.Size != w.Size || edge.Root() != w.Root || o.summary() != w.Closing.Requests {
		return nil, fmt.Errorf("the opening is not that of window %d", w.Number)
	}
	return o.state(edge), nil
}

// ClosedUnder returns the rules of the closing slice that led to a stored opening.
func ClosedUnder(body []byte) seal.Rules {
	var o opening
	r := wire.NewReader(body)
	_, _, _ = r.Bytes(), r.Hash(), r.U64()
	o.readAdded(r)
	return o.closedUnder
}

// choosePolicy takes from p, which may know more, the policy as of the last window.
func (o *opening) choosePolicy(p *policy.Policy) error {
	if o.window == nil {
		o.policy = p.Founding()
		return nil
	}
	o.policy = p.At(o.window.Number + policy.Delay)
	named := o.window.Amendment
	if named == (mtc.Hash{}) {
		named = o.window.InForce
	}
	if o.window.Format != window.Format1 && named != o.policy.RevisionHash() {
		return fmt.Errorf("window %d: %w", o.window.Number, window.ErrUnknownPolicy)
	}
	return nil
}

// Marshal returns a snapshot, for the operator's own disk. Equal states have equal snapshots.
func (s *State) Marshal() []byte {
	var w wire.Writer
	if w.Bool(s.window != nil); s.window != nil {
		w.Bytes(s.window.Marshal())
	}
	if w.Bool(s.head != nil); s.head != nil {
		w.Bytes(s.head.Marshal())
	}
	w.Bytes(s.frontier.Marshal())
	w.U64(uint64(s.unproven))
	w.Hash(s.closed)
	w.Hash(s.requests)
	w.Hash(s.entered)
	w.Hash(s.revocations)
	w.Bytes(s.Revocations().Marshal())
	w.U32(s.revoked.size)
	w.U32(len(s.recent))
	for _, t := range s.recent {
		t.write(&w)
	}
	if s.rules >= seal.Rules1 {
		w.U8(int(s.rules))
		s.grants.Write(&w)
		s.writeEndings(&w)
		s.writeAdded(&w)
	}
	return w
}

// ParseState undoes [State.Marshal]. It checks only form, so the body must not come from a peer.
// p must have the amendments that the state's window names.
func ParseState(p *policy.Policy, body []byte) (*State, error) {
	var (
		r    = wire.NewReader(body)
		s    = new(State)
		errs [3]error
	)
	if r.Bool() {
		s.window, errs[0] = window.Parse(p, r.Bytes())
	}
	if r.Bool() {
		s.head, errs[1] = window.ParseSlice(p, r.Bytes())
	}
	s.frontier, errs[2] = mtc.ParseFrontier(r.Bytes())
	s.unproven, s.closed, s.requests, s.entered, s.revocations = policy.Set(r.U64()), r.Hash(), r.Hash(), r.Hash(), r.Hash()
	if list := seal.ReadList(r, revocation.MaxSize); list != nil {
		s.revoked = s.revoked.with(list)
	}
	s.revoked.size = r.U32()
	for range r.Count(int(p.Lapse())) {
		s.recent = append(s.recent, readTrace(r))
	}
	if r.More() {
		s.rules, s.grants = seal.ReadRules(r), ReadGrantChain(r)
		s.readEndings(r)
		s.readAdded(r)
	}
	if err := errors.Join(errors.Join(errs[:]...), r.Done(), s.choosePolicy(p)); err != nil {
		return nil, fmt.Errorf("state: %w", err)
	}
	return s, nil
}

func (t *trace) write(w *wire.Writer) {
	w.U64(t.number)
	w.U32(len(t.entered))
	for _, id := range slices.SortedFunc(maps.Keys(t.entered), func(a, b request.ID) int { return bytes.Compare(a[:], b[:]) }) {
		w.Raw(id[:])
	}
	w.U32(len(t.again))
	for _, earlier := range slices.Sorted(maps.Keys(t.again)) {
		w.U64(earlier)
		w.U64(t.again[earlier])
	}
}

func readTrace(r *wire.Reader) *trace {
	t := newTrace(seal.ReadNumber(r))
	for range r.Count(r.Len()) {
		var id request.ID
		copy(id[:], r.Raw(len(id)))
		t.entered[id] = struct{}{}
	}
	for range r.Count(r.Len()) {
		earlier := r.U64()
		t.again[earlier] = r.U64()
	}
	return t
}

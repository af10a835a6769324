package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// maxExamined is how many of a door's requests one task decides, give or take a parcel. Each 4 KiB count for one at least.
const maxExamined = 4 * seal.MaxItems

// An endorser answers the doors' parcels. Each door has its own turn, so none can hold up another.
type endorser struct {
	*env
	peers      *peers
	storer     *storer
	headSigner *headSigner
	pool       *pool

	queue []*pooled
	busy  policy.Set // the doors whose parcels a task has
	own   func(*message.Reply)
	waste waste
}

func notYet(detail string) request.Verdict {
	return request.Verdict{Problem: request.ServerInternal, Detail: detail}
}

// receive takes a parcel from its door, or one that was fetched.
func (e *endorser) receive(from int, c *seal.Parcel) {
	h := e.pool.byName[c.Name]
	if h != nil && h.reply != nil && from == c.Door {
		e.relay(only(from), h.reply)
		return
	}
	offered := from == c.Door && e.pool.isCurrent(c.Ref) && e.peers.recovered && !e.peers.isFarBehind() && e.serves(c.Batch) && (h == nil || !h.offered && h.seal == nil)
	if offered {
		debt := e.waste.ofParcel(c)
		if from != e.Self && debt.bars(c, e.now) {
			e.putOff(c, "too many of this front door's requests have got no entry")
			return
		}
		if h = e.pool.hold(c.Ref, Budget); h == nil {
			e.putOff(c, "too many of this front door's requests are unsettled")
			return
		}
		debt.add(c.Size)
		h.offered, h.until, e.queue = true, max(h.until, e.pool.lapse()), append(e.queue, h)
	}
	if h != nil && h.parcel == nil {
		e.pool.fill(h, c)
	}
}

func (e *endorser) putOff(c *seal.Parcel, why string) {
	e.reply(c, slices.Repeat([]request.Verdict{notYet(why)}, c.Count), nil)
}

// examine starts a task for each door that has parcels waiting, once the stores can answer for the open batch.
func (e *endorser) examine() {
	e.queue = slices.DeleteFunc(e.queue, func(h *pooled) bool { return e.pool.byName[h.Name] != h })
	if !e.peers.acts() || !e.storer.isOpen() {
		return
	}
	for door := range (e.inForce().Members() &^ e.busy).All() {
		t, count := &Examine{Policy: e.newest, Clock: e.clock, Slice: e.storer.stored.Number(), Endings: e.storer.stored.Endings().Count, synced: e.headSigner.synced}, 0
		t.OnlyHeld, t.date = e.isFirst() && e.isLate(), e.endorsementDate(e.clock)
		e.queue = slices.DeleteFunc(e.queue, func(h *pooled) bool {
			if h.Door != door || h.Batch != e.state.Batch() || count >= maxExamined {
				return false
			}
			t.Parcels, count = append(t.Parcels, h.parcel.Unfolded(e.newest)), count+max(h.Count, h.Size>>12)
			t.Verdicts = append(t.Verdicts, slices.Repeat([]request.Verdict{notYet("this operator has not examined the request")}, h.Count))
			return true
		})
		if count > 0 {
			e.busy = e.busy.With(door)
			e.start(t)
		}
	}
}

// examined endorses the parcels that have a yes. The others are not stored.
func (e *endorser) examined(t *Examine) {
	e.busy &^= only(t.Parcels[0].Door)
	refused := map[mtc.Hash]bool{}
	for i, c := range t.Parcels {
		h := e.pool.byName[c.Name]
		if h == nil || h.parcel == nil || !e.peers.acts() {
			continue
		}
		var yes seal.Bitmap
		for item, v := range t.Verdicts[i] {
			if v.Yes() {
				yes = yes.With(item)
			}
		}
		if yes.Len() == 0 {
			refused[c.Name] = c.Door != e.Self
			h.offered = c.Door == e.Self // A refusal is not kept. If it is lost, a parcel that stays must be examined again.
			e.waste.ofParcel(c).add(-c.Size)
			e.reply(c, t.Verdicts[i], nil)
			continue
		}
		e.pool.keep(h, t.Slice+e.newest.Lapse())
		e.promised = true
		e.reply(c, t.Verdicts[i], seal.Endorse(e.newest, c.Ref, e.Self, yes, t.Slice, t.date, e.signer()))
	}
	e.pool.drop(func(h *pooled) bool { return refused[h.Name] && h.seal == nil && h.written == 0 })
}

func (e *endorser) reply(c *seal.Parcel, verdicts []request.Verdict, endorsement *seal.Endorsement) {
	r := &message.Reply{Parcel: c.Name, Endorsement: endorsement}
	for item, v := range verdicts {
		if !v.Yes() {
			r.Noes = append(r.Noes, message.No{Item: item, Verdict: v})
		}
	}
	switch {
	case c.Door == e.Self:
		e.own(r)
	case endorsement == nil:
		e.mention(only(c.Door), frame(message.SliceReply, r))
	default:
		h := e.pool.byName[c.Name]
		h.reply = frame(message.SliceReply, r)
		e.send(only(c.Door), h.reply)
	}
}

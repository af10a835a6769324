package liar

import (
	"crypto/sha256"
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Verdict returns what the operator says of a request without checking it, if
// it lies about that. With silent, it says nothing at all. A request with no
// method stands for a challenge of an ACME order.
func (l *Liar) Verdict(r *request.Request) (v request.Verdict, lying, silent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch n := max(r.Batch, l.height); {
	case r.Method == request.ACME && l.tell(n, scenario.PassAndWithhold):
		return request.Verdict{}, true, true
	case r.Method == 0 && l.tells(n, scenario.PassAndWithhold):
		return request.Verdict{}, true, false
	case l.mute(n):
		// The operator has no work left, so it holds all. Its noes never leave.
		return refusal(), true, r.Method == 0
	case l.tell(n, scenario.RefuseAll):
		return refusal(), true, false
	case l.tell(n, scenario.ClaimChecks), l.tells(n, scenario.NeverSign):
		return request.Verdict{}, true, false
	case l.tells(n, scenario.AcknowledgeAndDrop):
		return request.Verdict{}, true, true
	}
	return request.Verdict{}, false, false
}

// mute reports whether the operator claims room in batch n, and hides that it says no to everything.
func (l *Liar) mute(n uint64) bool {
	return l.tells(n, scenario.ClaimRoom) && !l.tells(n, scenario.RefuseAll)
}

func refusal() request.Verdict {
	return request.Verdict{Problem: request.Unauthorized, Final: true, Detail: "<b>this operator says no to everything</b>"}
}

// sendData sends a parcel, record or cut. Withhold gives it to one peer only:
// enough for an honest report to name it, and for all others to need it.
func (l *Liar) sendData(to int, n uint64, raw []byte) {
	if l.rank(to, n) == 0 || !l.tell(n, scenario.Withhold) {
		l.send(to, raw)
	}
}

func (l *Liar) sendRecord(to int, r *lane.Record, raw []byte) {
	if b := l.at(r.Batch); r.Operator == l.self {
		if b.tip == nil || b.tip.Seq < r.Seq {
			b.tip = r
		}
		if l.tells(r.Batch, scenario.ForkLane) || l.mute(r.Batch) {
			l.fork(*r)
		}
		if twin := l.asShown(to, r.Batch, r.Name); twin != r.Name && (l.mute(r.Batch) && l.tell(r.Batch, scenario.ClaimRoom) || l.tell(r.Batch, scenario.ForkLane)) {
			raw = b.made[twin]
		}
	}
	l.sendData(to, r.Batch, raw)
}

// fork extends a second lane, in which every verdict is the opposite, or is left out.
func (l *Liar) fork(r lane.Record) {
	b, name := l.at(r.Batch), r.Name
	if _, done := b.twins[name]; done || b.made[name] != nil {
		return
	}
	if twin, ok := b.twins[r.Parent]; ok {
		r.Parent = twin
	}
	yes, no := r.Yes, r.No
	r.Yes, r.No = nil, nil
	if l.mute(r.Batch) {
		yes, no = nil, nil
	}
	for _, id := range yes {
		r.No = append(r.No, lane.Refusal{ID: id, Verdict: refusal()})
	}
	for _, refused := range no {
		r.Yes = append(r.Yes, refused.ID)
	}
	l.signRecord(&r)
	b.twins[name] = r.Name
}

func (l *Liar) signRecord(r *lane.Record) []byte {
	body := r.Sign(l.policy, l.sign)
	return l.invent(r.Batch, r.Name, message.Record, body)
}

// asShown returns the name by which a peer knows a record of lane n.
func (l *Liar) asShown(peer int, n uint64, name mtc.Hash) mtc.Hash {
	if twin, ok := l.at(n).twins[name]; ok && (l.fooled(peer, n) || l.mute(n)) {
		return twin
	}
	return name
}

// sendReport never stalls: a late report would cost the operator its turn to lead.
func (l *Liar) sendReport(to int, r *lane.Report) {
	l.send(to, message.Join(message.Report, l.doctorReport(to, r).Marshal()))
}

// doctorReport returns the report as a peer is to see it.
func (l *Liar) doctorReport(to int, honest *lane.Report) *lane.Report {
	if honest.Operator != l.self {
		return honest
	}
	n, r := honest.Batch, *honest
	r.Tips = slices.Clone(r.Tips)
	if epilogue := l.closeLane(n); epilogue != nil {
		r.Tips = replace(r.Tips, epilogue.Parent, epilogue.Name)
	}
	for i, tip := range r.Tips {
		r.Tips[i] = l.asShown(to, n, tip)
	}
	switch {
	case l.tell(n, scenario.AcknowledgeAndDrop), l.fooled(to, n) && l.tell(n, scenario.Equivocate):
		r.Tips = nil
	case n%2 == 1 && l.tell(n, scenario.Withhold): // a record that nobody has
		r.Tips = append(r.Tips[min(1, len(r.Tips)):], sha256.Sum256(r.Signature))
	}
	if slices.Equal(r.Tips, honest.Tips) {
		return honest
	}
	r.Signature = l.sign(r.Message(l.policy))
	return &r
}

// replace puts name in the place of old, or at the end if old is not there.
func replace(tips []mtc.Hash, old, name mtc.Hash) []mtc.Hash {
	return append(slices.DeleteFunc(tips, func(tip mtc.Hash) bool { return tip == old }), name)
}

// closeLane ends lane n with a record that holds every forgery and says yes to
// it. The operator writes no more in a lane that it has reported, so this is no fork.
func (l *Liar) closeLane(n uint64) *lane.Record {
	b := l.at(n)
	if b.epilogue != nil || len(b.forged) == 0 {
		return b.epilogue
	}
	r := &lane.Record{Operator: l.self, Batch: n}
	if b.tip != nil {
		r.Seq, r.Parent = b.tip.Seq+1, b.tip.Name
	}
	for _, parcel := range b.forged {
		r.Holds, r.Yes = append(r.Holds, parcel.Ref()), append(r.Yes, parcel.IDs...)
	}
	l.broadcast(l.signRecord(r))
	b.epilogue = r
	return r
}

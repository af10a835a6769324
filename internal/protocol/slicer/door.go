package slicer

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A door takes the requests that are submitted here to their answers. A ticket is in one place at
// a time: idle, in a [Prepare], or in a parcel. One that the log has is also watched for signatures.
type door struct {
	*env
	peers      *peers
	storer     *storer
	headSigner *headSigner

	tickets map[request.ID]*ticket
	idle    []*ticket
	fresh   int // how many have become idle since the last look at them
	lookAt  time.Time
	busy    bool // a task is running
	// epoch counts the closes. After one, each ticket is looked up again, which is how it ends.
	epoch int

	watched []*ticket
	parked  []*ticket // watched, but only a window can complete them
	stirred bool      // something has come that may answer one

	reachable policy.Set // in this step
}

func (d *door) submit(r *request.Request, passers policy.Set) {
	id := r.ID(d.newest)
	if d.tickets[id] == nil {
		d.tickets[id] = &ticket{Item: seal.Item{Request: r, ID: id}, epoch: -1}
		d.release(d.tickets[id])
	}
	if t := d.tickets[id]; t.adopted {
		t.adopted, t.told = false, 0
		d.stir()
	}
	d.passed(id, passers)
}

func (d *door) passed(id request.ID, passers policy.Set) {
	if t := d.tickets[id]; t != nil && passers&^t.passers != 0 {
		t.passers, t.notBefore = t.passers|passers, time.Time{}
	}
}

func (d *door) withdraw(id request.ID) {
	if t := d.tickets[id]; t != nil {
		t.ended = true
		delete(d.tickets, id)
	}
}

// release makes a ticket idle, or ends its try if it is adopted.
func (d *door) release(t *ticket) {
	if t.adopted && !t.ended {
		d.withdraw(t.ID)
	}
	if !t.ended {
		d.idle = append(d.idle, t)
		d.fresh++
	}
}

func (d *door) stir() { d.stirred = true }

// reopen begins a batch.
func (d *door) reopen() {
	d.epoch++
	for _, t := range d.parked {
		d.watched = append(d.watched, t)
		if t.parked = false; t.asleep {
			t.asleep = false
			d.release(t)
		}
	}
	d.parked = nil
}

// leapt says that slices have been passed over.
func (d *door) leapt() {
	for _, t := range d.tickets {
		t.known = false
	}
}

// isLate reports whether the open batch should long have closed. After an outage, an order
// that was stamped with it would end as soon as the closes caught up.
func (e *env) isLate() bool {
	return e.clock.Sub(e.newest.Close(e.state.Batch())) > min(time.Minute, e.newest.Period/2)
}

// isClosing reports whether the open batch's time is up, by this clock and an honest peer's.
func (d *door) isClosing() bool {
	closes := d.newest.Close(d.state.Batch())
	return !d.clock.Before(closes) && d.peers.where(func(s *message.Pulse) bool { return !s.Clock.Before(closes) }).Len() > d.newest.Faults()
}

// packEvery is the least time between two packings, unless a parcel is full. However small, a
// parcel costs each operator nine signatures and three syncs.
func (e *env) packEvery() time.Duration { return max(e.tick/4, 100*time.Millisecond) }

// prepare looks up the idle requests that are to be packed, as many bytes of them as there is room
// for, and those that have not been looked up in this batch. Revocations and endings have a reserve.
func (d *door) prepare(room int) {
	if len(d.idle) > 2*len(d.tickets) { // Requests come and go while the door cannot pack.
		d.idle = slices.DeleteFunc(d.idle, func(t *ticket) bool { return t.ended })
	}
	lingers := d.lingers()
	if len(d.idle) == 0 || d.busy || !d.peers.acts() || !d.storer.isOpen() || d.isLate() && !lingers || d.peers.isFarBehind() ||
		d.fresh < seal.MaxItems && !d.due(d.lookAt) {
		return
	}
	d.fresh, d.lookAt = 0, d.now.Add(d.packEvery())
	d.due(d.lookAt)
	task, reachable := &Prepare{Policy: d.newest, Batch: d.state.Batch(), Endings: d.storer.stored.Endings().Count, epoch: d.epoch}, d.peers.reachable()
	closing := d.isClosing()
	d.idle = slices.DeleteFunc(d.idle, func(t *ticket) bool {
		if t.asleep = t.parked; t.ended || t.asleep {
			return true
		}
		// No slice would list its parcel, and a stamp would cost an order one of its two batches. Its last stamp cannot wait.
		onlyHeld := d.isLate() || closing && (!t.isOrder() || !t.Request.Expired(d.newest, task.Batch+1))
		if onlyHeld && !lingers {
			return false
		}
		packs := t.epoch != d.epoch || !t.spent && (!d.now.Before(t.notBefore) && d.isPackable(t, reachable) || d.isHopeless(t))
		// One that came after its lifetime was looked up before its entries were judged.
		packs = packs || t.known && d.isStranded(t, task.Batch) && d.due(t.shortAt.Add(d.shortWait()))
		if !packs || t.Request.Batch > task.Batch || room <= -t.reserve() {
			return false
		}
		stamp := task.Batch
		if t.adopted { // Liars can leave any number of orphans, so those get only half of the room.
			if stamp = t.Stamp; room <= Budget/4 {
				return false
			}
		}
		room -= t.Request.Size()
		task.tickets, task.Items = append(task.tickets, t), append(task.Items, Preparing{Request: t.Request, ID: t.ID, Stamp: stamp, OnlyHeld: onlyHeld})
		return true
	})
	if d.busy = len(task.Items) > 0; d.busy {
		d.start(task)
	}
}

// prepared ends the requests that can get no entry, and returns those that are to be packed now.
func (d *door) prepared(task *Prepare) (packed []*ticket) {
	d.busy = false
	reachable := d.peers.reachable()
	for i, t := range task.tickets {
		if t.ended {
			continue
		}
		if found := task.Items[i]; found.OnlyHeld && !found.Held {
			d.release(t)
			continue
		}
		if task.Unstamped && t.isOrder() || task.Items[i].Copying {
			d.release(t)
			continue
		}
		d.learn(t, task.Items[i], task.Slice)
		if task.epoch != d.epoch {
			d.release(t)
			continue
		}
		t.outlasts = t.isOrder() && !t.Held && t.Request.Batch >= task.OldestOrder
		t.renew(d.newest, task.Batch)
		t.epoch, t.spent = d.epoch, !t.CountsIn(d.newest, task.Batch) || !t.lives(d.newest, task.Batch)
		switch t.known = t.known || !task.Items[i].Partial; {
		case !t.known && (!t.isLogged() || d.isStranded(t, task.Batch)):
			d.tell(t, Answer{Stage: Forgotten})
		case !t.known || t.Stamp > task.Batch:
			t.spent = true // The next batch may show more.
			d.release(t)
		case slices.ContainsFunc(t.entries, func(e Entry) bool { return e.Revoked }):
			t.hear(d.Self, request.Refusal(request.AlreadyRevoked, 0, "the request's certificate has been revoked"))
			d.reject(t)
		case t.spent && !t.isLogged(), d.isHopeless(t):
			d.reject(t)
		case t.obstacle != nil && !t.granted: // The change before it, or this door's table, has yet to come.
			t.notBefore = d.now.Add(d.tick / 2)
			d.release(t)
		case t.IsEnding() && !t.granted && !d.state.HasRoomFor(ending.Of(t.Request).Record(d.Self)):
			d.tell(t, Answer{Stage: Rejected, Obstacle: ending.ErrNoRoom})
		case d.isStranded(t, task.Batch):
			e, _, missing := d.bestOf(t)
			d.tell(t, Answer{Stage: Stranded, Entry: &e, Missing: missing})
		case !t.spent && d.peers.acts() && d.isPackable(t, reachable):
			if packed = append(packed, t); t.spares > 0 {
				t.spared++
			}
		default:
			d.release(t)
		}
	}
	return packed
}

// learn takes what the index has of a request. That is up to the slicer's last slice, or else the given one.
func (d *door) learn(t *ticket, found Preparing, slice uint64) {
	t.Stamp, t.Held, t.Signer = found.Stamp, found.Held, found.Signer
	if t.IsEnding() && !t.granted {
		t.obstacle, t.granted, t.slice = found.Obstacle, ending.IsSettled(found.Obstacle), d.state.Number()
	} else if t.revokes() {
		if t.Related = related(found.Entries); found.Granted && !t.granted {
			t.granted, t.slice = true, max(slice, d.state.Number())
		}
	} else {
		for _, e := range found.Entries {
			t.note(d.newest, e)
		}
		t.Related = related(t.entries)
	}
	d.watch(t)
}

// appended notes what some slices have granted of this door's requests, whichever door packed them.
func (d *door) appended(task *Append) {
	for _, step := range task.Steps {
		for _, r := range step.Change.Records {
			t := d.tickets[r.ID]
			if t == nil {
				continue
			}
			if t.Stamp = r.Stamp; r.Revoked != nil {
				t.granted, t.slice = true, step.Change.Number
			} else {
				t.note(d.newest, entryOf(step, r))
			}
			d.watch(t)
		}
	}
}

func entryOf(step Step, r apply.Record) Entry {
	return Entry{Batch: step.Change.Batch, Index: r.Index, Door: r.Door, Validators: r.Validators}
}

func (d *door) tell(t *ticket, a Answer) {
	if t.ended || !a.Stage.Follows(t.told) {
		return
	}
	a.ID, a.Stamp, t.told = t.ID, t.Stamp, a.Stage
	if !t.adopted {
		d.ready.Answers = append(d.ready.Answers, a)
	}
	if a.Stage.Final() {
		d.withdraw(t.ID)
	}
}

func (d *door) reject(t *ticket) {
	if len(t.reasons) == 0 {
		t.hear(d.Self, request.Refusal(request.ServerInternal, 0, "too few operators endorsed the request before it expired"))
	}
	a := Answer{Stage: Rejected, Reasons: t.noes()}
	if t.IsEnding() && !t.spent {
		a.Obstacle = ending.ErrRefused
	}
	d.tell(t, a)
}

// warn gives the noes to an order as soon as they leave too few operators for its first entry.
func (d *door) warn(t *ticket) {
	if p := d.inForce(); t.isOrder() && !t.Held && !t.isLogged() && (p.Members()&^t.objectors()).Len() < p.Quorum {
		d.tell(t, Answer{Stage: Opposed, Reasons: t.noes()})
	}
}

func (d *door) watch(t *ticket) {
	if !t.isLogged() {
		return
	}
	if d.stir(); !t.watched {
		t.watched, d.watched = true, append(d.watched, t)
	}
}

// answer tells of what signatures have made of the requests that the log has.
func (d *door) answer() {
	if reachable := d.peers.reachable(); reachable != d.reachable {
		d.reachable, d.stirred = reachable, true
	}
	if !d.stirred || len(d.headSigner.synced) == 0 {
		return
	}
	d.stirred = false
	all := d.headSigner.signatures()
	last := all.Last()
	d.watched = slices.DeleteFunc(d.watched, func(t *ticket) bool {
		switch {
		case t.ended:
		case t.granted && last.Number >= t.slice && t.obstacle != nil && !errors.Is(t.obstacle, ending.ErrLogged):
			d.tell(t, Answer{Stage: Rejected, Obstacle: t.obstacle})
		case t.granted && last.Number >= t.slice:
			d.tell(t, Answer{Stage: Granted, Signed: last})
		case len(t.entries) > 0 && last.Size > t.entries[0].Index && last.Batch >= t.entries[0].Batch:
			d.judge(t, all)
		}
		return t.ended || t.parked
	})
}

// judge answers a request that has an entry in a signed head.
func (d *door) judge(t *ticket, all Signatures) {
	first, last := t.entries[0], all.Last()
	d.tell(t, Answer{Stage: Included, Entry: &first, Signed: last})
	e, signed, missing := d.bestOf(t)
	if signed != nil && isComplete(d.newest, e, missing) {
		if t.shortAt = (time.Time{}); all.AreSpread(e, missing) {
			d.tell(t, Answer{Stage: Complete, Entry: &e, Signed: signed})
		}
		return
	}
	if e := d.measure(t); e != nil && d.awaitsClose(*e) && len(t.entries) == 1 && !d.isLastChance(t, *e) {
		t.parked, d.parked = true, append(d.parked, t)
	}
}

// bestOf returns a request's first complete entry, or else its first, as [synced.best] finds it.
func (d *door) bestOf(t *ticket) (e Entry, signed *window.SignedSlice, missing policy.Set) {
	for i, candidate := range t.entries {
		s, m := d.headSigner.synced.best(d.newest, candidate)
		if complete := isComplete(d.newest, candidate, m); complete || i == 0 {
			if e, signed, missing = candidate, s, m; complete {
				break
			}
		}
	}
	return e, signed, missing
}

func related(entries []Entry) *revocation.List {
	indexes := make([]verdict.Entry, len(entries))
	for i, e := range entries {
		indexes[i].Index = e.Index
	}
	return verdict.Related(indexes)
}

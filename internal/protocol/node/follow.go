package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

// A follower takes records and parcels into the lanes, within their quotas, and
// tells intake and checks what is new.
type follower struct {
	*env
	fetcher *fetcher
	accuser *accuser
	signer  *signer
	lanes   *lanes
	carry   *carry
	checks  *checks
	intake  *intake
}

// receiveParcel takes a parcel that a record or an outcome names, or that its
// sender offers within its quota.
func (f *follower) receiveParcel(from int, u *message.Unpacked, raw []byte) {
	f.fetcher.answered(from, u.Name)
	// A parcel is not signed, so a liar can hold one that names any sender, and have that
	// operator pass it on. If an offer is taken for such an answer, its reminder follows.
	offered := from == u.Sender && u.Batch >= f.signer.floor() && u.Batch <= f.signer.next()+2 && !f.fetcher.mayAnswer(from, u.Name)
	switch {
	case f.lanes.parcels[u.Name] != nil:
	case offered && f.intake.fits(f.intake.taken, u.Parcel, u.Batch):
		f.intake.ask(f.addParcel(u, raw, true))
	case f.restoring || f.lanes.Awaited(u.Ref()) != 0 || f.carry.carries(u.Name):
		f.addParcel(u, raw, false) // The lane that holds it has a cap of its own.
	case f.fetcher.retrieved(u.Name):
		f.store(u.Batch, u.Name, raw)
	}
}

// addParcel charges a parcel to its sender only if that has offered it.
func (f *follower) addParcel(u *message.Unpacked, raw []byte, fromSender bool) *parcel {
	p := &parcel{Parcel: u.Parcel}
	if !f.restoring && u.Batch >= f.signer.next() {
		p.requests = u.Requests
	}
	p.hasOrder = slices.ContainsFunc(u.Requests, isOrder)
	f.lanes.parcels[p.Name] = p
	if fromSender {
		f.intake.taken.charge(p.Parcel, p.Batch)
	}
	f.store(p.Batch, p.Name, raw)
	f.checks.addHolders(p, f.lanes.Awaited(p.Ref()))
	f.completed(f.lanes.AddParcel(p.Parcel))
	if fromSender {
		f.lanes.keepWhole(p, p.Sender)
	} else {
		f.lanes.keepWhole(p, unasked)
	}
	return p
}

// receiveReminder takes a front door's reminder. It travels behind the parcel, so
// a parcel that is not here by now was lost.
func (f *follower) receiveReminder(from int, names message.Asking) {
	for _, name := range names {
		if p := f.lanes.parcels[name]; p == nil {
			f.fetcher.fetchLost(from, name)
		} else if p.Sender == from {
			f.intake.ask(p)
		}
	}
}

func (f *follower) receiveRecord(from int, c *lane.Record, raw []byte) {
	if !f.lanes.isLive(c.Batch) {
		return
	}
	if f.lanes.Has(c.Name) {
		f.fetcher.advance(from, c)
		return
	}
	f.intake.countHolds(&c.Head)
	// A liar can fill its lane with one fork and report another. From the close,
	// what a report names is therefore taken in any case; each chain has a cap of its own.
	wanted := f.fetcher.runOf(from, c.Name)
	needed := wanted != nil && wanted.reported && f.passed(f.Policy.Close(f.signer.next()))
	if !f.restoring && !needed && !f.lanes.HasRoom(c) {
		return
	}
	f.fetcher.advance(from, c)
	if rival, forked := f.lanes.Rival(c); forked {
		f.accuser.accuse(c.Operator, message.Record, &Accuse{Stored: rival, Second: raw})
		f.showFork(c, rival)
	}
	f.store(c.Batch, c.Name, raw)
	f.completed(f.lanes.AddRecord(c))
}

// showFork sends an operator the first rival of one of its records in a lane, for [writer.echo].
// It may have lost its disk, and no heartbeat names a dead end whose parcel was lost with that.
func (f *follower) showFork(c *lane.Record, rival mtc.Hash) {
	if !f.restoring && (f.others() &^ f.lanes.Forkers(c.Batch, c.Batch)).Has(c.Operator) {
		f.sendStored(c.Operator, rival)
	}
}

// completed acts on records whose ancestors and parcels are all here.
func (f *follower) completed(links []*lane.Link) {
	for _, link := range links {
		for _, parcel := range link.Parcels {
			if link.Operator == f.Self {
				f.intake.noteOwnHold(link.Batch, f.lanes.parcels[parcel.Name])
			}
		}
		if link.Operator == f.Self && f.lanes.ownsWord(link.Batch) {
			f.checks.yes.noteSaid(link)
		}
		for _, slot := range link.Yes {
			f.checks.review(slot)
		}
		for _, no := range link.No {
			f.checks.review(no.Slot)
		}
	}
}

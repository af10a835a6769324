package node

import "github.com/lantern-trust/lantern/internal/protocol/ration"

// A payer says who has been charged for what a parcel leaves on the disk.
type payer uint8

const (
	unpaid payer = iota
	byNobody
	byDoor
)

// payToHold reports whether a parcel's front door can afford it. This is the one place where a
// door's share refuses a promise: whatever has been promised is validated.
func (l *lanes) payToHold(p *parcel) bool {
	if p.payer != byDoor && l.rations.Take(p.Sender, p.Lasting) {
		p.payer = byDoor
	}
	return p.payer == byDoor
}

// payForOthers charges for a parcel that another honest operator holds. What a recovery
// brings is left out, since it is of several batches, and may have been charged before.
func (l *lanes) payForOthers(p *parcel, recovering bool) {
	if p.payer != byDoor && !recovering {
		l.rations.Owe(p.Sender, p.Lasting)
	}
	p.payer = byDoor
}

// payToCheck reports whether a parcel may be validated. Liars could otherwise have anything
// issued, by holding it themselves.
func (l *lanes) payToCheck(p *parcel) bool {
	if p.payer == unpaid && !l.vouched(p) && l.rations.Take(ration.Nobody, p.Lasting) {
		p.payer = byNobody
	}
	return p.payer != unpaid || l.vouched(p)
}

package node

// maxVetting is the cost of one vetting's parcels whose proofs may be being checked, or wait
// for a core. All tasks that are not urgent share one queue, and a proof can take milliseconds.
const maxVetting = 512

// A vetting has parcels, such as one front door's offers, on their way to having their proofs checked.
type vetting struct {
	waiting []*parcel
	cost    int // of those that have begun
}

// vet has the proofs of an offer checked in its door's turn. Once an honest operator
// holds it, it is wanted, and does not wait.
func (cs *checks) vet(p *parcel) {
	if p.proofs == unproven && !p.vetted {
		door := &cs.vettings[p.Sender]
		p.vetted, door.waiting = true, append(door.waiting, p)
		cs.vetNext(door)
	}
}

func (cs *checks) vetNext(door *vetting) {
	door.admit(func(p *parcel) *Prove {
		if p.proofs != unproven || cs.lanes.parcels[p.Name] != p {
			return nil
		}
		return cs.prove(p)
	})
}

// admit calls prove for each parcel whose turn has come. That returns nil if it starts no task.
func (door *vetting) admit(prove func(*parcel) *Prove) {
	for ; len(door.waiting) > 0 && door.cost < maxVetting; door.waiting = door.waiting[1:] {
		p := door.waiting[0]
		door.waiting[0] = nil
		if task := prove(p); task != nil {
			task.door, task.cost, door.cost = door, p.Cost, door.cost+p.Cost
		}
	}
}

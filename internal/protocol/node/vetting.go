package node

// maxVetting is the cost of one door's offers whose proofs may be being checked, or wait
// for a core. All tasks that are not urgent share one queue, and a proof can take milliseconds.
const maxVetting = 512

// A vetting has one front door's offers, on their way to having their proofs checked.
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
	for ; len(door.waiting) > 0 && door.cost < maxVetting; door.waiting = door.waiting[1:] {
		p := door.waiting[0]
		if door.waiting[0] = nil; p.proofs == unproven && cs.lanes.parcels[p.Name] == p {
			task := cs.prove(p)
			task.door, task.cost, door.cost = door, p.Cost, door.cost+p.Cost
		}
	}
}

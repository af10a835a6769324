package node

// A sifting looks for the requests that need a check in parcels that no honest operator is
// known to hold. A liar's lane can have a million bad proofs around copies of one such
// request, so the parcels take turns, and only those requests have their proofs checked.
type sifting struct {
	// The copies that outcomes name, which are sound if any was vouched for, do not wait for the others.
	named, others vetting
	done          []*Prove
}

// sift puts a parcel in line. If it is vouched for meanwhile, it is wanted again, and does not wait.
func (cs *checks) sift(p *parcel) {
	line := &cs.sifting.others
	if cs.carry.carries(p.Name) {
		line = &cs.sifting.named
	}
	if p.wanted, p.requests = false, nil; p.siftedIn != line {
		p.siftedIn, line.waiting = line, append(line.waiting, p)
	}
}

// siftOn begins the checks of what has been proven, and starts on the next parcels.
func (cs *checks) siftOn() {
	for _, t := range cs.sifting.done {
		if p := cs.lanes.parcels[t.Parcel]; p != nil && t.Requests != nil {
			cs.begin(p, t.Requests)
		}
	}
	cs.sifting.done = nil
	cs.sifting.named.admit(cs.proveNeeded)
	cs.sifting.others.admit(cs.proveNeeded)
}

// proveNeeded returns nil if a parcel has nothing left to check by its turn.
func (cs *checks) proveNeeded(p *parcel) *Prove {
	if p.siftedIn = nil; cs.lanes.parcels[p.Name] != p {
		return nil
	}
	task := &Prove{Policy: cs.newest, Parcel: p.Name, IDs: p.IDs}
	for i, slot := range p.Slots {
		if cs.needsCheck(p, slot) {
			task.Only = append(task.Only, i)
		}
	}
	if task.Only == nil {
		return nil
	}
	cs.start(task)
	return task
}

package sim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// papers are what an operator keeps outside its data directory.
type papers struct {
	file     *policy.Policy // nil while it is waiting to be given one
	pledged  *policy.Policy // the newest that its key file names, or nil
	keysFrom int            // the first revision of the policy whose keys it has
}

// given returns the newest policy of a process's file and its public log.
func (p *process) given() *policy.Policy {
	if p.chain == nil {
		return p.file
	}
	return p.chain.Newest(p.file)
}

// fetchPolicy is the runbook's "Get the current policy file". That policy may not
// be in force yet.
func (p *process) fetchPolicy() {
	for _, q := range p.run.processes {
		if p.file != nil && q.honest() && q.chain != nil {
			p.file = q.chain.Newest(p.file)
		}
	}
}

// hasPapers reports whether an operator agrees to start. If its key file names a
// policy that it lacks, its people do as the error says.
func (p *process) hasPapers() bool {
	if p.file == nil || p.pledged == nil || p.given().Extends(p.pledged) {
		return p.file != nil
	}
	p.run.Counts["starts refused for an old policy file"]++
	p.fetchPolicy()
	p.run.after(time.Second, p.start)
	return false
}

// rebuild follows the runbook for a lost disk, or skips the fetch. A key file from
// the safe names no policy, so with that one the fetch is not skipped.
func (p *process) rebuild() {
	if r := p.run; r.newest.Revision() > 0 && !r.oneIn(3) {
		if p.fetchPolicy(); p.file != nil && p.file.Extends(r.newest) && r.oneIn(2) {
			p.pledged = nil
		}
	}
}

// pledge names the policy in force in the key file, as the operator does.
func (l *life) pledge() {
	s := l.node.Summary()
	if inForce := s.Policy.At(s.Windows); l.pledged == nil || inForce.Revision() > l.pledged.Revision() {
		l.pledged = inForce
	}
}

// disturbHandover strikes between an amendment's window and its first batch, which
// faults at random times seldom do.
func (r *run) disturbHandover(p *policy.Policy) {
	if r.calm || r.ended || r.scripted {
		return
	}
	for leaver := range (p.Left() & r.healed).All() {
		if (p.Previous().Members()&r.healed).Len() > p.Quorum && r.oneIn(2) {
			r.Counts["operators gone before the handover"]++
			r.healed &^= set(leaver)
			r.each(set(leaver), (*process).shutDown, 0)
		}
	}
	for range r.rand.IntN(3) {
		victims := r.some(p.Previous().Members(), 1)
		strike := pick(r, (*process).wipe, (*process).wipe, r.backUp(victims), (*process).cutPower, (*process).fetchAndRestart)
		r.trapIn(p.First()-uint64(r.rand.IntN(policy.Delay+1)), victims, func(victim *process) {
			r.Counts["blows in a handover"]++
			strike(victim, r.mostlyShort(r.policy.Period))
			if r.oneIn(4) {
				r.heal()
			}
		})
	}
}

// trapIn sets a trap at any moment of a batch's close, or of the next close. Half of
// them find an operator that has published alone, since its signature gets nowhere.
func (r *run) trapIn(batch uint64, of policy.Set, strike func(*process)) {
	r.after(max(0, r.policy.Close(batch).Sub(r.time())), func() {
		switch {
		case r.ended:
		case r.oneIn(2):
			r.traps = append(r.traps, trap{r.anyMoment(), of, strike})
		default:
			r.publishAlone(of, strike)
		}
	})
}

// publishAlone keeps an operator's next signature from the others, and strikes once
// it has published with theirs.
func (r *run) publishAlone(of policy.Set, strike func(*process)) {
	r.traps = append(r.traps, trap{decided, of, func(*process) {
		r.block(of, r.everyone, kinds(message.Signature, message.Status, message.Record), time.Second)
		r.traps = append(r.traps, trap{publishing, of, func(p *process) { r.after(100*time.Millisecond, func() { strike(p) }) }})
	}})
}

// backUp copies an operator's disk now, and returns the blow that restores the copy.
func (r *run) backUp(operator policy.Set) func(*process, time.Duration) {
	disks, ledgers := map[*process]simdisk.Snapshot{}, map[*process]ledger{}
	r.each(operator, func(p *process, _ time.Duration) { disks[p], ledgers[p] = p.disk.Snapshot(), p.clone() }, 0)
	return func(p *process, down time.Duration) { p.forget(disks[p], ledgers[p], down) }
}

func (p *process) fetchAndRestart(down time.Duration) {
	p.fetchPolicy()
	p.stop(down)
}

// shutDown stops a process until it is given a policy that lists it.
func (p *process) shutDown(time.Duration) {
	p.file = nil
	p.stop(0)
}

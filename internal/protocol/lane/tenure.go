package lane

import (
	"github.com/lantern-trust/lantern/policy"
)

// A Tenure says whose earlier word counts in a batch. An operator's does not once it
// has left, nor once it has new keys, since the old ones may have been stolen. In the
// zero value everyone's does.
type Tenure []handover

// A handover is the operators whose keys are of no use from a batch on.
type handover struct {
	batch uint64
	void  policy.Set
}

// TenureIn returns the tenure of a batch.
func TenureIn(p *policy.Policy, batch uint64) (t Tenure) {
	for q := range p.At(batch).History() {
		if void := q.Left() | q.Rekeyed(); void != 0 {
			t = append(t, handover{q.First(), void})
		}
	}
	return t
}

// Void returns the operators whose word does not count if it was given in that batch.
func (t Tenure) Void(given uint64) (void policy.Set) {
	for _, h := range t {
		if given < h.batch {
			void |= h.void
		}
	}
	return void
}

// Counts reports whether a link's verdicts and holds count.
func (t Tenure) Counts(link *Link) bool { return !t.Void(link.Batch).Has(link.Operator) }

// Follow gives the pool a newer policy, before any record that is made under it.
func (p *Pool) Follow(newest *policy.Policy) { p.policy = newest }

// Tenure returns what Enter has last set.
func (p *Pool) Tenure() Tenure { return p.tenure }

// Enter makes the table show only the verdicts that count in a batch, and reports
// whether that is news. Batches must be entered in order.
func (p *Pool) Enter(batch uint64) bool {
	tenure := TenureIn(p.policy, batch)
	if len(tenure) == len(p.tenure) {
		return false
	}
	void := tenure[:len(tenure)-len(p.tenure)].Void(0)
	p.tenure = tenure
	for _, page := range p.pages {
		for i := range page {
			page[i].Yes &^= void
			page[i].No &^= void
			p.noes.Remove(&page[i].noes, void)
		}
	}
	for operator := range void.All() { // New keys may have spoken already.
		for _, lane := range []uint64{batch - 1, batch, batch + 1} {
			for link := p.Tip(operator, lane); link != nil; link = link.Up {
				p.note(link, true)
			}
		}
	}
	return true
}

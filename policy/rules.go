package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// checkFixed refuses a change to what certificates and quorums are reckoned from.
// An amendment's encoding has no room for these values, so only a draft needs this.
func (p *Policy) checkFixed(next *Policy) error {
	for _, value := range []struct {
		name string
		same bool
	}{
		{"CA ID", next.CAID == p.CAID},
		{"start", next.Start.Equal(p.Start)},
		{"period", next.Period == p.Period},
		{"window length", next.WindowLength == p.WindowLength},
		{"quorum", next.Quorum == p.Quorum},
		{"test suffixes", slices.Equal(next.TestSuffixes, p.TestSuffixes)},
	} {
		if !value.same {
			return fmt.Errorf("no amendment can change the %s", value.name)
		}
	}
	return nil
}

// checkSuccession reports whether p may follow the policy before it.
func (p *Policy) checkSuccession() error {
	before := p.link.previous
	changed := max(p.Joined().Len(), p.Left().Len()) + p.Rekeyed().Len()
	switch reused := p.Joined() & before.Everyone(); {
	case p.Revision() > MaxAmendments:
		return fmt.Errorf("a policy can be amended only %d times", MaxAmendments)
	case slices.Equal(p.canonical(), before.canonical()):
		return errors.New("the amendment changes nothing")
	case reused != 0:
		return fmt.Errorf("number %v belonged to an operator that has left, and a number is never reused", reused)
	case changed > p.Faults():
		return fmt.Errorf("%d seats would change hands or keys, and at most %d may at once", changed, p.Faults())
	}
	if err := p.CheckNewcomers(0); err != nil {
		return err
	}
	for i := range p.Operators {
		if err := cmp.Or(p.checkRenaming(&p.Operators[i]), before.checkIdentity(&p.Operators[i])); err != nil {
			return err
		}
	}
	return nil
}

// checkRenaming holds an operator of p that stays to the draft's rule, by which a
// cosigner ID stands for one key. At draft 5 a new key may keep the ID.
func (p *Policy) checkRenaming(o *Operator) error {
	before := p.link.previous
	was := before.Operator(o.Number)
	if was == nil {
		return nil
	}
	rekeyed, renamed := !was.CosignKey.Equal(o.CosignKey), was.CosignerID != o.CosignerID
	switch {
	case renamed && !rekeyed:
		return fmt.Errorf("operator %d: a cosigner ID changes only with the cosigning key", o.Number)
	case rekeyed && !renamed && p.MTCDraft != mtc.Draft5:
		return fmt.Errorf("operator %d: at draft %d a new cosigning key needs a new cosigner ID", o.Number, p.MTCDraft)
	}
	for q := range before.History() {
		if old := q.Operator(o.Number); renamed && old != nil && old.CosignerID == o.CosignerID {
			return fmt.Errorf("operator %d had cosigner ID %s before, and an ID is never reused", o.Number, o.CosignerID)
		}
	}
	return nil
}

// NextCosignerID returns the default cosigner ID for the new key that an amendment of p
// gives an operator: its first default ID, and then the number of that amendment.
func (p *Policy) NextCosignerID(operator int) string {
	return fmt.Sprintf("%s.%d", mtc.CosignerID(p.CAID, operator), p.Revision()+1)
}

// checkIdentity reports whether o may be in the policy after p. A key that was ever
// retired may be in a thief's hands, and a cosigner ID must stand for one operator.
func (p *Policy) checkIdentity(o *Operator) error {
	fresh := o.keys()
	if now := p.Operator(o.Number); now != nil {
		kept := now.keys()
		fresh = slices.DeleteFunc(fresh, func(key string) bool { return slices.Contains(kept, key) })
	}
	if len(fresh) == 0 {
		return nil
	}
	for q := range p.History() {
		for _, old := range q.Operators {
			switch {
			case old.Number != o.Number && old.CosignerID == o.CosignerID:
				return fmt.Errorf("operator %d has the cosigner ID that operator %d had", o.Number, old.Number)
			case slices.ContainsFunc(old.keys(), func(key string) bool { return slices.Contains(fresh, key) }):
				return fmt.Errorf("operator %d has a key that operator %d had, and a key is never reused", o.Number, old.Number)
			}
		}
	}
	return nil
}

// CheckNewcomers reports whether a quorum remains under p if no newcomer ever starts:
// neither those that p admits, nor the unproven, which were admitted earlier and have
// not signed yet. Removing or replacing such a newcomer never breaks this rule.
func (p *Policy) CheckNewcomers(unproven Set) error {
	if proven := p.members &^ p.Joined() &^ unproven; proven.Len() < p.Quorum {
		return fmt.Errorf("%d seats would be empty or held by newcomers that have not signed yet, and at most %d may be",
			p.Seats()-proven.Len(), p.Faults())
	}
	return nil
}

func (o *Operator) keys() []string { return []string{string(o.CosignKey.Bytes()), string(o.PeerKey)} }

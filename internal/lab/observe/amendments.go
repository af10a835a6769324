package observe

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// newest returns the newest policy that any source has proved.
func (o *Observer) newest() *policy.Policy { return o.chain.Load().Policy() }

// learn takes the record of the amendment after chain from s, and starts to watch the
// operators that it admits.
func (s *source) learn(ctx context.Context, chain *window.Chain) error {
	longer, err := s.client.Extend(ctx, chain)
	if err != nil {
		return err
	}
	s.amending.Lock()
	defer s.amending.Unlock()
	if !s.chain.CompareAndSwap(chain, longer) {
		if !s.Observer.newest().Extends(longer.Policy()) {
			s.violations.Addf(judge.TwoHeads, "quorums recorded two amendments numbered %d", longer.Len())
		}
		return nil
	}
	s.Record.Write("amendment", record.Document{Time: time.Now(), Source: s.name, Raw: longer.MarshalRecord(longer.Len())})
	for number := range longer.Policy().Joined().All() {
		if err := s.addSource(fmt.Sprintf("operator-%d", number), longer.Policy().Operator(number).URL, number); err != nil {
			return err
		}
	}
	return nil
}

// serving returns the sources that must have the whole log: all but the departed.
func (o *Observer) serving() []*source {
	o.amending.Lock()
	defer o.amending.Unlock()
	return slices.DeleteFunc(slices.Clone(o.sources), func(s *source) bool {
		return s.operator != 0 && !o.newest().Members().Has(s.operator)
	})
}

// checkAmendments demands that each of the scenario's amendments is in force before
// end, and that whoever it gave keys signed its first batch before the next closed.
func (o *Observer) checkAmendments(end uint64) {
	last := o.newest().At(max(end, o.first+1) - 1)
	if made, want := last.Revision()-o.newest().At(o.first).Revision(), len(o.Scenario.Amendments); made < want {
		o.violations.Addf(judge.NotAmended, "%d of %d amendments are in force by the end", made, want)
	}
	for p := last; p.Revision() > 0 && p.First() > o.first; p = p.Previous() {
		due, _ := o.signers(p.First())
		for operator := range ((p.Joined() | p.Rekeyed()) & due).All() {
			if at := o.ledger.signedAt(operator, p.First()); at.IsZero() || at.After(p.Close(p.First()+1)) {
				o.violations.Addf(judge.NotAmended, "operator %d did not sign batch %d, the first for its keys, in time", operator, p.First())
			}
		}
	}
}

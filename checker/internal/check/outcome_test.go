package check

import (
	"testing"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// No record has an empty seat, so the policy gains one, and a larger quorum. As with six of seven, one member is then spare.
func TestTwoNoesRejectOnlyWithASeatEmpty(t *testing.T) {
	for _, empty := range []bool{false, true} {
		for _, noes := range []format.Set{format.SetOf(1), format.SetOf(1, 2), format.SetOf(1, 2, 3), format.SetOf(1, 9), format.SetOf(1, 2, 9)} {
			p := newDoctor().policy
			if empty {
				p.Operators, p.Quorum = append(p.Operators, format.Operator{}), p.Quorum+1
			}
			c, s := &checker{Report: NewReport(""), policy: p}, &site{names: []string{"a.test"}, sent: p.Start}
			c.checkRejection(s, &record.Line{Operator: 1, Time: p.Start}, grounds{no: noes, blames: noes})
			members := (noes & p.MembersAt(0)).Len() // Operator 9 is none, like one that has left.
			if enough := members == 3 || empty && members == 2; enough != (c.Violations["P4/no-reason"] == nil) {
				t.Errorf("with a seat empty (%t), the noes of %v are enough: %t", empty, noes, !enough)
			}
		}
	}
}

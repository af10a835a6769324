package native

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// leastLead is how many names a door may pass ahead of a quorum that has passed none lately.
const leastLead = 64

// A lead is how far this operator's passes are ahead of a quorum's. Only names since the last that
// a quorum has passed count, so a site that answers this operator alone holds nobody up for long.
type lead struct {
	passed, followed int // names, since the start
	lately           line.Recent
}

// Outruns reports whether more names wait for the other operators' passes than have lately had them.
// Liars can claim any room, and a span of [Machine.Lag] would then be long enough to swamp the fifth validator.
func (m *Machine) Outruns() bool {
	return m.lead.passed-m.lead.followed > leastLead+m.lead.lately.Sum(time.Unix(0, int64(m.now)))/2
}

// notePass takes an operator's first pass of a request.
func (m *Machine) notePass(in *inquiry, from int) {
	l, names := &m.lead, len(in.Request.Names)
	if from == m.self {
		l.passed += names
		in.place = l.passed
	}
	if passers := in.count.Passed.Len(); passers >= m.Policy.Quorum {
		if l.followed = max(l.followed, in.place); passers == m.Policy.Quorum {
			l.lately.Add(time.Unix(0, int64(m.now)), names)
		}
	}
}

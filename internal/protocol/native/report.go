package native

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// rejectionBytes is the memory for a door's rejections. An owner whose rejection has gone sends its request again.
const rejectionBytes = 64 << 20

// A RejectedError has the status of a rejected request, with each operator's verdict.
type RejectedError struct{ Status *api.Status }

func (e *RejectedError) Error() string {
	text := "the request was rejected"
	for _, v := range e.Status.Verdicts {
		text += fmt.Sprintf("; operator %d said %v", v.Operator, v)
	}
	return text
}

type rejection struct {
	status *api.Status
	until  time.Duration // or the end of its lifetime, if that is later
}

type rejections struct {
	rejected      map[request.ID]*rejection
	oldestFirst   []*rejection
	rejectedBytes int
}

// Knows reports whether Status would return one.
func (m *Machine) Knows(id request.ID) bool { return m.inquiries[id] != nil || m.rejected[id] != nil }

// Status returns that of a request which is pending or rejected at this door, or else nil. The log
// outranks it. What it points to must not be changed.
func (m *Machine) Status(id request.ID) *api.Status {
	if in := m.inquiries[id]; in != nil {
		return m.describe(in, api.Pending)
	}
	if r := m.rejected[id]; r != nil {
		return new(*r.status)
	}
	return nil
}

// describe gives only the verdicts that count.
func (m *Machine) describe(in *inquiry, state api.State) *api.Status {
	r := in.Request
	s := &api.Status{ID: in.ID, State: state, Names: r.Names, Revokes: r.Revocation != nil}
	for operator := range in.count.Passed.All() {
		s.Verdicts = append(s.Verdicts, api.NewVerdict(operator, request.Verdict{}, nil))
	}
	for _, no := range in.noes {
		s.Verdicts = append(s.Verdicts, api.NewVerdict(no.Operator, no.Verdict, r.Names))
	}
	members := m.members()
	s.Verdicts = slices.DeleteFunc(s.Verdicts, func(v api.Verdict) bool { return !members.Has(v.Operator) })
	slices.SortFunc(s.Verdicts, func(a, b api.Verdict) int { return a.Operator - b.Operator })
	return s
}

func (m *Machine) reject(in *inquiry) {
	s, members := m.describe(in, api.Rejected), m.members()
	s.Detail = fmt.Sprintf("%d of the %d operators validated the request, and %d must. %d said no, which settles it.",
		(in.count.Passed & members).Len(), members.Len(), m.Policy.Quorum, (in.blaming() & members).Len())
	r := &rejection{s, m.now + keepTime}
	m.rejected[in.ID], m.oldestFirst, m.rejectedBytes = r, append(m.oldestFirst, r), m.rejectedBytes+s.Size()
	m.forgetRejections()
}

func (m *Machine) forgetRejections() {
	for len(m.oldestFirst) > 0 {
		r := m.oldestFirst[0]
		id := r.status.ID
		if m.rejectedBytes <= rejectionBytes && (m.now < r.until || id.CountsIn(m.Policy, m.Batch)) {
			return
		}
		if m.rejectedBytes -= shift(&m.oldestFirst).status.Size(); m.rejected[id] == r {
			delete(m.rejected, id)
		}
	}
}

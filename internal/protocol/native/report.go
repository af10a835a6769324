package native

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
)

// A Status is a door's account of a request that is pending or rejected there.
type Status struct {
	ID       request.ID
	Names    []string
	Revokes  bool
	Verdicts []slicer.Reason // of the operators in force, in order; yeses too
	Rejected bool
	SoFar    bool   // another door can still have a rejected request issued
	Detail   string // of a rejection
}

func (s *Status) size() int {
	size := 256
	for _, name := range s.Names {
		size += 16 + len(name)
	}
	for _, v := range s.Verdicts {
		size += 64 + len(v.Detail)
	}
	return size
}

type rejection struct {
	status *Status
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
// outranks it. It must not be changed.
func (m *Machine) Status(id request.ID) *Status {
	if in := m.inquiries[id]; in != nil {
		return m.describe(in)
	}
	if r := m.rejected[id]; r != nil {
		s := *r.status
		s.SoFar = m.Batch < id.Batch() || id.CountsIn(m.Policy, m.Batch)
		return &s
	}
	return nil
}

// describe gives only the verdicts that count.
func (m *Machine) describe(in *inquiry) *Status {
	r := in.Request
	s := &Status{ID: in.ID, Verdicts: slices.Clone(in.noes), Names: r.Names, Revokes: r.Revocation != nil}
	for operator := range in.count.Passed.All() {
		s.Verdicts = append(s.Verdicts, slicer.Reason{Operator: operator})
	}
	members := m.members()
	s.Verdicts = slices.DeleteFunc(s.Verdicts, func(v slicer.Reason) bool { return !members.Has(v.Operator) })
	slices.SortFunc(s.Verdicts, func(a, b slicer.Reason) int { return a.Operator - b.Operator })
	return s
}

func (m *Machine) reject(in *inquiry) {
	s, members := m.describe(in), m.members()
	s.Rejected = true
	s.Detail = fmt.Sprintf("%d of the %d operators validated the request, and %d must. %d said no.",
		(in.count.Passed & members).Len(), members.Len(), m.Policy.Quorum, (verdict.Blaming(in.noes) & members).Len())
	r := &rejection{s, m.now + keepTime}
	m.rejected[in.ID], m.oldestFirst, m.rejectedBytes = r, append(m.oldestFirst, r), m.rejectedBytes+s.size()
	m.forgetRejections()
	if m.isBlamed(in) {
		m.end(in, Rejected)
	} else {
		m.end(in, Outvoted)
	}
}

func (m *Machine) forgetRejections() {
	for len(m.oldestFirst) > 0 {
		r := m.oldestFirst[0]
		id := r.status.ID
		if m.rejectedBytes <= limit.Rejections.Most && (m.now < r.until || id.CountsIn(m.Policy, m.Batch)) {
			return
		}
		if m.rejectedBytes -= shift(&m.oldestFirst).status.size(); m.rejected[id] == r {
			delete(m.rejected, id)
		}
	}
}

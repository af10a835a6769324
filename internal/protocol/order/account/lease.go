package account

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// A front door must take no step for a key whose end was confirmed. To ask a quorum for each order would cost
// two round trips. So a busy door keeps copying its peers' Endings, and trusts its own copy for LeaseTime from
// when it asked a quorum. In return, an end that some operator has not kept is confirmed only after that long.

const (
	// LeaseTime is what an end may wait, once a quorum has it.
	LeaseTime  = 2 * time.Second
	renewEvery = LeaseTime / 4
	// renewFor is how long a door goes on renewing after its last use.
	renewFor = 30 * time.Second
)

type lease struct {
	wanted, due time.Duration
	// until has, by peer, the end of the lease that its last complete answer gave.
	until [policy.MaxOperator + 1]time.Duration
}

// WantLease has [Ready.Lease] renewed for some time.
func (m *Machine) WantLease() { m.lease.wanted = m.now + renewFor }

func (m *Machine) renewLease() {
	if m.now >= m.lease.wanted || m.now < m.lease.due {
		return
	}
	m.lease.due = m.now + renewEvery
	m.pullEndings(m.peers())
}

// leaseEnd returns the last moment for which a quorum has vouched.
func (m *Machine) leaseEnd() (end time.Duration) {
	for last := range m.peers().All() {
		vouching := policy.Set(0).With(m.Self)
		for peer := range m.peers().All() {
			if m.lease.until[peer] >= m.lease.until[last] {
				vouching = vouching.With(peer)
			}
		}
		if m.knowsAll(vouching) {
			end = max(end, m.lease.until[last])
		}
	}
	return end
}

// awaitsLeases reports whether a round that a quorum has kept is for an end which some door may yet overlook.
func (m *Machine) awaitsLeases(r *round) bool {
	if r.subject().Feed() != Endings || m.peers()&^(r.kept&^r.lacking) == 0 {
		return false
	}
	if r.leasesEnd == 0 {
		r.leasesEnd = m.now + LeaseTime
	}
	return m.now < r.leasesEnd
}

package native

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A site that may be silent is tried first by f+1 scouts. That many noes settle it, so it takes the
// sockets of only those. One scout is honest, so a good site gets a pass, and the others follow at the first.

// spared returns the operators that are not a request's scouts. Every door chooses alike, if it hears the same peers.
func (m *Machine) spared(id request.ID) policy.Set {
	team := slices.Collect((m.members() & m.Able).All())
	if len(team) < m.Policy.Quorum {
		return 0
	}
	spared, first := m.peers(), int(binary.BigEndian.Uint16(id[len(id)-2:]))
	for i := range m.Policy.Faults() + 1 {
		spared &^= only(team[(first+i)%len(team)])
	}
	return spared
}

// follow asks the others, unless the scouts have found fault with the site, or may yet. They come back to it by themselves.
func (m *Machine) follow(in *inquiry) {
	if in.spared == 0 || in.count.Passed == 0 && m.isBlamed(in) {
		return
	}
	scouts := m.peers() &^ in.spared
	if unsure := len(in.noes) > verdict.Blaming(in.noes).Len(); in.count.Passed != 0 || unsure || scouts&^(m.members()&m.Able) != 0 || m.now >= in.followAt {
		others := in.spared
		in.spared = 0
		m.send(others, in.Ask)
	}
}

// Scout is [Machine.Open] for a site that may be silent. Its scouts have so long to answer.
func (m *Machine) Scout(id request.ID, r *request.Request, patience time.Duration) bool {
	return m.open(id, r, m.spared(id), patience)
}

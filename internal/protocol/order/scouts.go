package order

import (
	"encoding/binary"
	"slices"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// While the operators are busy, f+1 scouts try a challenge before the others are asked. That many
// noes settle it, so junk takes the CPU and the sockets of only those. One scout is honest, so a
// good site gets a pass, and the others follow at the first. With time to spare all are asked at
// once, which is quicker by one visit and tells an owner more.

// chooseScouts spares all but f+1 operators a new inquiry, if that is worth its time.
func (m *Machine) chooseScouts(in *inquiry, o *Order) {
	prompt := m.lasting &^ (m.pace.late | m.pace.silent | m.pace.doubted)
	if o.Has(Valid) || prompt.Len() <= m.Policy.Faults() || !m.Busy() {
		return
	}
	in.spared = m.members
	team, first := slices.Collect(prompt.All()), int(binary.BigEndian.Uint16(o.ID[:]))
	for i := range m.Policy.Faults() + 1 {
		in.spared &^= policy.Set(0).With(team[(first+i)%len(team)])
	}
	in.followAt = m.now + m.patience() // An honest scout answers by then, if only that it cannot tell.
}

// followUnlessSettling asks the others, unless the scouts may yet settle the challenge alone. They
// must all find the same fault with the site, so that the owner is told what an honest one saw. A right
// response is for all to see, even if CAA forbids.
func (m *Machine) followUnlessSettling(in *inquiry) {
	if in.spared == 0 {
		return
	}
	differs := func(no OperatorResult) bool {
		return no.Problem == request.ServerInternal || no.Problem != in.noes[0].Problem
	}
	if in.Passed != 0 || in.forbidden != 0 || slices.ContainsFunc(in.noes, differs) || m.unanswered(in)&m.pace.silent != 0 || m.now >= in.followAt {
		others := in.spared
		in.spared, in.began = 0, m.now // Their time starts now.
		m.ask(in, others)
	}
}

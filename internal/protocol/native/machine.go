// Package native takes every request that is not an ACME order from its front door to a quorum
// of passes. The door asks each operator once for the whole request, and each checks it by itself.
// None of that is agreed or on disk: an owner resends to a door that has restarted, and a door
// asks again of an operator that has.
//
//	door.go     a front door's wait for the answers, and for the log
//	scouts.go   the few that it asks first about a site that may be silent
//	report.go   what its owner is told
//	responder.go  an operator's checks, and their results
//	message.go  what passes between the two
//
// It has no I/O and no clock, and is not safe for concurrent use.
package native

import (
	"time"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A World is what a machine is told of the consortium.
type World struct {
	Policy *policy.Policy // the newest
	Batch  uint64         // the open one
	// Up are the operators that have been heard lately, and Able those of them that can pass a request.
	Up, Able policy.Set
}

// A Ready is what is to be done, in the order of its fields.
type Ready struct {
	Packets []Packet
	// Checks are to be started, and their verdicts given to [Machine.Checked].
	Checks []*Check
	// Shared are checks whose Others have changed.
	Shared []*Check
	// Dropped are checks that no door wants any more, with or without a verdict.
	Dropped []*Check
}

// A Packet is some messages for a peer. Delivery is best effort.
type Packet struct {
	To   int
	Data wire.Writer
}

// An Event is a change in one of this door's requests.
type Event uint8

// The events. A request ends with one of the last four.
const (
	Failing      Event = iota // too many operators have said no, but they are trying again
	Passed                    // it is to be issued; each later pass is the same event again
	Acknowledged              // a signed slice has its entry
	Settled                   // the log has all that it will get
	Rejected                  // [Machine.Status] has the reasons
	Outvoted                  // likewise, but with a seat empty, by so few that all may be lying
	Abandoned                 // the operators did not get to it, and its owner may send it again
)

// News is an event and its request.
type News struct {
	Event
	ID      request.ID
	Request *request.Request
	Passers policy.Set
}

// A Machine is one operator's part, as a front door and as a responder.
type Machine struct {
	World
	self int
	now  time.Duration
	out  Ready
	news []News
	// filling has, for each peer, 1 more than the index of its last packet in out.
	filling [policy.MaxOperator + 1]int

	door
	responder
}

// New returns a machine that knows of no request. Its World may be set at any time.
func New(self int, w World) *Machine {
	return &Machine{World: w, self: self, door: newDoor(), responder: newResponder()}
}

// Advance sets the time, which must not go back, and does what is due.
func (m *Machine) Advance(now time.Duration) {
	m.now = now
	for len(m.timers) > 0 && m.timers[0].due <= now {
		m.review(m.timers[0])
	}
	m.forgetRejections()
	for _, a := range m.accounts {
		m.forgetResults(a)
	}
}

// Ready returns what has come of the calls since the last.
func (m *Machine) Ready() Ready {
	out := m.out
	m.out = Ready{}
	clear(m.filling[:])
	return out
}

// News returns what has happened to this door's requests since the last call.
func (m *Machine) News() (news []News) {
	news, m.news = m.news, nil
	return news
}

// Receive takes a message from an operator.
func (m *Machine) Receive(from int, message Message) {
	if !m.peers().Has(from) {
		return
	}
	switch message := message.(type) {
	case Ask:
		m.asked(from, message)
	case Answer:
		m.hear(from, message)
	case Drop:
		m.dropped(from, message.ID)
	}
}

// members are the operators whose passes count.
func (m *Machine) members() policy.Set { return m.Policy.At(m.Batch).Members() }

// peers also has those that are about to join, so that a request outlives a handover.
func (m *Machine) peers() policy.Set { return m.members() | m.Policy.Members() }

// send delivers this operator's own copy last, since that may end the request.
func (m *Machine) send(whom policy.Set, message Message) {
	for to := range (whom &^ only(m.self)).All() {
		if n := m.filling[to]; n == 0 || len(m.out.Packets[n-1].Data) >= fullPacket {
			m.out.Packets = append(m.out.Packets, Packet{To: to})
			m.filling[to] = len(m.out.Packets)
		}
		message.write(&m.out.Packets[m.filling[to]-1].Data)
	}
	if whom.Has(m.self) {
		m.Receive(m.self, message)
	}
}

func only(operator int) policy.Set { return policy.Set(0).With(operator) }

// A footprint is the memory that one door's requests take while they are checked. Revocations with
// no challenge have a part of their own, which no site can keep full.
type footprint [2]int

// peerBudget is what an operator gives each door. A door keeps to three quarters of it, since
// its peers hear late of what has ended.
var peerBudget = footprint{limit.NativeChecks.Most, limit.NativeRevocations.Most}

// A cost is some of one part of a footprint.
type cost struct{ part, bytes int }

// priceOf is what a responder charges each door that asks. It leaves out the proof, which differs from door to door.
func priceOf(r *request.Request) cost {
	price := costOf(r)
	price.bytes -= len(r.Proof)
	return price
}

func costOf(r *request.Request) cost {
	const perRequest, perName = 640, 192
	if !r.Method.IsChallenge() {
		return cost{1, perRequest + r.Size()}
	}
	return cost{0, perRequest + r.Size() + perName*len(r.Names)}
}

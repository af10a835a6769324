package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// askEvery is how often an inquiry repeats its question to those that have no
	// result. That covers a lost message, and a restart at either end.
	askEvery = 2 * time.Second
	// answerGrace is the time for a result to be synced and sent.
	answerGrace = 2 * time.Second
)

// A Conclusion is a front door's decision on a challenge.
type Conclusion struct {
	Owner, Name string
	Authz       Authz // Valid or Invalid
}

// door is the state of a front door's inquiries.
type door struct {
	// inquiries are in the order of their start. One that is concluded stays until
	// it has shown who was late.
	inquiries []*inquiry
	byID      map[AuthzID]*inquiry

	byOwner   map[string]int // those not concluded
	undecided int
}

// An inquiry is a front door's wait for the operators' results on one challenge.
type inquiry struct {
	id    AuthzID
	ask   Ask
	owner string

	passed, failed policy.Set
	noes           []OperatorResult
	passes         Passes

	began, asked time.Duration
	// overdue is when those that have not answered become late. It is set by the
	// pass that makes a quorum.
	overdue                    time.Duration
	decided, concluded, scored bool
}

func (m *Machine) newInquiry(o *Order, name int) *inquiry {
	return &inquiry{
		id: AuthzID{o.ID, name}, ask: Ask{o.Terms, name, o.Authzs[name].Method}, owner: o.Owner,
		passes: make(Passes, passesSize(m.Policy)), began: m.now, asked: m.now - askEvery,
	}
}

func (d *door) open(in *inquiry) {
	d.inquiries, d.byID[in.id] = append(d.inquiries, in), in
	d.byOwner[in.owner]++
	d.undecided++
}

func (in *inquiry) heard() policy.Set { return in.passed | in.failed }

// decided reports whether no further answer can change the outcome, if only the
// passes of some operators count.
func (m *Machine) decided(in *inquiry, counted policy.Set) bool {
	return (in.passed&counted).Len() >= m.Policy.Quorum || (counted&^in.failed).Len() < m.Policy.Quorum
}

func (m *Machine) ask(in *inquiry) {
	in.asked = m.now
	m.ping()
	for operator := range (m.members &^ in.heard()).All() {
		m.send(operator, in.ask)
	}
}

// hear takes an operator's answer. Its first result stands.
func (m *Machine) hear(from int, a Answer) {
	in := m.door.byID[a.Authz]
	if in == nil || !a.Tried || in.heard().Has(from) {
		return
	}
	if a.Verdict.Yes() {
		in.passed = in.passed.With(from)
		in.passes = in.passes.add(m.Policy, from, a.Pass)
	} else {
		in.failed, in.noes = in.failed.With(from), append(in.noes, OperatorResult{from, a.Verdict})
	}
	if in.overdue == 0 && in.passed.Len() >= m.Policy.Quorum {
		in.overdue = m.now + max(grace, m.now-in.began)
	}
	if in.concluded {
		return
	}
	if !in.decided && m.decided(in, m.lasting) {
		in.decided = true
		m.door.undecided--
	}
	m.concludeIfEnough(in)
}

func (m *Machine) reviewInquiries() {
	m.door.inquiries = slices.DeleteFunc(m.door.inquiries, func(in *inquiry) bool {
		if !in.concluded {
			m.ping()
			m.concludeIfEnough(in)
		}
		if !in.concluded && m.now-in.asked >= askEvery {
			m.ask(in)
		}
		if !in.scored && in.overdue != 0 && (m.now >= in.overdue || m.members&^in.heard() == 0) {
			in.scored = true
			m.score(in.heard())
		}
		over := in.concluded && (in.scored || in.overdue == 0)
		if over {
			delete(m.door.byID, in.id)
		}
		return over
	})
}

// concludeIfEnough decides a challenge, unless more answers are worth waiting for.
//
// A quorum of passes is not enough: two of them may be lies, and once the client
// hears "valid" it takes its response down, so an honest operator that is still
// looking would never see it. The door waits for those that [Machine.awaited] names,
// up to the challenge's deadline. If even then too few have an opinion, that is an
// outage and not the owner's fault, and it goes on as long again.
func (m *Machine) concludeIfEnough(in *inquiry) {
	waited, patience := m.now-in.began, ChallengeTime(m.Policy)+answerGrace
	enough := func(counted policy.Set) bool {
		awaited := m.awaited(in.passed&counted) & counted &^ in.heard()
		return waited >= 2*patience || m.decided(in, counted) && (awaited == 0 || waited >= patience)
	}
	if in.heard().Len() <= m.Policy.Faults() && waited < 2*patience {
		return
	}
	// All names of an order must pass at the same operators.
	if o, err := m.order(in.id.Order); err == nil && enough(m.countedOn(o)) {
		m.conclude(in, o)
	} else if err != nil && waited >= 2*patience {
		m.close(in)
	}
}

// countedOn returns the operators that have passed every valid name of an order, and
// would be in force for both of its chances.
func (m *Machine) countedOn(o *Order) policy.Set {
	return m.lasting &^ (o.Failed | o.Missed | m.lateTo(o))
}

// lateTo returns the operators that have joined since a name of an order passed.
func (m *Machine) lateTo(o *Order) (late policy.Set) {
	for operator := range (m.members &^ m.Policy.Founding().Members()).All() {
		if o.Has(Valid) && o.Passes.of(m.Policy, operator) == nil {
			late = late.With(operator)
		}
	}
	return late
}

func (m *Machine) close(in *inquiry) {
	in.concluded = true
	if !in.decided {
		m.door.undecided--
	}
	m.door.byOwner[in.owner]--
	if m.door.byOwner[in.owner] == 0 {
		delete(m.door.byOwner, in.owner)
	}
}

func (m *Machine) conclude(in *inquiry, o *Order) {
	m.close(in)
	if o.Authzs[in.id.Name].State != Processing {
		return // the client has given it up
	}
	o = m.edit(o)
	outcome := Authz{State: Valid, Method: in.ask.Method, At: m.clock.Unix()}
	if (in.passed & m.countedOn(o)).Len() >= m.Policy.Quorum {
		o.Missed |= in.passed & m.lateTo(o)
		o.Passes = in.passes.with(m.Policy, o.Passes)
		o.Failed |= in.failed
		o.Missed |= m.members &^ in.heard()
	} else {
		// The order is over, and its other names are told on their own merits.
		outcome.State, outcome.Results = Invalid, in.resultsFor(o)
	}
	o.Authzs[in.id.Name] = outcome
	m.out.Concluded = append(m.out.Concluded, Conclusion{o.Owner, o.Names[in.id.Name], outcome})
}

// resultsFor returns the results as they count for an order, by operator.
func (in *inquiry) resultsFor(o *Order) []OperatorResult {
	results := slices.Clone(in.noes)
	for operator := range ((in.passed | o.Failed | o.Missed) &^ in.failed).All() {
		var verdict request.Verdict
		if o.Failed.Has(operator) {
			verdict = request.Verdict{Problem: request.Unauthorized, Detail: "another name of this order failed there"}
		} else if o.Missed.Has(operator) {
			verdict = request.Verdict{Problem: request.ServerInternal, Detail: "it has no result for another name of this order"}
		}
		results = append(results, OperatorResult{operator, verdict})
	}
	slices.SortFunc(results, func(a, b OperatorResult) int { return a.Operator - b.Operator })
	return results
}

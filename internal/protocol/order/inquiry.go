package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// An inquiry repeats its question to those that have no result, first after askAfter,
	// and then whenever it has lasted twice as long. That covers a lost message, and a
	// restart at either end.
	askAfter = 2 * time.Second
	// maxAskGap is the longest between two questions.
	maxAskGap = 8 * time.Second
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

	// These have the inquiries that are not concluded.
	byOwner   map[string]int
	byOrder   map[mtc.Hash]*siblings
	undecided int // of those that are launched
}

// siblings is what the inquiries of one order share.
type siblings struct {
	open int
	// lost is [Machine.lostTo] of the order, so that waiting reads nothing.
	lost policy.Set
	// promising says that an honest operator has passed one name. Until then, held are
	// not launched.
	promising bool
	held      []*inquiry
}

// An inquiry is a front door's wait for the operators' results on one challenge.
type inquiry struct {
	id    AuthzID
	ask   Ask
	owner string
	*siblings

	passed, failed policy.Set
	noes           []OperatorResult
	passes         Passes

	launched       bool
	began, nextAsk time.Duration
	// overdue is when those that have not answered become late. It is set by the
	// pass that makes a quorum.
	overdue                    time.Duration
	decided, concluded, scored bool
}

// open returns a new inquiry, for the caller to launch, hold or give up.
func (m *Machine) open(o *Order, name int) *inquiry {
	d := &m.door
	if d.byOrder[o.ID] == nil {
		d.byOrder[o.ID] = &siblings{lost: m.lostTo(o), promising: o.Has(Valid)}
	}
	in := &inquiry{
		id: AuthzID{o.ID, name}, ask: Ask{o.Terms, name, o.Authzs[name].Method}, owner: o.Owner,
		siblings: d.byOrder[o.ID], passes: make(Passes, passesSize(m.Policy)),
	}
	d.inquiries, d.byID[in.id] = append(d.inquiries, in), in
	d.byOwner[in.owner]++
	in.open++
	return in
}

func (m *Machine) launch(in *inquiry) {
	in.launched, in.began = true, m.now
	m.door.undecided++
	m.ask(in)
}

func (m *Machine) launchHeld(s *siblings) {
	held := s.held
	s.promising, s.held = true, nil
	for _, in := range held {
		m.launch(in)
	}
}

func (in *inquiry) heard() policy.Set { return in.passed | in.failed }

// blaming returns the operators whose no is about the site or its owner.
func (in *inquiry) blaming() (operators policy.Set) {
	for _, no := range in.noes {
		if no.Verdict.Problem != request.ServerInternal {
			operators = operators.With(no.Operator)
		}
	}
	return operators
}

// decided reports whether no further answer can change the outcome, if only the
// passes of some operators count.
func (m *Machine) decided(in *inquiry, counted policy.Set) bool {
	return (in.passed&counted).Len() >= m.Policy.Quorum || (counted&^in.failed).Len() < m.Policy.Quorum
}

func (m *Machine) ask(in *inquiry) {
	in.nextAsk = m.now + min(max(askAfter, m.now-in.began), maxAskGap)
	m.ping()
	for operator := range (m.members &^ in.heard()).All() {
		m.send(operator, in.ask)
	}
}

// hear takes an operator's answer. Its first result stands.
func (m *Machine) hear(from int, a Answer) {
	in := m.door.byID[a.Authz]
	if in == nil || !in.launched || !a.Tried || in.heard().Has(from) {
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
	if in.passed.Len() > m.Policy.Faults() {
		m.launchHeld(in.siblings)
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
		if in.launched && !in.concluded {
			m.ping()
			m.concludeIfEnough(in)
		}
		if in.launched && !in.concluded && m.now >= in.nextAsk {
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
	counted := m.lasting &^ in.lost // all names of an order must pass at the same operators
	awaited := m.awaited(in.passed&counted) & counted &^ in.heard()
	enough := m.decided(in, counted) && (awaited == 0 || waited >= patience)
	if enough && in.heard().Len() > m.Policy.Faults() || waited >= 2*patience {
		m.conclude(in)
	}
}

// countedOn returns the operators that have passed every valid name of an order, and
// would be in force for both of its chances.
func (m *Machine) countedOn(o *Order) policy.Set { return m.lasting &^ m.lostTo(o) }

// lostTo returns the operators that have not passed some valid name of an order.
func (m *Machine) lostTo(o *Order) policy.Set { return o.Failed | o.Missed | m.lateTo(o) }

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
	d := &m.door
	in.concluded = true
	if in.launched && !in.decided {
		d.undecided--
	}
	d.byOwner[in.owner]--
	if d.byOwner[in.owner] == 0 {
		delete(d.byOwner, in.owner)
	}
	in.open--
	if in.open == 0 {
		delete(d.byOrder, in.id.Order)
	}
}

func (m *Machine) conclude(in *inquiry) {
	m.close(in)
	o, err := m.order(in.id.Order)
	if err != nil || o.Authzs[in.id.Name].State != Processing { // the client may have given it up
		m.launchHeld(in.siblings)
		return
	}
	o = m.edit(o)
	outcome := Authz{State: Valid, Method: in.ask.Method, At: m.clock.Unix()}
	if (in.passed & m.countedOn(o)).Len() >= m.Policy.Quorum {
		o.Missed |= in.passed & m.lateTo(o)
		o.Passes = in.passes.with(m.Policy, o.Passes)
		o.Failed |= in.blaming()
		o.Missed |= m.members &^ (in.passed | in.blaming())
	} else {
		// The order is over, and its other names are told on their own merits.
		outcome.State, outcome.Results = Invalid, in.resultsFor(o)
		for _, held := range in.held {
			m.giveUp(held, o)
		}
		in.held = nil
	}
	o.Authzs[in.id.Name] = outcome
	in.lost = m.lostTo(o)
	m.out.Concluded = append(m.out.Concluded, Conclusion{o.Owner, o.Names[in.id.Name], outcome})
}

// giveUp ends an inquiry that was never launched.
func (m *Machine) giveUp(in *inquiry, o *Order) {
	m.close(in)
	if authz := &m.edit(o).Authzs[in.id.Name]; authz.State == Processing {
		authz.State, authz.At = Skipped, m.clock.Unix()
	}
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

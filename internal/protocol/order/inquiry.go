package order

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// An inquiry repeats its question to those that have no result, first after askAfter,
	// and then whenever it has lasted twice as long. That covers a lost message, and a
	// restart at either end. See outbox for what a question waits for.
	askAfter = 2 * time.Second
	// maxAskGap is the longest between two questions.
	maxAskGap = 8 * time.Second
	// leastShare is what any name may wait for a spare, so that one which is only busy is not left out.
	leastShare = 10 * time.Second
	// spareWait is how long after a quorum's passes a name waits for the rest, unless they are always late. Two of
	// that quorum may fail, and the client takes its response down at "valid". Apache's mod_md gives up after 30 s.
	spareWait = 20 * time.Second
	// answerGrace is the time for a result to be synced and sent.
	answerGrace = 2 * time.Second
	// An order of more than manyNames waits for a sixth passer through a setback of up to longSetback, such as a reboot.
	manyNames, longSetback = 10, 2 * time.Minute
)

// A Conclusion is a front door's decision on a challenge: the name is now Valid or Invalid.
type Conclusion struct {
	Order  *Order
	Name   int
	Source string
}

// A Passing says who has passed an order whose request is under way.
type Passing struct {
	Request request.ID
	Passers policy.Set
}

// door is the state of a front door's inquiries.
type door struct {
	// An inquiry that is concluded stays for the answers of those that are late.
	inquiries     []*inquiry
	open          int // those that are not concluded
	byOrder       map[mtc.Hash]*siblings
	outboxes      [policy.MaxOperator + 1]outbox
	spareSearches []*spareSearch
	spareSearchOf map[mtc.Hash]*spareSearch

	readying readying
	placed   credit
	lag      int // the sum of every [Ready.Lag]
	// promptAt is the start of the latest inquiry that a quorum passed without lagging. The
	// operators were keeping up then, so earlier ones that lag do so by their sites' doing.
	promptAt time.Duration
}

// siblings is what the inquiries of one order share.
type siblings struct {
	byName []*inquiry
	kept   int // of those
	// missedBefore are those that missed a valid name whose inquiry is not kept.
	missedBefore policy.Set
	open         int // that are not concluded. The rest is set while there are any.

	order  *Order // as it was when the last of them began
	source string
	// lost is [Machine.lostTo] of the order, so that waiting reads nothing.
	lost policy.Set
	// told are the operators that should have the order's terms by now.
	told policy.Set
	// graceEnd is [passes.Grace] after the latest pass that gave a name its quorum.
	graceEnd time.Duration
}

// An inquiry is a front door's wait for the operators' results on one challenge.
type inquiry struct {
	id     AuthzID
	method request.Method
	*siblings
	// inFull are the operators that are asked with the order's terms.
	inFull policy.Set
	// queued and due are those whose outboxes have it in the lists of these names.
	queued, due policy.Set

	passes.Count
	forbidden policy.Set // those of failed that saw the right response
	noes      []OperatorResult
	passes    Passes

	// tardy are those that were late or idle when it began. They get only [passes.Grace].
	tardy policy.Set
	// graceless are the same, if the order has given them the grace for an earlier name.
	// Some clients take a hundred names one by one.
	graceless policy.Set

	// spared are not asked until followAt, or until the scouts show that it is needed.
	spared   policy.Set
	followAt time.Duration

	began, nextAsk time.Duration
	lastCall       time.Duration // after which any quorum will do, or the order would expire
	passedHere     time.Duration // when, if it has
	postponedAt    time.Duration // when an operator last said that it waits for the site's host, if any has
	// overdue is when those that have not answered become late. It is set by the
	// pass that makes a quorum.
	overdue           time.Duration
	concluded, scored bool
	// missed are those that had no result when the name became valid, and have none yet.
	missed policy.Set
}

func (m *Machine) open(o *Order, name int, source string) *inquiry {
	d := &m.door
	s := d.byOrder[o.ID]
	if s == nil {
		s = &siblings{byName: make([]*inquiry, len(o.Names)), missedBefore: o.Missed}
		d.byOrder[o.ID] = s
	}
	if s.open == 0 {
		if s.source, s.lost = source, m.lostTo(o); o.Has(Valid) || o.Has(Invalid) {
			s.told = m.members
		}
	}
	in := &inquiry{
		id: AuthzID{o.ID, name}, method: o.Authzs[name].Method, siblings: s, passes: make(Passes, passesSize(m.Policy)),
		began: m.now, lastCall: m.now + m.spareTime(o), tardy: m.pace.late | m.pace.idle,
	}
	d.inquiries, s.byName[name], s.order = append(d.inquiries, in), in, o
	s.kept, s.open, d.open = s.kept+1, s.open+1, d.open+1
	if o.Has(Valid) {
		in.graceless = m.pace.late
	}
	m.chooseScouts(in, o)
	m.enlist(o) // A restart forgets it.
	return in
}

// spareTime returns one name's share of what an order can spend on waiting for more than a quorum.
func (m *Machine) spareTime(o *Order) time.Duration {
	names := 1
	for _, authz := range o.Authzs {
		if authz.State == Pending {
			names++
		}
	}
	left := o.Expiry(m.Policy).Sub(m.clock) - m.Policy.Period/4
	return min(max(left/time.Duration(names), leastShare), left)
}

func (d *door) find(id AuthzID) *inquiry {
	if s := d.byOrder[id.Order]; s != nil && id.Name < len(s.byName) {
		return s.byName[id.Name]
	}
	return nil
}

func (in *inquiry) heard() policy.Set { return in.Passed | in.Failed }

// decided reports whether no further answer can change the outcome, if only the
// passes of some operators count.
func (m *Machine) decided(in *inquiry, counted policy.Set) bool {
	return (in.Passed&counted).Len() >= m.Policy.Quorum || (counted&^in.Failed).Len() < m.Policy.Quorum
}

// unanswered returns the operators that have been asked, and have given no result.
func (m *Machine) unanswered(in *inquiry) policy.Set { return m.members &^ (in.spared | in.heard()) }

func (m *Machine) ask(in *inquiry, whom policy.Set) {
	in.planRepeat(m.now)
	m.question(in, whom)
}

func (in *inquiry) planRepeat(now time.Duration) {
	in.nextAsk = now + min(max(askAfter, now-in.began), maxAskGap)
}

func (m *Machine) sendAll(whom policy.Set, message Message) {
	for operator := range whom.All() {
		m.send(operator, message)
	}
}

// askAgain repeats what an operator may have missed while it was away.
func (m *Machine) askAgain(operator int) {
	for _, in := range m.door.inquiries {
		if !in.concluded {
			m.repeat(in, policy.Set(0).With(operator))
		}
	}
}

// discount gives the inquiries back a time in which this operator stood still. Answers may lie unread.
func (m *Machine) discount(stall time.Duration) {
	for _, in := range m.door.inquiries {
		in.began += stall
	}
}

// hear takes an operator's answer. Its first result stands.
func (m *Machine) hear(from int, a Answer) {
	if a.Tried {
		m.pace.operators[from].answeredAt = m.now
		m.pace.mute &^= policy.Set(0).With(from)
		m.pace.idle &^= policy.Set(0).With(from)
	}
	m.hearRecruit(from, a)
	in := m.door.find(a.Authz)
	if in == nil || !m.unanswered(in).Has(from) {
		return
	}
	if !a.Tried && !in.concluded && !in.inFull.Has(from) {
		in.inFull = in.inFull.With(from)
		m.question(in, policy.Set(0).With(from))
		return
	}
	if !a.Tried {
		in.followAt = m.now
		if c := &m.pace.operators[from]; m.now < c.nextAskAgain {
			c.wasAway = true // It has only just come back, and may still be recovering.
		}
		return
	}
	if a.Verdict.Yes() {
		in.Passed = in.Passed.With(from)
		in.passes = in.passes.add(m.Policy, from, a.Pass)
		if from == m.Self {
			in.passedHere = m.now
		}
	} else {
		in.Failed, in.noes = in.Failed.With(from), append(in.noes, OperatorResult{Operator: from, Verdict: a.Verdict})
		if forbidsOnly(a.Verdict) {
			in.forbidden = in.forbidden.With(from)
		}
	}
	if in.overdue == 0 && in.Passed.Len() >= m.Policy.Quorum {
		in.overdue, in.graceEnd = m.now+max(lateBy, m.now-in.began), m.now+passes.Grace
		if !m.hasLagged(in) {
			m.door.promptAt = max(m.door.promptAt, in.began)
		}
	}
	if !in.concluded {
		m.concludeIfEnough(in)
	} else if a.Verdict.Yes() && in.missed.Has(from) {
		m.addPasser(in, from, a.Pass)
	}
}

// hearPostponed can only keep open a challenge that is undecided, so a liar gains little by it.
func (m *Machine) hearPostponed(from int, id AuthzID) {
	if in := m.door.find(id); in != nil && m.unanswered(in).Has(from) && m.now-in.began < m.patience()+line.HostPatience {
		in.postponedAt = m.now
	}
}

// addPasser takes a pass that has come after its name became valid. An operator that has so
// made up all that it missed can take the place of one that dies or withholds.
func (m *Machine) addPasser(in *inquiry, operator int, pass Pass) {
	o, err := m.ownOrder(in.id.Order)
	if err != nil {
		return
	}
	o, one := m.edit(o), policy.Set(0).With(operator)
	o.Passes, in.missed = slices.Clone(o.Passes).add(m.Policy, operator, pass), in.missed&^one
	if in.missedBefore.Has(operator) || slices.ContainsFunc(in.byName, func(in *inquiry) bool { return in != nil && in.missed.Has(operator) }) {
		return
	}
	m.madeUp(o, operator)
}

// patience is how long the answers to a challenge may take.
func (m *Machine) patience() time.Duration { return ChallengeTime(m.Timeout) + answerGrace }

// hasLagged reports whether this operator passed a challenge so long ago that a quorum should have.
func (m *Machine) hasLagged(in *inquiry) bool {
	return in.Passed.Has(m.Self) && m.now-in.passedHere >= max(line.Span, answerGrace)
}

func (m *Machine) reviewInquiries() {
	lag := 0
	m.renewRoom()
	m.door.inquiries = slices.DeleteFunc(m.door.inquiries, func(in *inquiry) bool {
		if !in.concluded {
			m.concludeIfEnough(in)
		}
		if !in.concluded && m.now >= in.nextAsk {
			in.planRepeat(m.now)
			m.repeat(in, m.members)
		}
		if !in.concluded && in.began >= m.door.promptAt && m.hasLagged(in) && in.heard().Len() < m.Policy.Quorum {
			lag++
		}
		over := m.learnFrom(in) && in.concluded
		if over {
			in.missedBefore |= in.missed
			if in.byName[in.id.Name], in.kept = nil, in.kept-1; in.kept == 0 {
				delete(m.door.byOrder, in.id.Order)
			}
		}
		return over
	})
	m.out.Lag, m.door.lag = lag-m.door.lag, lag
}

// concludeIfEnough decides a challenge, unless more answers are worth waiting for: see [passes.Count]. They
// have until the challenge's deadline. If even then too few have an opinion, that is an
// outage and not the owner's fault, and it goes on as long again. It also goes on while operators wait for the site's host.
func (m *Machine) concludeIfEnough(in *inquiry) {
	if m.followUnlessSettling(in); in.concluded { // by this operator's own answer
		return
	}
	waited, patience, quorum := m.now-in.began, m.patience(), m.Policy.Quorum
	counted := m.lasting &^ in.lost // all names of an order must pass at the same operators
	// In a handover, those who stay can endorse an order in both its batches. Those who leave can in one.
	if waited >= patience || (in.Passed&counted|counted&^(in.Failed|m.pace.silent)).Len() < quorum {
		counted = m.serving &^ in.lost
	}
	var (
		hopedFor = counted & m.unanswered(in) &^ (m.pace.gone | m.pace.mute)
		awaited  = hopedFor &^ m.pace.silent
		noMore   = hopedFor == 0 || m.now >= max(in.lastCall, in.overdue+passes.Grace-lateBy)
		// A doubted operator's pass starts no grace. It counts once there is nobody left to wait for, or no time.
		valid = in.Outcome(m.now, quorum, counted&^(m.pace.doubted|m.pace.silent), hopedFor&^in.graceless) == passes.Valid && !m.awaitsSpare(in, counted, awaited) ||
			noMore && (in.Passed&counted).Len() >= quorum
		// The owner is told what each prompt operator saw.
		fails  = (counted&^in.Failed).Len() < quorum && awaited&^m.pace.late == 0 && !m.awaitsControl(in)
		enough = valid || fails || waited >= patience && m.decided(in, counted)
	)
	if valid && (m.awaitsLastSpare(in, counted) || m.awaitsRecovery(in, counted)) {
		return
	}
	if valid && waited < 2*patience && !m.mayPass(in) {
		return
	}
	if enough && in.heard().Len() > m.Policy.Faults() || waited >= 2*patience && m.now >= in.postponedAt+patience {
		m.conclude(in)
	}
}

// awaitsSpare reports whether a name that has had its grace waits on for some of those operators.
// One that has turned out late since the name began is awaited only as the first spare.
func (m *Machine) awaitsSpare(in *inquiry, counted, awaited policy.Set) bool {
	if (in.Passed & counted &^ (m.pace.doubted | m.pace.silent)).Len() > m.Policy.Quorum {
		awaited &^= m.pace.late
	}
	graced, _ := in.Due()
	return awaited&^in.tardy != 0 && m.now < graced-passes.Grace+min(spareWait, m.Policy.Period/4)
}

// awaitsLastSpare reports whether an order's last name would leave it just a quorum, and waits
// for any other. One that is always late, or has missed an earlier name, may yet pass them all.
func (m *Machine) awaitsLastSpare(in *inquiry, counted policy.Set) bool {
	passers := in.Passed & counted
	others := m.lasting &^ (passers | in.Failed | in.order.Failed | m.pace.silent | m.pace.mute)
	return passers.Len() == m.Policy.Quorum && others != 0 && m.now < min(in.graceEnd, in.lastCall) && in.open == 1 && !in.order.Has(Pending)
}

// awaitsRecovery reports whether a name would leave a long order just a quorum, and waits for an operator that was prompt until lately.
// A client that takes its names one by one needs minutes, in which the death of any of that quorum would end the order.
// Whether the operator is down, slow or without its resolver makes no difference: only the age of its setback does.
func (m *Machine) awaitsRecovery(in *inquiry, counted policy.Set) bool {
	const shares = 4 // of the order's spare time. Few of its names meet a setback, but a liar can feign one at each.
	setback := min(longSetback, m.Policy.Period/30)
	if len(in.order.Names) <= manyNames || (in.Passed&counted).Len() > m.Policy.Quorum ||
		m.now-in.began >= min(setback, shares*(in.lastCall-in.began)) || !in.order.Has(Pending) {
		return false
	}
	for operator := range (counted &^ in.heard()).All() {
		if at := m.pace.operators[operator].promptAt; at != 0 && m.now-at < setback {
			return true
		}
	}
	return false
}

// countedOn returns the operators that have passed every valid name of an order, and could endorse it now.
func (m *Machine) countedOn(o *Order) policy.Set { return m.serving &^ m.lostTo(o) }

// lostTo returns the operators that have not passed some valid name of an order. Once a name
// has failed the order is over, and its other names are told on their own merits: some
// clients order again with those that passed.
func (m *Machine) lostTo(o *Order) policy.Set {
	if o.Has(Invalid) {
		return 0
	}
	return o.Failed | o.Missed | m.lateTo(o)
}

// lateTo returns the operators that have joined since a name of an order passed.
func (m *Machine) lateTo(o *Order) policy.Set { return m.lateOf(o, m.members) }

func (m *Machine) lateOf(o *Order, operators policy.Set) (late policy.Set) {
	for operator := range (operators &^ m.Policy.Founding().Members()).All() {
		if o.Has(Valid) && o.Passes.of(m.Policy, operator) == nil {
			late = late.With(operator)
		}
	}
	return late
}

func (m *Machine) conclude(in *inquiry) {
	if len(in.noes) > 0 {
		m.door.placed.spend(m.Policy, m.now, request.MaxDetailSize) // A site chooses what each operator is told.
	}
	m.door.open--
	if in.concluded, in.open = true, in.open-1; in.open == 0 {
		in.order = nil
	}
	o, err := m.ownOrder(in.id.Order)
	if err != nil || o.Authzs[in.id.Name].State != Processing { // the client may have given it up
		return
	}
	o = m.edit(o)
	outcome := Authz{State: Valid, Method: in.method, At: m.clock.Unix(), Results: slices.Clone(in.noes)}
	if (in.Passed & m.countedOn(o)).Len() >= m.Policy.Quorum {
		in.missedBefore |= m.lateTo(o)
		o.Passes = in.passes.with(m.Policy, o.Passes)
		o.Failed |= verdict.Blaming(in.noes)
		in.missed = m.members &^ (in.Passed | verdict.Blaming(in.noes))
		o.Missed |= in.missed | in.missedBefore
		m.pace.idle |= m.resultless(in)
	} else {
		outcome.State, outcome.Results = Invalid, in.resultsFor(o, m.lostTo(o))
	}
	m.setAuthz(o, in.id.Name, outcome)
	in.lost = m.lostTo(o)
	m.enlist(o)
	m.out.Concluded = append(m.out.Concluded, Conclusion{o, in.id.Name, in.source})
}

// resultsFor returns the results as they count for an order, by operator. One that is lost to
// the order has what it found at the other name.
func (in *inquiry) resultsFor(o *Order, lost policy.Set) []OperatorResult {
	results := slices.Clone(in.noes)
	for operator := range ((in.Passed | lost) &^ in.Failed).All() {
		var verdict request.Verdict
		if lost.Has(operator) {
			verdict = o.whyLost(operator)
		}
		results = append(results, OperatorResult{Operator: operator, Verdict: verdict})
	}
	slices.SortFunc(results, func(a, b OperatorResult) int { return a.Operator - b.Operator })
	return results
}

func (o *Order) whyLost(operator int) request.Verdict {
	for name, authz := range o.Authzs {
		for _, no := range authz.Results {
			if no.Operator == operator && authz.State == Valid {
				return request.Refusal(no.Problem, 0, "for "+o.Names[name]+", another name of this order: "+no.Detail)
			}
		}
	}
	return request.Refusal(request.ServerInternal, 0, "it has no result for another name of this order")
}

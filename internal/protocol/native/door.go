package native

import (
	"container/heap"
	"container/list"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// A question is repeated whenever its request has waited half as long again, within these
	// bounds. That covers a lost message, and an operator that has restarted.
	minAskGap, maxAskGap = time.Second, line.Span
	// failingAskGap is the bound for a request that is failing. Most that a door has are, for minutes.
	failingAskGap = 30 * time.Second
	// minPatience is the least time that a request has, if its lifetime lasts. Otherwise it has
	// a period, which all of a validator's attempts fit in.
	minPatience = 5 * time.Minute
)

type stage uint8

const (
	checking stage = iota
	issuing        // the slicer has it, and says how it ends
	included
)

// An inquiry is one request at its front door.
type inquiry struct {
	Ask
	stage stage
	batch uint64 // of its entry, once it is included
	count passes.Count
	noes  []slicer.Reason // each operator's last, unless it has passed since

	// spared are not asked until followAt, or until the scouts show that it is needed.
	spared   policy.Set
	followAt time.Duration

	began, nextAsk time.Duration
	// lagsAt is a span after this operator passed it, or after a quorum did. It is zero before.
	lagsAt   time.Duration
	laggedIn int // the door's spell, once it has lagged
	place    int // in the door's [lead], once this operator has passed it

	failing *list.Element
	due     time.Duration
	index   int // in the timers
}

type door struct {
	inquiries map[request.ID]*inquiry
	timers    timers
	spent     footprint // by those that are not yet included
	failing   list.List // of those that too many operators have said no to so far, oldest first

	unlogged   int // how many are not yet included
	lead       lead
	lag, spell int
	rejections
}

func newDoor() door {
	return door{inquiries: map[request.ID]*inquiry{}, spell: 1, lead: lead{lately: line.Recent{Span: line.Span}}, rejections: rejections{rejected: map[request.ID]*rejection{}}}
}

// Open starts on a request whose proof is good, unless that has been done. It reports false if
// the door has no room. Requests that are failing make way, or junk could keep it full.
func (m *Machine) Open(id request.ID, r *request.Request) bool { return m.open(id, r, 0, 0) }

func (m *Machine) open(id request.ID, r *request.Request, spared policy.Set, patience time.Duration) bool {
	if m.inquiries[id] != nil {
		return true
	}
	price := costOf(r)
	for m.spent[price.part]+price.bytes > peerBudget[price.part]/4*3 {
		if m.failing.Len() == 0 || !r.Method.IsChallenge() {
			return false
		}
		m.giveUp(m.failing.Front().Value.(*inquiry))
	}
	m.spent[price.part] += price.bytes
	m.unlogged++
	in := &inquiry{Ask: Ask{id, r}, began: m.now, nextAsk: m.now + minAskGap, due: m.now + minAskGap, spared: spared, followAt: m.now + patience}
	m.inquiries[id] = in
	delete(m.rejected, id)
	heap.Push(&m.timers, in)
	m.send(m.peers()&^spared, in.Ask)
	return true
}

// Lag returns the names that have waited a span for other operators, or for the log. They count
// as waiting, so that the line follows the fifth validator whatever liars claim, and finishes before it starts.
func (m *Machine) Lag() int { return m.lag }

// UnderWay returns how many of this door's requests are on their way into the log, as far as it knows.
func (m *Machine) UnderWay() int { return m.unlogged - m.failing.Len() }

// hear takes an answer. An operator's first yes or final no stands.
func (m *Machine) hear(from int, a Answer) {
	in := m.inquiries[a.ID]
	if in == nil || in.answered().Has(from) {
		return
	}
	if in.note(from, a.Verdict); a.Verdict.Yes() && in.stage != checking {
		m.tell(in, Passed)
	}
	if a.Verdict.Yes() && in.Request.Method.IsChallenge() {
		m.notePass(in, from)
	}
	if blamed, changed := verdict.BlameForLoss(m.Policy, in.noes); changed && in.count.Passed == 0 {
		for _, no := range blamed {
			in.note(no.Operator, no.Verdict)
		}
	}
	if m.decide(in) {
		m.schedule(in)
		m.follow(in)
	}
}

// answered returns the operators that have given their last verdict.
func (in *inquiry) answered() policy.Set { return in.count.Passed | in.count.Failed }

func (in *inquiry) note(operator int, v request.Verdict) {
	in.noes = slices.DeleteFunc(in.noes, func(no slicer.Reason) bool { return no.Operator == operator })
	if v.Yes() {
		in.count.Passed = in.count.Passed.With(operator)
		return
	}
	in.noes = append(in.noes, slicer.Reason{Operator: operator, Verdict: v})
	if in.count.Passed &^= only(operator); v.Final && v.Problem != request.ServerInternal {
		in.count.Failed = in.count.Failed.With(operator)
	}
}

// decide acts on the answers so far, and reports whether the inquiry goes on.
func (m *Machine) decide(in *inquiry) bool {
	if in.stage != checking {
		return true
	}
	awaited := m.members() & m.Able &^ verdict.Blaming(in.noes) &^ in.answered()
	in.count.Haste = max(passes.Grace-time.Duration(m.Policy.At(m.Batch).Lifetime-2)*m.Policy.Period, 0) // Its last batch is for finishing.
	switch in.count.Outcome(m.now, m.Policy.Quorum, m.members(), awaited) {
	case passes.Lost:
		if awaited != 0 && !m.isBlamed(in) { // With a seat empty, it is lost before enough have said why.
			return true
		}
		if in.Request.Method.IsChallenge() || m.isBlamed(in) { // Otherwise an ACME client could take the word of two liars for final.
			m.reject(in)
		} else {
			m.end(in, Abandoned)
		}
		return false
	case passes.Valid:
		m.unlist(in)
		in.stage, in.lagsAt = issuing, m.now+line.Span
		m.tell(in, Passed)
	case passes.Open:
		if !m.isBlamed(in) {
			m.unlist(in)
		} else if in.failing == nil {
			in.failing = m.failing.PushBack(in)
			m.tell(in, Failing)
		}
	}
	return true
}

// isBlamed reports whether more operators have said no than may be lying.
func (m *Machine) isBlamed(in *inquiry) bool {
	return (verdict.Blaming(in.noes) & m.members()).Len() > m.Policy.Faults()
}

func (m *Machine) unlist(in *inquiry) {
	if in.failing != nil {
		m.failing.Remove(in.failing)
		in.failing = nil
	}
}

// review does what is due for an inquiry.
func (m *Machine) review(in *inquiry) {
	if in.stage == checking && m.Batch > in.ID.Batch() && !in.ID.CountsIn(m.Policy, m.Batch) {
		m.end(in, Abandoned) // Each operator has made its no final by now, if the site had a fair chance.
		return
	}
	if in.stage != included && m.now-in.began >= max(m.Policy.Period, minPatience) {
		m.giveUp(in)
		return
	}
	if !m.decide(in) {
		return
	}
	overdue := in.lagsAt != 0 && m.now >= in.lagsAt
	if overdue && in.laggedIn == 0 && (in.stage == issuing || (in.answered()|verdict.Blaming(in.noes)).Len() < m.Policy.Quorum) {
		in.laggedIn, m.lag = m.spell, m.lag+len(in.Request.Names)
	}
	var whom policy.Set
	if m.now >= in.nextAsk {
		in.nextAsk, whom = m.now+m.askGap(in), m.peers()&^(in.answered()|in.spared)
		if overdue && in.stage != checking && (in.stage == issuing || m.Policy.At(m.Batch).Instant || m.Batch > in.batch) {
			whom |= in.count.Passed // One that has restarted has no pass to endorse with.
		}
	}
	m.schedule(in)
	if m.send(whom&m.Up, in.Ask); m.inquiries[in.ID] == in { // Its own answer may have ended it.
		m.follow(in)
	}
}

func (m *Machine) askGap(in *inquiry) time.Duration {
	gap := max(minAskGap, (m.now-in.began)/2)
	if in.failing != nil {
		return min(gap, failingAskGap)
	}
	return min(gap, maxAskGap)
}

func (m *Machine) schedule(in *inquiry) {
	in.due = in.nextAsk
	if grace, ok := in.count.Due(); ok && grace > m.now && in.stage == checking {
		in.due = min(in.due, grace)
	}
	if in.lagsAt == 0 && in.count.Passed.Has(m.self) {
		in.lagsAt = m.now + line.Span
	}
	if in.lagsAt > m.now {
		in.due, in.nextAsk = min(in.due, in.lagsAt), min(in.nextAsk, in.lagsAt)
	}
	heap.Fix(&m.timers, in.index)
}

// Issued takes the slicer's news of a request that has passed.
func (m *Machine) Issued(a slicer.Answer) {
	in := m.inquiries[a.ID]
	if in == nil || in.stage == checking {
		return
	}
	switch a.Stage {
	case slicer.Sealed:
	case slicer.Included:
		in.batch = a.Entry.Batch
		m.include(in)
	case slicer.Rejected:
		for _, no := range a.Reasons {
			if no.Final || in.count.Passed.Has(no.Operator) { // "Not yet" must not hide what its check found.
				in.note(no.Operator, no.Verdict)
			}
		}
		m.giveUp(in)
	case slicer.Forgotten:
		m.end(in, Abandoned)
	case slicer.Complete, slicer.Granted, slicer.Stranded:
		m.include(in)
		m.end(in, Settled)
	}
}

func (m *Machine) include(in *inquiry) {
	if in.stage == included {
		return
	}
	m.release(in)
	in.stage = included
	// The operators are keeping up, so those that lag do so by their sites' doing.
	if in.laggedIn == 0 && in.Request.Method.IsChallenge() {
		m.lag, m.spell = 0, m.spell+1
	}
	m.tell(in, Acknowledged)
}

// release gives back what a request takes until it is included.
func (m *Machine) release(in *inquiry) {
	price := costOf(in.Request)
	m.unlogged--
	if m.spent[price.part] -= price.bytes; in.laggedIn == m.spell {
		m.lag -= len(in.Request.Names)
	}
}

// giveUp ends a request that could still have passed, and rejects it only on an honest operator's word.
func (m *Machine) giveUp(in *inquiry) {
	if !m.isBlamed(in) {
		m.end(in, Abandoned)
		return
	}
	m.reject(in)
}

func (m *Machine) end(in *inquiry, e Event) {
	if in.stage != included {
		m.release(in)
	}
	m.unlist(in)
	delete(m.inquiries, in.ID)
	heap.Remove(&m.timers, in.index)
	m.tell(in, e)
	m.send(m.peers()&^in.answered(), Drop{in.ID})
}

func (m *Machine) tell(in *inquiry, e Event) {
	m.news = append(m.news, News{e, in.ID, in.Request, in.count.Passed})
}

// timers is a heap of all inquiries, the next to be due first.
type timers []*inquiry

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].index, t[j].index = i, j
}

func (t *timers) Push(in any) {
	in.(*inquiry).index = len(*t)
	*t = append(*t, in.(*inquiry))
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	in := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return in
}

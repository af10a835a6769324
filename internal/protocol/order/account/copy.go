package account

import (
	"errors"
	"iter"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Every operator copies both feeds of every peer, for ever. That one mechanism
// covers a lost offer, a restart, an old or empty disk, and the accounts that a
// front door had to itself under an earlier release. The cursors are on the same
// disk as the records, so what is lost with a disk is asked for again.
//
// Liars can put a long queue of junk in the feeds, and so nothing waits for a copy:
// until it is complete, an operator asks a quorum about each key that it meets.

// A copier is the state of the copying.
type copier struct {
	cursors map[Source]Cursor // those that have moved since the start
	due     time.Duration     // when to ask next
	// complete has the peers whose Endings have been copied to the end since the start.
	complete  policy.Set
	recovered bool
	// whole, by feed, and copied are the same two for copies that were asked for since this operator joined.
	whole  [feeds]policy.Set
	copied bool
	joined time.Duration
	// missed are the peers whose link has broken since then. They are asked each second.
	missed    policy.Set
	missedDue time.Duration
	// unanswered counts, for each peer, the times that it was due to be asked since it
	// last answered.
	unanswered [policy.MaxOperator + 1]int
	// asked has the newest question of each peer, which gets one page for each Ready.
	asked map[Source]Pull
}

func (m *Machine) recovered() bool {
	m.copier.recovered = m.copier.recovered || (m.copier.complete&m.peers()).Len() >= m.Policy.Quorum-1
	return m.copier.recovered
}

func (m *Machine) copied() bool {
	c := &m.copier
	c.copied = c.copied || (c.whole[Endings]&c.whole[Keys]&m.peers()).Len() >= m.Policy.Quorum-1
	return c.copied
}

// silentAfter is how many questions in a row a peer that is silent has left unanswered.
const silentAfter = 3

// silent returns the peers that do not answer, unless the others make a quorum.
func (m *Machine) silent() (silent policy.Set) {
	for peer := range m.peers().All() {
		if m.copier.unanswered[peer] >= silentAfter {
			silent = silent.With(peer)
		}
	}
	if m.isQuorum(^silent) {
		return 0
	}
	return silent
}

func (m *Machine) sources() iter.Seq[Source] {
	return func(yield func(Source) bool) {
		for peer := range m.peers().All() {
			if !yield(Source{peer, Endings}) || !yield(Source{peer, Keys}) {
				return
			}
		}
	}
}

func (m *Machine) cursor(s Source) (Cursor, error) {
	if c, ok := m.copier.cursors[s]; ok {
		return c, nil
	}
	return m.Storage.Cursor(s)
}

// Disconnected takes the peers whose links have broken, so that their offers may be lost.
func (m *Machine) Disconnected(peers policy.Set) { m.copier.missed |= peers }

func (m *Machine) pullMissed() {
	if m.copier.missed &= m.peers(); m.copier.missed == 0 || m.now < m.copier.missedDue {
		return
	}
	m.copier.missedDue = m.now + time.Second
	m.pullEndings(m.copier.missed)
}

func (m *Machine) pullEndings(peers policy.Set) {
	for peer := range peers.All() {
		if !m.isSpent(peer, purse(Endings)) {
			m.pull(Source{peer, Endings})
		}
	}
}

func (m *Machine) pullIfDue() {
	if m.now < m.copier.due {
		return
	}
	m.copier.due = m.now + repeatEvery
	if m.recovered() {
		m.copier.due = m.now + min(max(m.Policy.Period/60, time.Second), time.Minute)
	}
	for peer := range m.peers().All() {
		m.copier.unanswered[peer]++
	}
	for s := range m.sources() {
		switch {
		case m.isSpent(s.Peer, purse(s.Feed)):
			m.send(s.Peer, Offer{Record: Record{ID: nobody}}) // only to hear from it
		case s.Feed == Endings || m.recovered():
			m.pull(s)
		}
	}
}

// nobody is the thumbprint of no known key.
const nobody = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

func (m *Machine) pull(s Source) {
	if s.Feed == Keys && len(m.rounds) > maxUnanswered { // Each peer would send the burst back, ahead of its answers.
		return
	}
	if after, err := m.cursor(s); !m.failed(err) {
		m.send(s.Peer, Pull{m.Life, s.Feed, after, m.now})
	}
}

func (m *Machine) answerPulls() {
	for s := range m.sources() {
		pull, ok := m.copier.asked[s]
		if !ok {
			continue
		}
		if records, next, err := m.Storage.Changes(pull.Feed, pull.After); !m.failed(err) {
			m.send(s.Peer, Page{pull, records, next})
		}
	}
	clear(m.copier.asked)
}

func (m *Machine) takePage(from int, page Page) {
	s := Source{from, page.Feed}
	if at, err := m.cursor(s); m.failed(err) || page.Life != m.Life || page.After != at {
		return
	}
	for _, r := range page.Records {
		// A liar's record is passed over. One that could not be taken is asked for again.
		if err := m.merge(from, purse(page.Feed), r); err != nil && !errors.Is(err, errUnproved) {
			return
		}
	}
	if page.Next != page.After {
		if m.out.Cursors == nil {
			m.out.Cursors = map[Source]Cursor{}
		}
		m.copier.cursors[s], m.out.Cursors[s] = page.Next, page.Next
	}
	if len(page.Records) == PageRecords {
		m.pull(s)
		return
	}
	if page.Sent >= m.copier.joined {
		m.copier.whole[page.Feed] = m.copier.whole[page.Feed].With(from)
	}
	if page.Feed == Endings {
		m.copier.complete = m.copier.complete.With(from)
		m.lease.until[from] = min(page.Sent, m.now) + LeaseTime
		m.copier.missed &^= policy.Set(0).With(from)
	}
}

package account

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Each operator's feed lists its records in the order in which they changed there, and every operator copies every
// peer's, for ever. That one mechanism covers a lost offer, a restart, an old or empty disk, and the accounts that a
// front door had to itself under the first release. The cursors are on the same disk as the records, so what is
// lost with a disk is asked for again.
//
// Liars can put a long queue of junk in the feeds, and so nothing waits for a copy: a door asks a quorum before it denies an account.

// A copier is the state of the copying.
type copier struct {
	cursors map[int]Cursor // by peer, those that have moved since the start
	due     time.Duration  // when to ask next
	// heard have sent a page since the start. whole have been copied to the end since this operator joined.
	heard, whole policy.Set
	imported     policy.Set // have sent a page that is not Importing
	copied       bool
	joined       time.Duration
	// unanswered counts, for each peer, the times that it was due to be asked since it
	// last answered.
	unanswered [policy.MaxOperator + 1]int
	// asked has the newest question of each peer, which gets one page for each Ready.
	asked map[int]Pull
}

func (m *Machine) copied() bool {
	m.copier.copied = m.copier.copied || (m.copier.whole&m.peers()).Len() >= m.Policy.Quorum-1
	return m.copier.copied
}

// hasImported reports whether a quorum have no old ending left to import. One honest operator among them has each that was confirmed.
func (m *Machine) hasImported() bool {
	done := m.copier.imported
	if !m.Importing {
		done = done.With(m.Self)
	}
	return m.knowsAll(done)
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

func (m *Machine) cursor(peer int) (Cursor, error) {
	if c, ok := m.copier.cursors[peer]; ok {
		return c, nil
	}
	return m.Storage.Cursor(peer)
}

func (m *Machine) pullIfDue() {
	if m.now < m.copier.due {
		return
	}
	m.copier.due = m.now + repeatEvery
	if m.copier.heard.Len() >= m.Policy.Quorum-1 && m.silent() == 0 && m.hasImported() {
		m.copier.due = m.now + min(max(m.Policy.Period/60, time.Second), time.Minute)
	}
	for peer := range m.peers().All() {
		if m.copier.unanswered[peer]++; m.isSpent(peer, pulled) {
			m.send(peer, Offer{Record: Record{ID: nobody}}) // only to hear from it
		} else {
			m.pull(peer)
		}
	}
}

// nobody is the thumbprint of no known key.
const nobody = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

func (m *Machine) pull(peer int) {
	if len(m.rounds) > maxUnanswered { // Each peer would send the burst back, ahead of its answers.
		return
	}
	if after, err := m.cursor(peer); !m.failed(err) {
		m.send(peer, Pull{m.Life, after, m.now})
	}
}

func (m *Machine) answerPulls() {
	for peer := range m.peers().All() {
		pull, ok := m.copier.asked[peer]
		if !ok {
			continue
		}
		if records, next, err := m.readPage(pull.After); !m.failed(err) {
			m.send(peer, Page{pull, records, next, m.Importing, m.Clock.Unix()})
		}
	}
	clear(m.copier.asked)
}

func (m *Machine) readPage(at Cursor) (records []Record, _ Cursor, err error) {
	for reads, size := 0, 0; reads < pageReads && len(records) == reads*PageRecords && size < pageBytes && err == nil; reads++ {
		var more []Record
		more, at, err = m.Storage.Changes(at)
		for _, r := range more {
			size += len(r.Key) + len(r.Contacts.Signed) + len(r.Contacts.URLs)*MaxContactSize
		}
		records = append(records, more...)
	}
	return records, at, err
}

func (m *Machine) takePage(from int, page Page) {
	if at, err := m.cursor(from); m.failed(err) || page.Life != m.Life || page.After != at {
		return
	}
	m.clocks[from] = page.Clock - int64(m.now/time.Second)
	if m.copier.heard = m.copier.heard.With(from); !page.Importing {
		m.copier.imported = m.copier.imported.With(from)
	}
	for _, r := range page.Records {
		// A liar's record is passed over. One that could not be taken is asked for again.
		if err := m.merge(from, pulled, r); err != nil && !errors.Is(err, errUnproved) {
			return
		}
	}
	if page.Next != page.After {
		if m.out.Cursors == nil {
			m.out.Cursors = map[int]Cursor{}
		}
		m.copier.cursors[from], m.out.Cursors[from] = page.Next, page.Next
	}
	if count := len(page.Records); count > 0 && count%PageRecords == 0 {
		m.pull(from)
	} else if page.Sent >= m.copier.joined {
		m.copier.whole = m.copier.whole.With(from)
	}
}

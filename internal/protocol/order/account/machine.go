package account

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// repeatEvery is the time before a peer that has not answered is asked again.
	repeatEvery = 250 * time.Millisecond
	// confirmWithin outlasts a restart of the peers or a burst's backlog, and not the patience of a client.
	confirmWithin = 20 * time.Second
	// maxOffers is how many of one peer's a Ready answers. An answer can be far larger.
	// An honest peer sends fewer: see maxUnanswered.
	maxOffers = 1024
)

// Storage is the durable state: all that earlier [Ready] values held.
type Storage interface {
	Records
	// Changes returns the next [PageRecords] records of the feed, or as many as there
	// are. It starts again from the beginning if the feed has no such cursor.
	Changes(after Cursor) ([]Record, Cursor, error)
	// Cursor returns how far a peer's feed has been copied.
	Cursor(peer int) (Cursor, error)
}

// Config is what a Machine works with.
type Config struct {
	Policy *policy.Policy
	Self   int
	// Life is random, and differs at each start.
	Life    uint64
	Storage Storage
	// Keys answers polls. It reads the same storage.
	Keys Keys
}

// A Ticket names a front door's wait for a quorum.
type Ticket uint64

// Ready is what the machine wants done. Records and Cursors must be on disk
// before the rest is acted on, and before the next call of [Machine.Ready].
type Ready struct {
	Records []Record       // in order of ID
	Cursors map[int]Cursor // by peer

	Send []Addressed
	// Confirmed are the waits in which a quorum has the record on disk, and this
	// operator has what they knew. Failed are those that found no quorum in time.
	Confirmed, Failed []Ticket
	// Copied says that the storage has every record that was confirmed before this start. Until then
	// the others must not count on this operator to remember one. It stays true.
	Copied bool
	// Imported says that the log has every ending that an earlier release confirmed. Until then, see [CheckNoOldEnding].
	Imported bool

	// Silent are the peers that have left this operator's last questions unanswered, if
	// the rest are no quorum.
	Silent policy.Set

	// Wait is the longest time until the next Tick.
	Wait time.Duration
	// Err is the first failure to read the storage. Its event was dropped.
	Err error
}

// Addressed is a message for one peer. Delivery is best effort.
type Addressed struct {
	To      int
	Message Message
}

// A Machine is one operator's part in storing registrations and contacts. It is for one goroutine at a time.
type Machine struct {
	Config
	// Clock is the time of day, which the caller keeps set.
	Clock time.Time
	// Cramped says that the disk is short. The caller may set it at any time.
	Cramped bool
	// Large, likewise, says that the accounts have outgrown their part of the disk.
	Large bool
	// Importing, likewise, says that some door may not find all of this operator's old endings in its log.
	Importing bool
	// LoneCopies, likewise, says that the consortium has lately run the first release, which kept an account at one front door.
	// One peer's word is then all that can be had of its contacts.
	LoneCopies bool

	// Overdue, likewise, says that the first unpublished batch is past its close, so that the next may have opened elsewhere.
	Overdue bool
	// The operators in force, and those in force for the batch after.
	members, coming policy.Set
	inForceFrom     uint64 // the first batch of the policy in force

	now time.Duration
	out Ready
	// changed has the records for the next Ready, and writing those of the last.
	changed, writing map[string]Record

	rounds   []*round
	outboxes [policy.MaxOperator + 1]outbox
	tickets  Ticket
	copier   copier
	polls    map[string]*poll
	clocks   [policy.MaxOperator + 1]int64 // by peer that was heard: what its clock showed when this machine was made
	budget   spending
	offers   [policy.MaxOperator + 1]int // by peer, since the last Ready
}

// New returns a machine that has just started.
func New(c Config) *Machine {
	return &Machine{
		Config: c, members: c.Policy.Members(), coming: c.Policy.Members(),
		tickets: Ticket(c.Life), changed: map[string]Record{}, polls: map[string]*poll{},
		copier: copier{cursors: map[int]Cursor{}, asked: map[int]Pull{}},
	}
}

// Follow gives the newest policy, and the first batch that is not published.
func (m *Machine) Follow(p *policy.Policy, next uint64) {
	if first := p.At(next).First(); first != m.inForceFrom { // A key that is retired may have been stolen.
		m.inForceFrom = first
		clear(m.polls)
	}
	m.Policy, m.members, m.coming = p, p.At(next).Members(), p.At(next+1).Members()
	if !m.members.Has(m.Self) {
		m.copier.joined = m.now + 1
	}
}

func (m *Machine) peers() policy.Set { return (m.members | m.coming) &^ policy.Set(0).With(m.Self) }

func (m *Machine) send(to int, message Message) {
	m.out.Send = append(m.out.Send, Addressed{to, message})
}

// failed notes an error of the storage, and reports whether there was one.
func (m *Machine) failed(err error) bool {
	m.out.Err = cmp.Or(m.out.Err, err)
	return err != nil
}

func (m *Machine) record(id string) (Record, error) {
	if r, ok := m.changed[id]; ok {
		return r, nil
	}
	if r, ok := m.writing[id]; ok {
		return r, nil
	}
	r, err := m.Storage.Record(id)
	m.failed(err)
	return r, err
}

// Register makes an account for a key, unless there is one, and has it confirmed. The contacts are from [ReadContacts], or empty.
func (m *Machine) Register(key []byte, contacts Contacts) (Ticket, error) {
	return m.propose(Record{Key: key, Contacts: contacts, Local: true})
}

// SetContacts has contacts confirmed that [ReadContacts] has found a key to have signed. Any that beat them stand.
func (m *Machine) SetContacts(key []byte, contacts Contacts) (Ticket, error) {
	return m.propose(Record{Key: key, Contacts: contacts})
}

// Confirm has a quorum keep what this operator knows of a key, which may be
// nothing, and learns what they know.
func (m *Machine) Confirm(thumbprint string) (Ticket, error) {
	r, err := m.record(thumbprint)
	if err != nil {
		return 0, err
	}
	return m.begin(r).Ticket, nil
}

// Ask learns what a quorum knows of a key. It offers nothing, so it costs this operator
// none of its budget at its peers.
func (m *Machine) Ask(thumbprint string) (Ticket, error) {
	return m.begin(Record{ID: thumbprint}).Ticket, nil
}

// Recall is Ask, but fails unless a quorum has the key, and its signed contacts, as this operator does.
// It then does all that Confirm would.
func (m *Machine) Recall(thumbprint string) (Ticket, error) {
	r, err := m.record(thumbprint)
	if err != nil {
		return 0, err
	}
	waiting := m.begin(Record{ID: thumbprint})
	waiting.recalled = &r
	return waiting.Ticket, nil
}

func (m *Machine) propose(r Record) (_ Ticket, err error) {
	if r.Contacts.Signed != nil && m.isAheadOfPeers(min(r.Contacts.Date, m.Clock.Unix())) {
		return 0, ErrClockAhead
	}
	if r.ID, err = request.Thumbprint(r.Key); err == nil {
		err = m.merge(m.Self, offered, r)
	}
	if errors.Is(err, errOverBudget) {
		return 0, ErrFull
	} else if err != nil {
		return 0, err
	}
	return m.Confirm(r.ID)
}

// Receive takes a message from a peer.
func (m *Machine) Receive(from int, message Message) {
	switch message := message.(type) {
	case Offer:
		m.offers[from]++
		if m.offers[from] > maxOffers || m.merge(from, offered, message.Record) != nil {
			return
		}
		if ours, err := m.record(message.Record.ID); err == nil {
			m.send(from, message.answer(ours))
		}
	case Kept:
		m.copier.unanswered[from] = 0
		m.answered(from, message.Ticket)
		m.takeKept(from, message)
	case Question:
		if m.offers[from]++; m.offers[from] <= maxOffers {
			m.answerQuestion(from, message)
		}
	case Reply:
		m.takeReply(from, message)
	case Pull:
		m.copier.asked[from] = message
	case Page:
		m.copier.unanswered[from] = 0
		m.takePage(from, message)
	}
}

// Tick gives the time since the machine was made, on a clock that never jumps.
func (m *Machine) Tick(uptime time.Duration) {
	m.now = uptime
	if uptime-m.budget.since >= m.Policy.Period {
		m.renewBudget()
	}
}

// Ready returns what the events since the last call have led to.
func (m *Machine) Ready() Ready {
	m.rounds = slices.DeleteFunc(m.rounds, m.review)
	m.sendOffers()
	clear(m.offers[:])
	m.answerPulls()
	m.pullIfDue()

	out := m.out
	for _, id := range slices.Sorted(maps.Keys(m.changed)) {
		out.Records = append(out.Records, m.changed[id])
	}
	out.Copied, out.Wait = m.copied(), m.copier.due-m.now
	out.Silent, out.Imported = m.silent(), m.hasImported()
	if len(m.rounds) > 0 {
		out.Wait = min(out.Wait, repeatEvery)
	}
	m.out, m.writing, m.changed = Ready{}, m.changed, map[string]Record{}
	return out
}

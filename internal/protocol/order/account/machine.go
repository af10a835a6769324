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
	// pollWithin is how long an operator asks the others before it answers one offer.
	pollWithin = confirmWithin / 4
	// maxOffers is how many of one peer's a Ready answers. An answer can be far larger.
	// An honest peer sends fewer: see maxUnanswered.
	maxOffers = 1024
)

// Storage is the durable state: all that earlier [Ready] values held.
type Storage interface {
	Records
	// Changes returns the next [PageRecords] records of a feed, or as many as there
	// are. It starts again from the beginning if the feed has no such cursor.
	Changes(feed Feed, after Cursor) ([]Record, Cursor, error)
	// Cursor returns how far a peer's feed has been copied.
	Cursor(Source) (Cursor, error)
}

// A Source is one feed of one peer.
type Source struct {
	Peer int
	Feed Feed
}

// Config is what a Machine works with.
type Config struct {
	Policy *policy.Policy
	Self   int
	// Life is random, and differs at each start.
	Life    uint64
	Storage Storage
}

// A Ticket names a front door's wait for a quorum.
type Ticket uint64

// Ready is what the machine wants done. Records and Cursors must be on disk
// before the rest is acted on, and before the next call of [Machine.Ready].
type Ready struct {
	Records []Record // in order of ID
	Cursors map[Source]Cursor

	Send []Addressed
	// Confirmed are the waits in which a quorum has the record on disk, and this
	// operator has what they knew. Failed are those that found no quorum in time.
	Confirmed, Failed []Ticket
	// Taken are the key changes that were not made, for [ErrTaken] or since the old key has ended otherwise.
	Taken []Ticket
	// Recovered says that the storage has every ending that was confirmed before
	// this start. It stays true. Until then a record can be trusted only after a
	// [Machine.Ask] about its key.
	Recovered bool
	// Copied says that it has every account too. Until then the others must not count on this
	// operator to remember one. It stays true.
	Copied bool
	// Lease is the time until which the storage has every ending that is confirmed. See [Machine.WantLease].
	Lease time.Duration

	// Silent are the peers that have left this operator's last questions unanswered, if
	// the rest are no quorum.
	Silent policy.Set
	// Behind says that more waits are open than a peer may be asked about at once.
	Behind bool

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

// A Machine is one operator's part in keeping accounts. It is for one goroutine at a time.
type Machine struct {
	Config
	// Cramped says that the disk is short. The caller may set it at any time.
	Cramped bool
	// Large, likewise, says that the accounts have outgrown their part of the disk.
	Large bool

	// Overdue, likewise, says that the first unpublished batch is past its close, so that the next may have opened elsewhere.
	Overdue bool
	// The operators in force, and those in force for the batch after.
	members, coming policy.Set
	next            uint64 // the first batch that is not published

	now time.Duration
	out Ready
	// changed has the records for the next Ready, and writing those of the last.
	changed, writing map[string]Record

	rounds   []*round
	outboxes [policy.MaxOperator + 1]outbox
	tickets  Ticket
	copier   copier
	lease    lease
	rivals   rivals
	budget   spending
	offers   [policy.MaxOperator + 1]int // by peer, since the last Ready
}

// New returns a machine that has just started.
func New(c Config) *Machine {
	return &Machine{
		Config: c, members: c.Policy.Members(), coming: c.Policy.Members(), next: c.Policy.First(),
		tickets: Ticket(c.Life), changed: map[string]Record{}, rivals: rivals{claims: map[string]map[string]rival{}},
		copier: copier{cursors: map[Source]Cursor{}, asked: map[Source]Pull{}},
	}
}

// Follow gives the newest policy, and the first batch that is not published.
func (m *Machine) Follow(p *policy.Policy, next uint64) {
	m.Policy, m.next, m.members, m.coming = p, next, p.At(next).Members(), p.At(next+1).Members()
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

// Register makes an account for a key, unless there is one, and has it confirmed.
func (m *Machine) Register(key []byte, contacts []string) (Ticket, error) {
	id, err := request.Thumbprint(key)
	if err != nil {
		return 0, err
	}
	return m.propose(id, func(r *Record) error {
		if r.isReserved() {
			return ErrTaken
		}
		if r.Key == nil {
			r.Key, r.Contacts, r.Local = key, contacts, true
		}
		return nil
	})
}

// SetContacts has a revision of an account's contacts confirmed. A higher one stands.
func (m *Machine) SetContacts(id string, contacts []string, revision uint64) (Ticket, error) {
	return m.propose(id, func(r *Record) error {
		r.Contacts, r.Revision = contacts, revision
		return nil
	})
}

// End takes a key's last word, which has passed [ReadEnd], and has it confirmed. It refuses one
// that contradicts an earlier, since that would close the account, or that names a key in use.
//
// It is stored here only once a peer has answered. One that nobody else had would come back
// with this operator after a crash, when the owner has made another.
func (m *Machine) End(thumbprint string, e End) (Ticket, error) {
	r, err := m.record(thumbprint)
	if err != nil {
		return 0, err
	}
	if r.hasEnd(e.Next) {
		return m.Confirm(thumbprint)
	}
	if err := m.checkEnd(r, e); err != nil {
		return 0, err
	}
	claim, err := m.claim(e)
	if err != nil {
		return 0, err
	}
	r.Ends = []End{e}
	waiting := m.begin(r)
	waiting.unstored, waiting.claim = true, claim
	return waiting.Ticket, nil
}

func (m *Machine) checkEnd(r Record, e End) error {
	taken := false
	for _, open := range m.rounds {
		if other := &open.Record; open.unstored && other.ID == r.ID && !other.hasEnd(e.Next) {
			r.Ends = other.Ends
		}
	}
	if id, err := request.Thumbprint(e.Next); err == nil {
		next, err := m.record(id)
		if err != nil {
			return err
		}
		taken = next.Key != nil
	}
	switch {
	case r.hasEnd(nil) || r.Closed:
		return ErrDeactivated
	case len(r.Ends) > 0:
		return ErrReplaced
	case taken:
		return ErrTaken
	case r.Key == nil:
		return errUnproved
	case m.isSpent(m.Self, offered):
		return ErrFull
	}
	return nil
}

// Confirm has a quorum keep what this operator knows of a key, which may be
// nothing, and learns what they know.
func (m *Machine) Confirm(thumbprint string) (Ticket, error) {
	return m.propose(thumbprint, func(*Record) error { return nil })
}

// Ask learns what a quorum knows of a key. It offers nothing, so it costs this operator
// none of its budget at its peers.
func (m *Machine) Ask(thumbprint string) (Ticket, error) {
	return m.begin(Record{ID: thumbprint}).Ticket, nil
}

// Recall is Ask, but fails unless a quorum has the key, and its end, as this operator does.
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

func (m *Machine) propose(id string, change func(*Record) error) (Ticket, error) {
	r, err := m.record(id)
	if err == nil {
		err = change(&r)
	}
	if err == nil {
		err = m.merge(m.Self, offered, r)
	}
	if errors.Is(err, errOverBudget) {
		return 0, ErrFull
	} else if err != nil {
		return 0, err
	}
	return m.begin(r).Ticket, nil
}

// Receive takes a message from a peer.
func (m *Machine) Receive(from int, message Message) {
	switch message := message.(type) {
	case Offer:
		m.offers[from]++
		if m.offers[from] > maxOffers || m.registersReserved(message.Record) || m.merge(from, offered, message.Record) != nil {
			return
		}
		m.answerOffer(from, message)
	case Kept:
		m.copier.unanswered[from] = 0
		m.answered(from, message.Ticket)
		m.takeKept(from, message)
	case Claim:
		if m.offers[from]++; m.offers[from] > maxOffers {
			return
		}
		if given, err := m.promise(from, message.Signed); err == nil {
			m.send(from, Promise{message.Ticket, given})
		}
	case Promise:
		m.copier.unanswered[from] = 0
		m.answered(from, message.Ticket)
		m.takePromise(from, message)
	case Pull:
		m.copier.asked[Source{from, message.Feed}] = message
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
	m.seekBackers()
	m.rounds = slices.DeleteFunc(m.rounds, m.review)
	m.sendOffers()
	clear(m.offers[:])
	m.answerPulls()
	m.pullIfDue()
	m.pullMissed()
	m.renewLease()

	out := m.out
	for _, id := range slices.Sorted(maps.Keys(m.changed)) {
		out.Records = append(out.Records, m.changed[id])
	}
	out.Recovered, out.Copied, out.Wait = m.recovered(), m.copied(), m.copier.due-m.now
	out.Silent, out.Behind = m.silent(), len(m.rounds) > maxUnanswered
	if m.copier.missed != 0 {
		out.Wait = min(out.Wait, m.copier.missedDue-m.now)
	}
	if out.Lease = m.leaseEnd(); m.now < m.lease.wanted {
		out.Wait = min(out.Wait, m.lease.due-m.now)
	}
	if len(m.rounds) > 0 {
		out.Wait = min(out.Wait, repeatEvery)
	}
	m.out, m.writing, m.changed = Ready{}, m.changed, map[string]Record{}
	return out
}

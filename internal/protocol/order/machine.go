package order

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// reviewEvery is how often the machine looks at all that is waiting.
const reviewEvery = 250 * time.Millisecond

// Storage has the orders of all earlier [Ready] values.
type Storage interface {
	// Order returns the newest version of an order, or [ErrUnknown].
	Order(id mtc.Hash) (*Order, error)
}

// A Log has the published windows. Its methods are those of logstore.Store.
type Log interface {
	Latest() *window.Signed
	Window(n uint64) (*window.Signed, error)
}

// NextBatch returns the number of the first batch that is not published.
func NextBatch(log Log) uint64 {
	if newest := log.Latest(); newest != nil {
		return newest.Number + 1
	}
	return 0
}

// MayBeInOpenBatch reports whether a certificate with an index may exist although no window has it
// yet, as it does if the batch after the newest window is instant. That window may be nil.
func MayBeInOpenBatch(p *policy.Policy, newest *window.Signed, index uint64) bool {
	var next, size uint64
	if newest != nil {
		next, size = newest.Number+1, newest.Size
	}
	return newest.Newest(p).At(next).Instant && index >= mtc.DenseStart(size)
}

// Config is what a Machine works with. It only reads through the interfaces.
type Config struct {
	Policy *policy.Policy
	Self   int
	// Life is random, and differs at each start.
	Life uint64
	// Secret is known to this operator alone, and does not change when its disk is lost.
	Secret [32]byte
	// Timeout is the validator's. See [ChallengeTime].
	Timeout time.Duration

	// Commits is that of the last [Ready] which had any, if that is on the disk.
	Commits Commits
	Keys    Keys

	Storage  Storage
	Log      Log
	Accounts account.Keeper
	// Up returns the operators that the slicer has heard from lately.
	Up func() policy.Set
	// Doubted returns those that are not signing, or have lately passed a request and then withheld their yes.
	Doubted func() policy.Set
	// Busy reports whether the operators have lately had more to check than they could.
	Busy func() bool
}

// Ready is what the machine wants done. Orders and Commits must be on disk, in one atomic write, before the rest is
// acted on, and before the next call of [Machine.Ready].
type Ready struct {
	Orders  []*Order
	Commits *Commits // nil if there is nothing to store
	// WasRestored says that this front door has just found its disk old or empty, and has forgotten its earlier orders.
	WasRestored bool

	Send []Addressed
	// Checks are challenges to try. The result of each goes to [Machine.Checked].
	Checks []Check
	// Concluded are the challenges on which this front door has just decided.
	Concluded []Conclusion
	// Sought answer calls of [Machine.Seek].
	Sought []Sought
	// Passed has news of operators that passed an order after it was finalized.
	Passed []Passing
	// Lag is for [line.Orders.Lag].
	Lag int

	// Wait is the longest time until the next Tick.
	Wait time.Duration
	// Err is the first failure to read an order. Its event was dropped or refused.
	Err error
}

// Addressed is a message for one peer. Delivery is best effort.
type Addressed struct {
	To      int
	Message Message
}

// A Machine is one operator's part in ACME orders. It is for one goroutine at a time.
type Machine struct {
	Config
	clock    time.Time     // may be wrong, and may jump
	now      time.Duration // does neither
	reviewed time.Duration
	// members are the operators in force, and lasting those of them that are so in the next batch
	// too. serving is either: those who would endorse a request that is made now.
	members, lasting, serving policy.Set

	anchors [8]anchor // by n, modulo the length; they save reading a window for each order
	mac     hash.Hash // under Secret

	out Ready
	// changed has the orders in out.Orders, and writing those of the last Ready.
	changed, writing map[mtc.Hash]revision

	door       door
	pace       pace
	responder  responder
	keptOrders keptOrders
	seeks      []*seek // oldest first
	numbering  numbering
	numbered   uint64                      // the last search
	questions  [policy.MaxOperator + 1]int // by peer, since the last Ready
}

// New returns a machine that has just started. The challenges that were in progress wait for
// [Machine.Turn].
func New(c Config) *Machine {
	m := &Machine{
		Config: c, numbered: c.Life, mac: hmac.New(sha256.New, c.Secret[:]), changed: map[mtc.Hash]revision{},
		door:       door{byOrder: map[mtc.Hash]*siblings{}, spareSearchOf: map[mtc.Hash]*spareSearch{}},
		numbering:  newNumbering(c.Commits),
		keptOrders: keptOrders{byOrder: map[mtc.Hash]seal.KeptOrder{}},
		responder:  responder{trials: map[mtc.Hash]*trial{}},
	}
	m.followPolicy()
	return m
}

// Tick gives the time, by the operator's clock and since the machine was made.
// It comes before any other event.
func (m *Machine) Tick(clock time.Time, uptime time.Duration) {
	if stall := uptime - m.now - answerGrace; stall > 0 {
		m.discount(stall)
	}
	m.clock, m.now = clock, uptime
	if m.now-m.reviewed >= reviewEvery {
		m.followPolicy()
	}
}

// review looks at all that is waiting. There may be 100,000 inquiries, so it reads no
// order for one that goes on waiting.
func (m *Machine) review() {
	m.reviewed = m.now
	m.reviewPace()
	m.reviewSpareSearches()
	m.reviewInquiries()
	m.reviewOutboxes()
	m.reviewSeeks()
}

// followPolicy keeps Policy at the newest that the log has.
func (m *Machine) followPolicy() {
	next := NextBatch(m.Log)
	m.Policy = m.Log.Latest().Newest(m.Policy)
	m.members = m.Policy.At(next).Members()
	m.lasting = m.members & m.Policy.At(next+1).Members()
	if m.serving = m.members; !m.clock.Before(m.Policy.Close(next)) {
		m.serving = m.lasting
	}
}

// Receive takes a message from a peer.
func (m *Machine) Receive(from int, message Message) {
	switch message.(type) {
	case Seek, Announce, Recall: // One that has left, or has yet to join, may still have owners' orders.
	default:
		if !m.members.Has(from) {
			return
		}
	}
	switch message := message.(type) {
	case Ask:
		m.consider(from, message)
	case Answer:
		m.hear(from, message)
	case Postponed:
		m.hearPostponed(from, message.Authz)
	case Announce:
		m.hearAnnounce(from, message)
	case Stored:
		m.hearStored(from, message)
	case Recall:
		if m.mayAsk(from, 1) {
			m.send(from, Recalled{message.Life, m.numbering.Highest})
		}
	case Recalled:
		m.hearRecalled(from, message)
	case Mark:
		m.send(from, Marked(message))
	case Marked:
		m.hearMark(from, message)
	case Seek:
		if m.mayAsk(from, 1) {
			m.answerSeek(from, message)
		}
	case Kept:
		if i, open := m.findSeek(message.Number); open {
			m.seeks[i].passes[from] = message.Passes
		}
	case Found:
		m.weigh(from, message)
	}
}

// mostQuestions bounds a peer's questions for each Ready, since an answer can be far larger. A signature to check counts as signatureCost.
const mostQuestions, signatureCost = 256, 64

func (m *Machine) mayAsk(from, cost int) bool {
	m.questions[from] += cost
	return m.questions[from] <= mostQuestions
}

// Ready returns what the events since the last call have led to.
func (m *Machine) Ready() Ready {
	if m.now-m.reviewed >= reviewEvery {
		m.review()
	}
	m.sendQueued()
	m.numberCommit()
	clear(m.questions[:])
	out := m.out
	out.Wait = m.Policy.Period
	if len(m.door.inquiries)+len(m.door.spareSearches)+m.door.lag+len(m.seeks) > 0 || m.numbering.awaitsPeers() {
		out.Wait = m.reviewed + reviewEvery - m.now
	}
	m.out = Ready{Orders: roomFor(out.Orders), Send: roomFor(out.Send)}
	m.writing, m.changed = m.changed, make(map[mtc.Hash]revision, len(m.changed))
	return out
}

// TakeChecks returns those of the next Ready at once, since they need no disk.
func (m *Machine) TakeChecks() (checks []Check) {
	checks, m.out.Checks = m.out.Checks, nil
	return checks
}

// HasNews reports whether the messages since the last Ready call for another before its Wait is over.
func (m *Machine) HasNews() bool {
	return len(m.out.Orders)+len(m.out.Send)+len(m.out.Sought) > 0 || m.numbering.awaited ||
		slices.ContainsFunc(m.door.outboxes[:], func(b outbox) bool { return len(b.queued) > 0 })
}

// IsStored reports whether the last Ready but one, or an earlier one, had the newest version of an order.
func (m *Machine) IsStored(id mtc.Hash) bool {
	return m.changed[id].Order == nil && m.writing[id].Order == nil
}

// roomFor returns an empty list that will rarely have to grow, if the load stays as it is.
func roomFor[T any](last []T) []T { return make([]T, 0, len(last)*5/4) }

// send delivers a message to this operator at once.
func (m *Machine) send(to int, message Message) {
	if to == m.Self {
		m.Receive(to, message)
		return
	}
	m.out.Send = append(m.out.Send, Addressed{to, message})
}

// order returns the newest version of an order, which the caller must not change.
func (m *Machine) order(id mtc.Hash) (*Order, error) {
	if o := cmp.Or(m.changed[id].Order, m.writing[id].Order); o != nil {
		return m.Remembered(o), nil
	}
	o, err := m.Storage.Order(id)
	if !errors.Is(err, ErrUnknown) {
		m.out.Err = cmp.Or(m.out.Err, err)
	}
	return m.Remembered(o), err
}

// ownOrder is order for one that this front door has placed. If that was cleared or lost,
// the operator may have stored it again as a responder, with no authorizations.
func (m *Machine) ownOrder(id mtc.Hash) (*Order, error) {
	o, err := m.order(id)
	if err == nil && !o.IsOwn() {
		return nil, ErrUnknown
	}
	return o, err
}

// orderOrNew is order for one that need not exist yet.
func (m *Machine) orderOrNew(id mtc.Hash, t Terms) (*Order, error) {
	o, err := m.order(id)
	if errors.Is(err, ErrUnknown) {
		return newOrder(id, t), nil
	}
	return o, err
}

// A revision is the version of an order that the next Ready will store. It shares its lists with
// the one before until they change.
type revision struct {
	*Order
	ownsResults, ownsAuthzs bool
}

// edit returns that version. Its lists are changed only by the two methods that follow.
func (m *Machine) edit(o *Order) *Order {
	next := m.changed[o.ID].Order
	if next == nil {
		next = new(*o)
		m.changed[o.ID], m.out.Orders = revision{Order: next}, append(m.out.Orders, next)
	}
	return next
}

func (m *Machine) setResult(o *Order, name int, result Result) {
	m.edit(o)
	next := m.changed[o.ID]
	if !next.ownsResults {
		next.Results, next.ownsResults = slices.Clone(next.Results), true
		m.changed[o.ID] = next
	}
	next.Results[name] = result
}

func (m *Machine) setAuthz(o *Order, name int, a Authz) {
	m.edit(o)
	next := m.changed[o.ID]
	if !next.ownsAuthzs {
		next.Authzs, next.ownsAuthzs = slices.Clone(next.Authzs), true
		m.changed[o.ID] = next
	}
	if next.Authzs[name] = a; a.State > Valid {
		m.withhold(o.ID)
	}
}

// accountOf returns the account that a key has, or had, to judge a signer by. If its thumbprint is empty, the error says why it has none.
func (m *Machine) accountOf(key []byte, thumbprint, signer string) (account.Account, error) {
	if thumbprint == "" {
		_, err := request.Thumbprint(key)
		return account.Account{}, err
	}
	a, err := account.ForSigner(m.Accounts, thumbprint, signer)
	if err != nil {
		return a, errBehind
	}
	return a, nil
}

package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Open starts a node from its write-ahead log, which the caller must close.
// Nothing on a disk says that it is not an old copy, so the node then recovers
// from its peers before it holds, votes or signs.
func Open(c Config, fs wal.FS, clock time.Time) (*Node, *wal.Log, error) {
	var found inventory
	log, err := wal.Open(fs, found.add)
	if err != nil {
		return nil, nil, err
	}
	n := newNode(c, clock)
	n.restoring = true
	if err := n.restore(&found, log.Read); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	n.restoring = false
	n.Log.Info("restored", "batch", n.height.number, "parcels", len(n.parcels))
	return n, log, nil
}

// entry tags a message with its kind, so that a start can list it without reading it.
func entry(batch uint64, name mtc.Hash, raw []byte) wal.Entry {
	kind, _, _ := message.Split(raw) // It was framed or parsed here.
	return wal.Entry{Batch: batch, Key: name, Tag: uint8(kind), Data: raw}
}

// An inventory lists a log. Most of it is old lanes and parcels, which are not read.
type inventory struct {
	decided, published []byte      // the latest of each
	lanes              []wal.Entry // records and parcels
	statements         [][]byte    // of the agreement after decided
}

func (v *inventory) add(e wal.Entry, load func() ([]byte, error)) (err error) {
	var raw []byte
	switch message.Kind(e.Tag) {
	case message.Header, message.Page: // found by name
	case message.Parcel, message.Record:
		v.lanes = append(v.lanes, e)
	case message.Decided:
		v.decided, err = load()
		v.statements = nil
	case message.Window:
		v.published, err = load()
	case message.Report, message.Cut, message.Proposal, message.Votes:
		raw, err = load()
		v.statements = append(v.statements, raw)
	default:
		err = fmt.Errorf("a stored message is of kind %d, which this release does not store", e.Tag)
	}
	return err
}

type reader func(mtc.Hash) ([]byte, error)

func load(p *policy.Policy, read reader, name mtc.Hash) (*message.Message, error) {
	raw, err := read(name)
	if err != nil {
		return nil, err
	}
	return message.Parse(p, raw)
}

// loadAhead bounds the messages that are being loaded, or wait to be used.
const loadAhead = 64

// loadEach is load for many names. Reading and parsing run ahead on every core.
// Uses keep their order, on the caller's goroutine, and end at the first error.
func loadEach(p *policy.Policy, read reader, names []mtc.Hash, use func(*message.Message)) (first error) {
	ahead := make(chan func() (*message.Message, error), loadAhead)
	go func() {
		defer close(ahead)
		for _, name := range names {
			result := sync.OnceValues(func() (*message.Message, error) { return load(p, read, name) })
			ahead <- result
			go func() { _, _ = result() }()
		}
	}()
	for result := range ahead {
		m, err := result()
		if first = cmp.Or(first, err); first == nil {
			use(m)
		}
	}
	return first
}

func ignoreNotFound(err error) error {
	if errors.Is(err, wal.ErrNotFound) {
		return nil
	}
	return err
}

// restore feeds the log to the code that takes messages from peers.
func (n *Node) restore(found *inventory, read reader) error {
	if err := n.restoreHead(found, read); err != nil {
		return err
	}
	if err := n.restoreLanes(found.lanes, read); err != nil {
		return err
	}
	for _, raw := range found.statements {
		m, err := message.Parse(n.Policy, raw)
		if err != nil {
			return err
		}
		n.Receive(0, m)
	}
	return nil
}

// restoreLanes takes what is not below the floor in the order in which it came,
// so that the disk is read in one sweep. It then adds the older parcels that
// those lanes hold, or that the last batch has left over.
func (n *Node) restoreLanes(entries []wal.Entry, read reader) error {
	needed := map[mtc.Hash]bool{}
	if last := n.history.Last(); last != nil {
		for o := range last.Carried(n.Policy) {
			needed[o.Parcel] = true
		}
	}
	take := func(wanted func(wal.Entry) bool) error {
		var names []mtc.Hash
		for _, e := range entries {
			if wanted(e) {
				names = append(names, e.Key)
			}
		}
		return loadEach(n.Policy, read, names, func(m *message.Message) {
			if record, ok := m.Body.(*lane.Record); ok {
				for _, hold := range record.Holds {
					needed[hold.Name] = true
				}
			}
			n.Receive(0, m)
		})
	}
	if err := take(func(e wal.Entry) bool { return e.Batch >= n.floor() }); err != nil {
		return err
	}
	return take(func(e wal.Entry) bool { return e.Batch < n.floor() && needed[e.Key] })
}

func (n *Node) restoreHead(found *inventory, read reader) error {
	if found.decided == nil {
		return nil
	}
	m, err := message.Parse(n.Policy, found.decided)
	if err != nil {
		return err
	}
	decision := m.Body.(*message.Decision)
	name := decision.Window.Outcomes
	for range historyAfter(n.Policy, decision.Window.Number) {
		list, err := loadList(n.Policy, read, name)
		if err != nil {
			return fmt.Errorf("%w: outcome list %v: %w", wal.ErrDamaged, name, err)
		}
		n.history, name = append(n.history, list), list.Previous
	}
	slices.Reverse(n.history)
	n.decide(decision)
	if found.published == nil {
		return nil
	}
	if m, err = message.Parse(n.Policy, found.published); err != nil {
		return err
	}
	n.published = m.Body.(*window.Signed)
	n.signers, n.served = n.published.Signers(), n.head.Number
	n.receiveWindow(n.published)
	return nil
}

// historyAfter returns how many outcome lists are kept once a batch is decided.
func historyAfter(p *policy.Policy, batch uint64) int {
	return int(min(batch+1, uint64(tally.HistoryLength(p))))
}

func loadList(p *policy.Policy, read reader, name mtc.Hash) (*tally.List, error) {
	m, err := load(p, read, name)
	if err != nil {
		return nil, err
	}
	list := &tally.List{Header: *m.Body.(*tally.Header)}
	err = loadEach(p, read, list.PageNames, func(m *message.Message) { list.Pages = append(list.Pages, m.Body.(*tally.Page)) })
	if err != nil {
		return nil, err
	}
	return list, nil
}

// Seed writes to an empty log what a node would have stored had it adopted the
// given window. history is that window's outcome list and those before it.
func Seed(fs wal.FS, latest *window.Signed, history tally.History) error {
	log, err := wal.Open(fs, func(wal.Entry, func() ([]byte, error)) error {
		return errors.New("the write-ahead log is not empty")
	})
	if err != nil {
		return err
	}
	var entries []wal.Entry
	for _, list := range history {
		entries = append(entries, listEntries(list)...)
	}
	entries = append(entries,
		entry(latest.Number, mtc.Hash{}, message.Join(message.Decided, (&message.Decision{Window: latest.Window}).Marshal())),
		entry(latest.Number, mtc.Hash{}, message.Join(message.Window, latest.Marshal())))
	return errors.Join(log.Commit(entries), log.Close())
}

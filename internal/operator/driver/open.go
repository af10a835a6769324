package driver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Open starts a node from its write-ahead log, which the caller must close.
// Nothing on a disk says that it is not an old copy, so the node then recovers
// from its peers before it holds, votes or signs.
func Open(c node.Config, fs wal.FS, clock time.Time) (*node.Node, *wal.Log, error) {
	var found inventory
	log, err := wal.Open(fs, found.add)
	if err != nil {
		return nil, nil, err
	}
	n, err := found.restore(c, clock, log.Read)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return n, log, nil
}

// An inventory lists a log. Most of it is old lanes and parcels, which are not read.
type inventory struct {
	decided, published []byte      // the latest of each
	lanes              []wal.Entry // records and parcels
	statements         [][]byte    // of the agreement after decided
	waited             message.Wait
}

func (v *inventory) add(e wal.Entry, load func() ([]byte, error)) (err error) {
	var raw []byte
	switch message.Kind(e.Tag) {
	case message.Header, message.Page: // found by name
		if e.Key == (mtc.Hash{}) { // See tagOf.
			if raw, err = load(); err == nil {
				v.waited, err = message.ParseWait(raw)
			}
		}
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

// load returns nil for a parcel whose sender p does not know. Earlier releases stored a
// newcomer's before the decision that admits it. If a lane holds it, it is fetched again.
func load(p *policy.Policy, read reader, name mtc.Hash) (*message.Message, error) {
	raw, err := read(name)
	if err != nil {
		return nil, err
	}
	m, err := message.Parse(p, raw)
	if kind, _, _ := message.Split(raw); kind == message.Parcel && errors.Is(err, wire.ErrUnknownOperator) {
		return nil, nil
	}
	return m, err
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
		first = cmp.Or(first, err)
		if first == nil && m != nil {
			use(m)
		}
	}
	return first
}

func (v *inventory) restore(c node.Config, clock time.Time, read reader) (*node.Node, error) {
	saved, err := v.saved(c.Policy, read)
	if err != nil {
		return nil, err
	}
	p := c.Policy
	if saved.Decision != nil {
		if p, err = Newer(p, saved.Decision.Policy); err != nil {
			return nil, err
		}
	}
	return node.Restore(c, clock, saved, func(floor uint64, add func(*message.Message)) error {
		if err := v.replayLanes(p, read, saved.History.Last(), floor, add); err != nil {
			return err
		}
		for _, raw := range v.statements {
			m, err := message.Parse(p, raw)
			if err != nil {
				return err
			}
			add(m)
		}
		return nil
	})
}

// Newer returns the later of two policies, if one is an amended form of the other.
func Newer(p, q *policy.Policy) (*policy.Policy, error) {
	switch {
	case p.Extends(q):
		return p, nil
	case q.Extends(p):
		return q, nil
	}
	return nil, fmt.Errorf("policies %v and %v have different histories of amendments", p.RevisionHash(), q.RevisionHash())
}

// replayLanes takes what is not below the floor in the order in which it came,
// so that the disk is read in one sweep. It then adds the older parcels that
// those lanes hold, or that the last batch has left over.
func (v *inventory) replayLanes(p *policy.Policy, read reader, last *tally.List, floor uint64, add func(*message.Message)) error {
	needed := map[mtc.Hash]bool{}
	if last != nil {
		for o := range last.Carried(p) {
			needed[o.Parcel] = true
		}
	}
	take := func(wanted func(wal.Entry) bool) error {
		var names []mtc.Hash
		for _, e := range v.lanes {
			if wanted(e) {
				names = append(names, e.Key)
			}
		}
		return loadEach(p, read, names, func(m *message.Message) {
			if record, ok := m.Body.(*lane.Record); ok {
				for _, hold := range record.Holds {
					needed[hold.Name] = true
				}
			}
			add(m)
		})
	}
	if err := take(func(e wal.Entry) bool { return e.Batch >= floor }); err != nil {
		return err
	}
	return take(func(e wal.Entry) bool { return e.Batch < floor && needed[e.Key] })
}

func (v *inventory) saved(p *policy.Policy, read reader) (saved node.Saved, _ error) {
	saved.Waited = v.waited
	if v.decided == nil {
		return saved, nil
	}
	m, err := message.Parse(p, v.decided)
	if err != nil {
		return saved, err
	}
	saved.Decision = m.Body.(*message.Decision)
	p, name := saved.Decision.Policy, saved.Decision.Window.Outcomes
	for range tally.HistoryLength(p, saved.Decision.Window.Number) {
		list, err := loadList(p, read, name, saved.History == nil)
		if _, ofSystem := errors.AsType[syscall.Errno](err); ofSystem { // which says nothing of the data
			return saved, err
		} else if err != nil {
			return saved, fmt.Errorf("%w: outcome list %v: %w", wal.ErrDamaged, name, err)
		}
		saved.History, name = append(saved.History, list), list.Previous
	}
	slices.Reverse(saved.History)
	if v.published == nil {
		return saved, nil
	}
	m, err = message.Parse(p, v.published)
	if err == nil {
		saved.Published = m.Body.(*window.Signed)
	}
	return saved, err
}

func loadList(p *policy.Policy, read reader, name mtc.Hash, last bool) (*tally.List, error) {
	m, err := load(p, read, name)
	if err != nil {
		return nil, err
	}
	list := &tally.List{Header: *m.Body.(*tally.Header)}
	err = loadEach(p, read, list.PageNames, func(m *message.Message) {
		list.Pages = append(list.Pages, m.Body.(*tally.Page).Abridged(p, last))
	})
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
	var writes []node.Write
	for _, list := range history {
		writes = append(writes, node.ListWrites(list)...)
	}
	writes = append(writes,
		node.Write{Batch: latest.Number, Raw: message.Join(message.Decided, (&message.Decision{Window: latest.Window}).Marshal())},
		node.Write{Batch: latest.Number, Raw: message.Join(message.Window, latest.Marshal())})
	return errors.Join(log.Commit(entries(writes)), log.Close())
}

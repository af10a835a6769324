package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/internal/tally"
	"github.com/lantern-trust/lantern/internal/wal"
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
	return n, log, nil
}

// An inventory lists a log. Most of it is old parcels, which are left on disk.
type inventory struct {
	decided, published wal.Entry   // the latest of each
	parcels            []wal.Entry // without their data
	records            []wal.Entry // likewise
	statements         []wal.Entry // of the agreement after decided
}

func (v *inventory) add(e wal.Entry) error {
	kind, _, err := message.Split(e.Data)
	switch kind {
	case message.Parcel:
		v.parcels = append(v.parcels, wal.Entry{Batch: e.Batch, Key: e.Key})
	case message.Record:
		v.records = append(v.records, wal.Entry{Batch: e.Batch, Key: e.Key})
	case message.Decided:
		v.decided, v.statements = e, nil
	case message.Window:
		v.published = e
	case message.Report, message.Cut, message.Proposal, message.Votes:
		v.statements = append(v.statements, e)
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

// loadAhead bounds the messages that are parsed and not yet used.
const loadAhead = 256

// loadEach is load for many names. Parsing is most of a restart, so it takes
// every core. Reads and uses keep their order, on the caller's goroutine.
func loadEach(p *policy.Policy, read reader, names []mtc.Hash, use func(*message.Message)) error {
	for chunk := range slices.Chunk(names, loadAhead) {
		var parsing errgroup.Group
		messages := make([]*message.Message, len(chunk))
		for i, name := range chunk {
			raw, err := read(name)
			if err != nil {
				return errors.Join(err, parsing.Wait())
			}
			parsing.Go(func() (err error) {
				messages[i], err = message.Parse(p, raw)
				return err
			})
		}
		if err := parsing.Wait(); err != nil {
			return err
		}
		for _, m := range messages {
			use(m)
		}
	}
	return nil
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
	needed := map[mtc.Hash]bool{}
	if last := n.history.Last(); last != nil {
		for o := range last.Carried(n.Policy) {
			needed[o.Parcel] = true
		}
	}
	// Records come first, since they say which of the older parcels are needed.
	for _, entries := range [][]wal.Entry{found.records, found.parcels} {
		var names []mtc.Hash
		for _, e := range entries {
			if e.Batch >= n.floor() || needed[e.Key] {
				names = append(names, e.Key)
			}
		}
		err := loadEach(n.Policy, read, names, func(m *message.Message) {
			if record, ok := m.Body.(*lane.Record); ok {
				for _, hold := range record.Holds {
					needed[hold.Name] = true
				}
			}
			n.Receive(0, m)
		})
		if err != nil {
			return err
		}
	}
	for _, e := range found.statements {
		m, err := message.Parse(n.Policy, e.Data)
		if err != nil {
			return err
		}
		n.Receive(0, m)
	}
	return nil
}

func (n *Node) restoreHead(found *inventory, read reader) error {
	if found.decided.Data == nil {
		return nil
	}
	m, err := message.Parse(n.Policy, found.decided.Data)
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
	if found.published.Data == nil {
		return nil
	}
	if m, err = message.Parse(n.Policy, found.published.Data); err != nil {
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
	log, err := wal.Open(fs, func(wal.Entry) error { return errors.New("the write-ahead log is not empty") })
	if err != nil {
		return err
	}
	var entries []wal.Entry
	for _, list := range history {
		entries = append(entries, listEntries(list)...)
	}
	entries = append(entries,
		wal.Entry{Batch: latest.Number, Data: message.Join(message.Decided, (&message.Decision{Window: latest.Window}).Marshal())},
		wal.Entry{Batch: latest.Number, Data: message.Join(message.Window, latest.Marshal())})
	return errors.Join(log.Commit(entries), log.Close())
}

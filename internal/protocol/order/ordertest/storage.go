package ordertest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A Log is an [order.Log] of windows that have only a number and a predecessor.
type Log struct {
	// Signing are the operators that have signed every batch.

	windows []*window.Signed
}

// Publish adds a window.
func (l *Log) Publish() {
	w := &window.Window{Number: uint64(len(l.windows))}
	if w.Number > 0 {
		w.Previous = sha256.Sum256(fmt.Append(nil, "window", w.Number-1))
	}
	l.windows = append(l.windows, &window.Signed{Window: w})
}

func (l *Log) Latest() *window.Signed {
	w, _ := l.Window(uint64(len(l.windows) - 1))
	return w
}

func (l *Log) Window(n uint64) (*window.Signed, error) {
	if n >= uint64(len(l.windows)) {
		return nil, errors.New("no such window")
	}
	return l.windows[n], nil
}

// Orders is an [order.Storage].
type Orders map[mtc.Hash]*order.Order

func (s Orders) Order(id mtc.Hash) (*order.Order, error) {
	if s[id] == nil {
		return nil, order.ErrUnknown
	}
	return s[id], nil
}

// Accounts is an [account.Storage]. The zero value is empty.
type Accounts struct {
	records map[string]account.Record
	cursors map[int]account.Cursor
	feed    []change
}

type change struct {
	life uint64
	id   string
}

// Clone returns a backup.
func (s *Accounts) Clone() *Accounts {
	return &Accounts{maps.Clone(s.records), maps.Clone(s.cursors), slices.Clone(s.feed)}
}

// Commit stores what a Ready holds, in the given life of its operator.
func (s *Accounts) Commit(life uint64, ready account.Ready) {
	if s.records == nil {
		s.records, s.cursors = map[string]account.Record{}, map[int]account.Cursor{}
	}
	for _, r := range ready.Records {
		s.records[r.ID], s.feed = r, append(s.feed, change{life, r.ID})
	}
	maps.Copy(s.cursors, ready.Cursors)
}

func (s *Accounts) Record(id string) (account.Record, error) {
	r := s.records[id]
	r.ID = id
	return r, nil
}

func (s *Accounts) Cursor(peer int) (account.Cursor, error) { return s.cursors[peer], nil }

func (s *Accounts) Changes(after account.Cursor) (records []account.Record, at account.Cursor, _ error) {
	if n := after.Change; n > 0 && n <= uint64(len(s.feed)) && s.feed[n-1].life == after.Life {
		at = after
	}
	for _, c := range s.feed[at.Change:min(uint64(len(s.feed)), at.Change+account.PageRecords)] {
		records, at = append(records, s.records[c.id]), account.Cursor{Change: at.Change + 1, Life: c.life}
	}
	return records, at, nil
}

// A Keeper is an [account.Keeper] that is current unless it is told otherwise.
type Keeper struct {
	*Accounts
	*endingtest.Table
	Behind bool
}

// NewKeeper returns one that knows of no key.
func NewKeeper() *Keeper { return &Keeper{Accounts: new(Accounts), Table: endingtest.New()} }

func (k *Keeper) IsCurrent() bool { return !k.Behind }

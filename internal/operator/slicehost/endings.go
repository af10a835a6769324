package slicehost

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
)

// endingStore is the [ending.Store].
type endingStore struct{ db *kv.DB }

func (s endingStore) Get(key string) ([]byte, error) {
	value, err := s.db.Get([]byte(key))
	return value, asEndingsError(err)
}

func (s endingStore) Put(values map[string][]byte) error {
	var b kv.Batch
	for key, value := range values {
		b.Set([]byte(key), value)
	}
	return asEndingsError(s.db.Commit(&b))
}

// asEndingsError keeps damage to the endings from being taken for that of another store.
func asEndingsError(err error) error {
	if errors.Is(err, wal.ErrDamaged) {
		return fmt.Errorf("%w: %s", ending.ErrDamaged, err.Error())
	}
	return err
}

func (h *Host) openEndings() (err error) {
	mended := func(damage error) {
		h.config.Logger.Warn("repaired a file of the endings from its twin", "error", damage)
	}
	if h.endingsDB, err = kv.Open(h.config.Disk, h.config.Dir.Endings, mended); err != nil {
		return asEndingsError(err)
	}
	h.endings, err = ending.Open(h.store.Policy(), endingStore{h.endingsDB})
	return err
}

// EndingsIn returns the endings that a table on disk has, for a reader outside the operator.
func EndingsIn(p *policy.Policy, db *kv.DB) (ending.Table, error) {
	l, err := ending.Open(p, endingStore{db})
	if err != nil {
		return nil, err
	}
	return l.At(max(l.Whole(), l.Gap().To.Count)), nil
}

// Endings returns the endings of every slice that the stores have, and perhaps of later ones. If it cannot
// tell, a look-up fails with [ending.ErrNotCopied]. One that meets damage also ends Run, which has them copied again.
func (h *Host) Endings() ending.Table {
	return watchedTable{h, h.endings.At(max(h.View().Endings.Count, h.lackingEndings, h.endings.Whole()))}
}

type watchedTable struct {
	host  *Host
	table ending.Table
}

func (t watchedTable) Ended(thumbprint string) (*ending.Ending, error) {
	return t.watch(t.table.Ended(thumbprint))
}

func (t watchedTable) Took(thumbprint string) (*ending.Ending, error) {
	return t.watch(t.table.Took(thumbprint))
}

func (t watchedTable) watch(e *ending.Ending, err error) (*ending.Ending, error) {
	if errors.Is(err, ending.ErrDamaged) {
		t.host.end(err)
	}
	if err != nil && !errors.Is(err, ending.ErrNotCopied) {
		err = fmt.Errorf("%w: %w", ending.ErrNotCopied, err)
	}
	return e, err
}

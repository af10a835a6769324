package scenario

import (
	"errors"
	"fmt"
)

// Revocation is one [[revocation]] table. All of it is sent a quarter of the way
// through Batch.
type Revocation struct {
	Batch uint64 `toml:"batch"`

	// These count certificates, the first that the load got, by who
	// revokes them. Compromised ones have their keys listed. Strangers must fail.
	ByAccount   int `toml:"by_account"`
	ByKey       int `toml:"by_key"`
	Compromised int `toml:"compromised"`
	Strangers   int `toml:"strangers"`

	// These count what the first five operators decide to revoke from the history.
	Scattered int `toml:"scattered"`
	Batches   int `toml:"batches"`
}

// Owners returns how many of the load's certificates v needs.
func (v Revocation) Owners() int { return v.ByAccount + v.ByKey + v.Compromised + v.Strangers }

func (s *Scenario) checkRevocations() error {
	for i, v := range s.Revocations {
		var err error
		switch history := int(s.Consortium.History) - s.Load.Batches - 2; {
		case min(v.ByAccount, v.ByKey, v.Compromised, v.Strangers, v.Scattered, v.Batches) < 0 || v.Owners()+v.Scattered+v.Batches == 0:
			err = errors.New("it must revoke something, and no count can be negative")
		case v.Batch >= uint64(s.Load.Batches) || v.Owners() > 0 && v.Batch < 2:
			err = fmt.Errorf("batch must be below %d, and for owners at least 2", s.Load.Batches)
		case v.Scattered+v.Batches > 0 && (v.Batches >= history || v.Scattered > (history-v.Batches)*s.Consortium.HistoryEntries/2):
			err = errors.New("scattered and batches need a history that outlasts the run, with twice as many entries")
		}
		if err != nil {
			return fmt.Errorf("[[revocation]] %d: %w", i+1, err)
		}
	}
	return nil
}

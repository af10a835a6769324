package operator

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/storage/accountstore"
)

// A shortage is how short of disk an operator is.
type shortage int32

const (
	roomy shortage = iota
	// short is when the front doors' shares are a small part of the usual ones, and far fewer accounts are stored.
	short
	// nearlyFull is when the operator takes only revocations. What is left holds the
	// work that it has promised, and months of empty batches and revocations.
	nearlyFull
)

// endless is more than any door's share needs. It is what a disk has that cannot be measured.
const endless = 1 << 50

func keptFree(size uint64) uint64 { return min(size/20, 3<<30) }

// accountRoom is the size beyond which the store of accounts grows slowly: about 48 million of them,
// or more on a disk that is larger than the recommended one.
func accountRoom(size uint64) uint64 { return max(24e9, size/15) }

func shortageOf(free, size uint64) shortage {
	switch {
	case free < keptFree(size):
		return nearlyFull
	case free < min(size/10, 8<<30):
		return short
	}
	return roomy
}

// A space watches the data directory's disk. It is safe for concurrent use.
type space struct {
	measure func() (free, size uint64, err error)
	log     *slog.Logger
	level   atomic.Int32
	spare   atomic.Pointer[int] // nil until it has been measured

	acme         string // the folder that has the accounts
	manyAccounts atomic.Bool
}

// look measures the disk afresh. If it cannot, what was known stands.
func (s *space) look() shortage {
	if free, size, err := s.measure(); err == nil && size > 0 {
		s.spare.Store(new(int(min(free-min(free, keptFree(size)), endless))))
		s.manyAccounts.Store(accountstore.Size(s.acme) > accountRoom(size))
		if now := shortageOf(free, size); s.level.Swap(int32(now)) != int32(now) && now != roomy {
			s.log.Warn(s.problem(now).Error(), "free_mib", free>>20)
		}
	}
	return s.shortage()
}

func (s *space) shortage() shortage { return shortage(s.level.Load()) }

// Spare returns the bytes that can be used before the disk is nearly full.
func (s *space) Spare() int { return *cmp.Or(s.spare.Load(), new(endless)) }

// Err says, for anyone to read, what the operator has given up for want of disk, or returns nil.
func (s *space) Err() error { return s.problem(s.shortage()) }

func (*space) problem(level shortage) error {
	switch level {
	case short:
		return errors.New("short of disk: it takes less from large senders")
	case nearlyFull:
		return errors.New("short of disk: it signs and revokes, and takes no new certificates")
	}
	return nil
}

// Full reports whether the operator takes only revocations.
func (s *space) Full() bool { return s.shortage() == nearlyFull }

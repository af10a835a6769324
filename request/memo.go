package request

import (
	"encoding/binary"
	"sync"

	"github.com/lantern-trust/lantern/mtc"
)

// goodSignatures has recent signatures that cover several requests. A front door's
// line lets accounts take turns, and so deals such requests out over many parcels.
var goodSignatures memo

// A memo remembers some of the checks that have passed, in 2 MiB. To forget one costs
// only that check again. It is safe for concurrent use.
type memo struct {
	mu     sync.Mutex
	passed [1 << 16]mtc.Hash
}

// once makes a check, unless one with this fingerprint, a SHA-256 hash, has lately passed.
func (m *memo) once(fingerprint mtc.Hash, check func() error) error {
	place := &m.passed[binary.BigEndian.Uint16(fingerprint[:])]
	m.mu.Lock()
	known := *place == fingerprint
	m.mu.Unlock()
	if known {
		return nil
	}
	if err := check(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	*place = fingerprint
	return nil
}

package acme

import (
	"crypto/rand"
	"errors"
	"sync"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
)

// An order's salt is
//
//	n(8) hash(32) random(16)
//
// where hash is that of window n-1, or zero if n is, and the order's batch
// is at most n+1. Nobody knows a window's hash before it is decided, so the
// order is no older than that window. A batch number alone would let a front
// door have an owner answer and sign an order that is dated years ahead, and
// use it when the domain has been sold.
const saltRandom = 16

var (
	errStaleAnchor = errors.New("the order names no recent window")
	errWrongAnchor = errors.New("the order names a window that was never published")
	// errBehind is this operator's shortcoming, and says nothing of the order.
	errBehind = errors.New("this operator does not have the window that the order names")
)

// anchors makes and checks salts. It is safe for concurrent use.
type anchors struct {
	log Log

	mu sync.Mutex
	// hashes saves reading a window for each order. It is by n, modulo its length.
	hashes [8]anchor
}

type anchor struct {
	n    uint64
	hash mtc.Hash
}

// next returns the batch and the salt of a new order. Neither depends on this
// operator's clock. The salt names the window before the newest, which every
// working operator has by now.
func (a *anchors) next() (batch uint64, salt wire.Writer) {
	var at anchor
	if newest := a.log.Latest(); newest != nil {
		at, batch = anchor{newest.Number, newest.Previous}, newest.Number+1
	}
	salt.U64(at.n)
	salt.Hash(at.hash)
	var random [saltRandom]byte
	rand.Read(random[:])
	return batch, append(salt, random[:]...)
}

// check reports whether an order can have been made no earlier than it says.
func (a *anchors) check(t *order.Terms) error {
	r := wire.NewReader(t.Salt)
	claimed := anchor{r.Batch(), r.Hash()}
	if r.Raw(saltRandom); r.Done() != nil || t.Batch > claimed.n+1 {
		return errStaleAnchor
	}
	hash, ok := a.hashBefore(claimed.n)
	switch {
	case !ok:
		return errBehind
	case hash != claimed.hash:
		return errWrongAnchor
	}
	return nil
}

// hashBefore returns the hash of window n-1. An operator that has just
// recovered may have only window n.
func (a *anchors) hashBefore(n uint64) (mtc.Hash, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n == 0 {
		return mtc.Hash{}, true
	}
	known := &a.hashes[n%uint64(len(a.hashes))]
	if known.n == n {
		return known.hash, true
	}
	if w, err := a.log.Window(n); err == nil {
		*known = anchor{n, w.Previous}
	} else if w, err := a.log.Window(n - 1); err == nil {
		*known = anchor{n, w.Hash()}
	}
	return known.hash, known.n == n
}

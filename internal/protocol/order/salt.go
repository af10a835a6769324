package order

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An order's salt is
//
//	n(8) hash(32) random(16) door(1) compact(1) replaces
//
// where hash is that of window n-1, or zero if n is, and the order's batch
// is at most n+1. Nobody knows a window's hash before it is decided, so the
// order is no older than that window. A batch number alone would let a front
// door have an owner answer and sign an order that is dated years ahead, and
// use it when the domain has been sold.
//
// The last two are the [Wishes], which every operator that has the terms so knows. Earlier releases left them out.
//
// Only the front door that the salt names may ask for the order's challenges.
// Each has one try, and any other operator could spend it before the response is
// up. The first release's orders name no front door.

// Random is the part of a salt that makes an order differ from every other. A call that is repeated brings the same.
type Random [16]byte

var (
	errStaleAnchor = errors.New("the order names no recent window")
	errWrongAnchor = errors.New("the order names a window that was never published")
	errOtherDoor   = errors.New("the order is another front door's")
	// errBehind is this operator's shortcoming, and says nothing of the order.
	errBehind = errors.New("this operator is catching up")
)

type anchor struct {
	n    uint64
	hash mtc.Hash
}

// NewTerms returns the terms of an order that a door makes while a window, or none, is the newest. They do not depend
// on its clock. The salt names the window before the newest, which every working operator has by now.
func NewTerms(newest *window.Signed, door int, key []byte, names []string, wishes Wishes, random Random) Terms {
	var (
		batch uint64
		at    anchor
		salt  wire.Writer
	)
	if newest != nil {
		at, batch = anchor{newest.Number, newest.Previous}, newest.Number+1
	}
	salt.U64(at.n)
	salt.Hash(at.hash)
	salt.Raw(random[:])
	salt.U8(door)
	salt.Bool(wishes.Compact)
	salt.Raw([]byte(wishes.Replaces))
	return Terms{Batch: batch, Account: key, Salt: salt, Names: names}
}

// doorAt is where a salt has the front door.
const doorAt = 8 + len(mtc.Hash{}) + len(Random{})

// Wishes are what a client says of a new order, beside its names.
type Wishes struct {
	Compact  bool   // it waits for the close, to have that form
	Replaces string // the certificate that it is renewing
}

// Wishes returns those that the salt has. Any front door may have written anything there.
func (t *Terms) Wishes() Wishes {
	if len(t.Salt) <= doorAt+1 {
		return Wishes{}
	}
	return Wishes{t.Salt[doorAt+1] != 0, string(t.Salt[doorAt+2:])}
}

// MayPack reports whether the other operators take the order from that one.
func (t *Terms) MayPack(operator int) bool { return t.door() == 0 || t.door() == operator }

// door returns the front door that the salt names, or zero.
func (t *Terms) door() int {
	if len(t.Salt) <= doorAt || t.Salt[doorAt] > policy.MaxOperator {
		return 0
	}
	return int(t.Salt[doorAt])
}

// checkSalt reports whether an order is door's, and can have been made no earlier than it says.
func (m *Machine) checkSalt(door int, t *Terms) error {
	r := wire.NewReader(t.Salt)
	claimed := anchor{r.Batch(), r.Hash()}
	r.Raw(len(Random{}))
	if r.More() && r.U8() != door {
		return errOtherDoor
	}
	if r.Raw(r.Len()); r.Done() != nil || t.Batch > claimed.n+1 {
		return errStaleAnchor
	}
	hash, ok := m.hashBefore(claimed.n)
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
func (m *Machine) hashBefore(n uint64) (mtc.Hash, bool) {
	if n == 0 {
		return mtc.Hash{}, true
	}
	known := &m.anchors[n%uint64(len(m.anchors))]
	if known.n == n {
		return known.hash, true
	}
	if w, err := m.Log.Window(n); err == nil {
		*known = anchor{n, w.Previous}
	} else if w, err := m.Log.Window(n - 1); err == nil {
		*known = anchor{n, w.Hash()}
	}
	return known.hash, known.n == n
}

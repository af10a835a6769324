// Package seal has the three statements that take a checked request to a slice.
//
// A front door packs requests into a [Parcel]. Each operator answers with an
// [Endorsement], which has its yeses. The door chooses a quorum of those or more, and
// signs them as a [Seal]. All three belong to one batch, and are signed with the keys in
// force for it, so nothing that a retired key has said can count later.
package seal

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// The limits of a parcel.
const (
	MaxItems      = 256
	MaxParcelSize = 1 << 20
)

// parcelOverhead is the size of a parcel less its items.
const parcelOverhead = 1 + 8 + 8 + 4 + ed25519.SignatureSize

// A Verifier checks a signature by the peer key that an operator has in p.
type Verifier interface {
	Signed(p *policy.Policy, operator int, message, signature []byte) bool
}

// A Signer signs with the peer key that is in force for the parcel's batch.
type Signer func(message []byte) []byte

// An Item is a request, with what its door says of it.
type Item struct {
	Request *request.Request
	ID      request.ID
	// Stamp is the batch in which an ACME order was first packed, so that every operator
	// knows when it has ended. One that has an entry may get a later stamp. Any other request has the batch of its parcel.
	Stamp uint64
	// Held says that an earlier release held the request, and gave it no outcome. Its endorsers vouch for
	// that, and for its stamp. It outlasts its lifetime, since no pause may cost it its chance.
	Held bool
	// Related has the entries that a request for a certificate already has. For a revocation it has
	// the other entries of the requests whose entries it names. Endorsers vouch for it, and so
	// agreement needs no index of the log. It has no keys, and at most [request.MaxListSize] bytes.
	Related *revocation.List
	// Signer is the thumbprint of the key that finalized an order, if its account has changed keys
	// since the order was made. Endorsers vouch for it, and so agreement reads no proof.
	Signer string
}

// The flags of an item.
const (
	flagHeld = 1 << iota
	flagSigner
	flagEnding
)

// CountsIn reports whether a slice of that batch may take the item: the batch is that of
// the stamp or the next, and in the request's lifetime. An order's stamp must leave it both.
// An order that has an entry outlasts its lifetime, and its endorsers vouch that it has not expired.
func (it Item) CountsIn(p *policy.Policy, batch uint64) bool {
	r := it.Request
	lives := batch < r.Batch+p.At(r.Batch).Lifetime && (!it.IsOrder() || !r.Expired(p, it.Stamp))
	return (lives || it.Held || it.IsOrder() && it.Mends()) && r.Batch <= it.Stamp && it.Stamp <= batch && batch <= it.Stamp+1
}

// Since returns the first batch in which a slice can have taken the request.
func (it Item) Since() uint64 {
	if it.Held {
		return it.Stamp
	}
	return it.Request.Batch
}

// IsOrder reports whether the request is an ACME order for a certificate.
func (it Item) IsOrder() bool { return it.Request.Method == request.ACME && !it.revokes() }

// IsEnding reports whether the request carries a key change or a deactivation.
func (it Item) IsEnding() bool { return ending.Is(it.Request) }

// Mends reports whether the request is for a certificate, and has an entry already.
func (it Item) Mends() bool { return !it.revokes() && it.Related.Count() > 0 }

func (it Item) revokes() bool { return it.Request.Revocation != nil }

func (it Item) isLike(other Item) bool {
	return it.revokes() == other.revokes() && it.IsEnding() == other.IsEnding()
}

func (it Item) flags() (flags int) {
	if it.Held {
		flags |= flagHeld
	}
	if it.Signer != "" {
		flags |= flagSigner
	}
	if it.IsEnding() {
		flags |= flagEnding
	}
	return flags
}

func (it Item) size() int {
	return 8 + 1 + len(it.Signer) + 4 + it.Related.Size() + 4 + it.Request.Size()
}

// A Ref names a parcel, and says what it costs. Endorsers sign all of it, so a
// seal can be charged to its door before the parcel has been fetched.
type Ref struct {
	Name  mtc.Hash
	Door  int
	Batch uint64
	Count int // of items
	Size  int // of the encoding
}

func (c Ref) write(w *wire.Writer) {
	w.Hash(c.Name)
	w.U8(c.Door)
	w.U64(c.Batch)
	w.U16(c.Count)
	w.U32(c.Size)
}

func readRef(p *policy.Policy, r *wire.Reader) Ref {
	c := Ref{Name: r.Hash(), Door: r.Operator(p), Batch: r.Batch(), Count: r.U16(), Size: r.U32()}
	if c.Count < 1 || c.Count > MaxItems || c.Size > MaxParcelSize {
		r.Fail("no parcel has %d requests and %d bytes", c.Count, c.Size)
	}
	return c
}

// A Parcel is the requests that one door sends to all at once. All are for
// certificates, or all are revocations, or all are endings. It is immutable.
type Parcel struct {
	Ref
	// Serial makes a parcel differ from an earlier one that had the same items.
	Serial uint64
	Items  []Item

	encoded []byte
}

// Pack returns a parcel of the first items: as many as fit, up to one of another kind or a
// repeat. There must be at least one.
func Pack(p *policy.Policy, door int, batch, serial uint64, items []Item, sign Signer) *Parcel {
	c := &Parcel{Ref: Ref{Door: door, Batch: batch, Size: parcelOverhead}, Serial: serial}
	packed := map[request.ID]bool{}
	for _, it := range items[:min(len(items), MaxItems)] {
		if c.Size+it.size() > MaxParcelSize || !it.isLike(items[0]) || packed[it.ID] {
			break
		}
		c.Items, c.Size, packed[it.ID] = append(c.Items, it), c.Size+it.size(), true
	}
	c.Count = len(c.Items)

	w := make(wire.Writer, 0, c.Size)
	w.U8(door)
	w.U64(batch)
	w.U64(serial)
	w.U32(c.Count)
	for _, it := range c.Items {
		w.U64(it.Stamp)
		w.U8(it.flags())
		w.Raw([]byte(it.Signer))
		w.U32(it.Request.Size())
		w = it.Request.Append(w)
		w.Bytes(it.Related.Marshal())
	}
	c.Name = wire.Name(p, "sliced parcel", w)
	c.encoded = append(w, sign(c.message(p))...)
	return c
}

// ParseParcel decodes a parcel, and keeps body. It checks only structure, which every
// operator judges alike.
func ParseParcel(p *policy.Policy, body []byte) (*Parcel, error) {
	r := wire.NewReader(body)
	if len(body) > MaxParcelSize {
		r.Fail("%d bytes is over the limit of %d", len(body), MaxParcelSize)
	}
	c := &Parcel{Ref: Ref{Door: r.Operator(p), Batch: r.Batch(), Size: len(body)}, Serial: r.U64(), encoded: body}
	if c.Count = r.Count(MaxItems); c.Count == 0 {
		r.Fail("no requests")
	}
	c.Items = make([]Item, 0, c.Count)
	packed := make(map[request.ID]bool, c.Count)
	for i := range c.Count {
		it, err := readItem(p, r)
		if err == nil && (packed[it.ID] || i > 0 && !it.isLike(c.Items[0])) {
			err = errors.New("it is a repeat, or of another kind than the first")
		}
		if err != nil {
			r.Fail("request %d: %w", i, err)
			break
		}
		c.Items, packed[it.ID] = append(c.Items, it), true
	}
	signature := r.Signature()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("parcel: %w", err)
	}
	c.Name = wire.Name(p, "sliced parcel", body[:len(body)-len(signature)])
	return c, nil
}

func readItem(p *policy.Policy, r *wire.Reader) (it Item, err error) {
	it.Stamp = r.Batch()
	flags, parse := r.U8(), request.Parse
	if it.Held = flags&flagHeld != 0; flags&flagSigner != 0 {
		it.Signer = string(r.Raw(ending.IDSize))
	}
	if flags == flagEnding {
		parse = ending.ParseRequest
	}
	if it.Request, err = parse(r.Bytes()); err != nil {
		return Item{}, err
	}
	if flags != it.flags() || it.Signer != "" && !it.IsOrder() {
		return Item{}, fmt.Errorf("it cannot have the flags %#x", flags)
	}
	if it.ID = it.Request.ID(p); !it.revokes() {
		it.Related = ReadEarlier(r)
	} else if it.Related = ReadList(r, request.MaxListSize); len(it.Related.Keys()) > 0 {
		return Item{}, errors.New("its related entries have a key")
	}
	return it, nil
}

// Marshal returns the parcel's one encoding, which the caller must not change.
func (c *Parcel) Marshal() []byte { return c.encoded }

// Folded returns the parcel without its Items, which can take five times the memory of its encoding.
func (c *Parcel) Folded() *Parcel { return &Parcel{Ref: c.Ref, Serial: c.Serial, encoded: c.encoded} }

// Unfolded returns the parcel with its Items. One that was folded must have come from [ParseParcel].
func (c *Parcel) Unfolded(p *policy.Policy) *Parcel {
	if c.Items == nil {
		c, _ = ParseParcel(p, c.encoded) // A later policy refuses nothing that an earlier one took.
	}
	return c
}

// Revokes reports whether the items are revocations.
func (c *Parcel) Revokes() bool { return c.Items[0].revokes() }

// Verify checks the door's signature.
func (c *Parcel) Verify(p *policy.Policy, v Verifier) error {
	if !v.Signed(p.At(c.Batch), c.Door, c.message(p), c.encoded[c.Size-ed25519.SignatureSize:]) {
		return fmt.Errorf("operator %d has not signed its parcel", c.Door)
	}
	return nil
}

func (c *Parcel) message(p *policy.Policy) []byte { return p.Message("parcel signature", c.Name[:]) }

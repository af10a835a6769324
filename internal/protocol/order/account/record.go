// Package account has the rules by which operators share ACME accounts, as a
// state machine with no I/O, clock or goroutines.
//
// What is shared is a [Record] for each key. Records only grow, and all that
// matters in one can be checked by whoever gets it: the key hashes to the
// record's name, and the statement that ends its use is signed by it. So two
// copies merge by union, from any peer and in any order. Only between two
// changes of one key must operators choose alike: see [Record.Backed].
//
// A front door confirms a change once a quorum has it on disk. An operator that
// has started trusts its own copy once 2f peers have sent it every ending that
// they have, and until then each record that 2f peers have answered for. One of
// those is honest and remembers any ending that was confirmed.
package account

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Limits on an account.
const (
	MaxContacts    = 10
	MaxContactSize = 320
	// MaxKeys is how many keys it may have, one after another.
	MaxKeys = 100
)

// IDSize is the length of a thumbprint, which names a key's record, and an
// account by its first key.
const IDSize = 43

// maxEnds is as many as show a contradiction.
const maxEnds = 2

// backedBit is sent among the Closers, where it is no operator's. Earlier releases pass over it.
const backedBit policy.Set = 1

// A Record is what is known of one key. Its slices are never changed in place.
type Record struct {
	ID  string // the key's thumbprint
	Key []byte // as SubjectPublicKeyInfo DER; nil if only the thumbprint is known

	// Contacts belong to the account that began with the key. They are the word of
	// a front door, and the highest Revision stands.
	Contacts []string
	Revision uint64

	// Ends has the statement that ended the key's use, or two that contradict
	// each other.
	Ends []End
	// Backed says that its keeper backs the first of those as the key's one change, and Settled that a quorum does.
	// Until then Backers has, by operator, the thumbprint of the new key that each has said it backs. Only Backed is sent.
	Backed, Settled bool
	Backers         map[int]string
	// Closed says that the account was deactivated under a release that kept no
	// statement. It is taken from f+1 peers, and Closers are those so far.
	Closed  bool
	Closers policy.Set

	// Local says that the key's holder registered it at this front door. A peer can
	// offer any public key, and shows nothing by that.
	Local bool
	// Account is the account that the key took over, if any. Each operator derives
	// it from the statement of the key before.
	Account string

	// Counted is the first batch of the policy under which Closers and Backers spoke. It is stored and never sent.
	Counted uint64
	// Promised is the account for which this operator keeps the key: see [Claim]. Follows is the key that it is to
	// replace, if this operator then knew that no end of that one was confirmed. They are stored and never sent.
	Promised, Follows string
}

// Feed returns the feed that carries the record to peers.
func (r *Record) Feed() Feed {
	if len(r.Ends) > 0 || r.Closed {
		return Endings
	}
	return Keys
}

func (r *Record) hasEnd(next []byte) bool {
	return slices.ContainsFunc(r.Ends, func(e End) bool { return bytes.Equal(e.Next, next) })
}

// covers reports whether a record has another's key, and all that ends its use.
func (r *Record) covers(other *Record) bool {
	return (r.Key != nil || other.Key == nil) && (r.Closed || !other.Closed) &&
		!slices.ContainsFunc(other.Ends, func(e End) bool { return !r.hasEnd(e.Next) })
}

// Marshal encodes the record for the disk.
func (r *Record) Marshal() []byte {
	w := make(wire.Writer, 0, 160+len(r.Key))
	if r.Write(&w); r.Counted > 0 || r.Promised != "" || r.Settled || len(r.Backers) > 0 {
		w.U64(0) // Only earlier releases use this field.
		w.U64(r.Counted)
		w.Raw([]byte(r.Promised + r.Follows))
	}
	if r.Settled || len(r.Backers) > 0 {
		w.U8(0) // which no thumbprint has
		w.Bool(r.Settled)
		for _, n := range slices.Sorted(maps.Keys(r.Backers)) {
			w.U8(n)
			w.Raw([]byte(r.Backers[n]))
		}
	}
	return w
}

// Unmarshal decodes a record from the disk, on which an earlier release may have left
// a key in another encoding.
func Unmarshal(stored []byte) Record {
	in := wire.NewReader(stored)
	r := ReadRecord(in)
	r.Key, _, r.Counted = canonical(r.Key), in.U64(), in.U64()
	promised, backing, found := bytes.Cut(in.Raw(in.Len()), []byte{0})
	split := min(len(promised), IDSize)
	if r.Promised, r.Follows = string(promised[:split]), string(promised[split:]); found {
		in = wire.NewReader(backing)
		if r.Settled = in.Bool(); in.More() {
			r.Backers = map[int]string{}
		}
		for in.More() {
			n := in.U8()
			r.Backers[n] = string(in.Raw(IDSize))
		}
	}
	return r
}

// Write encodes the record for a peer.
func (r *Record) Write(w *wire.Writer) {
	w.Raw([]byte(r.ID))
	w.Bytes(r.Key)
	w.U32(len(r.Contacts))
	for _, contact := range r.Contacts {
		w.Bytes([]byte(contact))
	}
	w.U64(r.Revision)
	w.U32(len(r.Ends))
	for _, e := range r.Ends {
		w.Bytes(e.Signed)
		w.Bytes(e.Next)
	}
	w.Bool(r.Closed)
	closers := r.Closers
	if r.Backed {
		closers |= backedBit
	}
	w.U64(uint64(closers))
	w.Bool(r.Local)
	w.Bytes([]byte(r.Account))
}

// ReadRecord decodes a record, which shares no memory with the input.
func ReadRecord(in *wire.Reader) Record {
	field := func(limit int) []byte { return append([]byte(nil), in.Raw(in.Count(limit))...) }
	r := Record{ID: string(in.Raw(IDSize)), Key: field(request.MaxKeySize)}
	for range in.Count(MaxContacts) {
		r.Contacts = append(r.Contacts, string(field(MaxContactSize)))
	}
	r.Revision = in.U64()
	for range in.Count(maxEnds) {
		r.Ends = append(r.Ends, End{Signed: field(MaxStatementSize), Next: field(request.MaxKeySize)})
	}
	r.Closed, r.Closers, r.Local, r.Account = in.Bool(), policy.Set(in.U64()), in.Bool(), string(field(IDSize))
	r.Backed, r.Closers = r.Closers&backedBit != 0, r.Closers&^backedBit
	return r
}

// Records finds records by thumbprint. For a key that it has never heard of, the
// record has only its ID.
type Records interface {
	Record(id string) (Record, error)
}

// RecordsFunc makes a function a [Records].
type RecordsFunc func(id string) (Record, error)

// Record calls f.
func (f RecordsFunc) Record(id string) (Record, error) { return f(id) }

// The reasons that a key may not act for its account.
var (
	ErrDeactivated = errors.New("the account is deactivated")
	ErrReplaced    = errors.New("the account has changed to another key")
)

// ErrTaken means that a key cannot take an account over.
var ErrTaken = errors.New("the new key is an account's, or another account has asked for it")

// An Account is what a chain of records adds up to. A key that was never
// registered is an account by itself, whose Key is nil.
type Account struct {
	ID       string // ends its URL, and is what a CAA record names
	Contacts []string
	// Key and Thumbprint are those of its present key.
	Key        []byte
	Thumbprint string
	// Closed says that it is deactivated. So is an account with a key that has
	// named two successors, while neither is settled. It is then Disputed too, and
	// Settling if this operator stands by one of them.
	Closed, Disputed, Settling bool
	// Former has its earlier keys, oldest first.
	Former []Record

	// disowned says that it is Closed only to the key by which it was found.
	disowned bool
}

// ByID returns the account that began with a key.
func ByID(records Records, id string) (Account, error) {
	a := Account{ID: id, Thumbprint: id}
	for {
		r, err := records.Record(a.Thumbprint)
		if err != nil {
			return Account{}, err
		}
		if a.Key = r.Key; len(a.Former) == 0 {
			a.Contacts = r.Contacts
		}
		if a.Disputed = r.isDisputed(); a.Disputed {
			_, a.Settling = r.choice(records)
		}
		a.Closed = a.Disputed || r.isDeactivated() || len(a.Former) == MaxKeys
		if a.Closed || len(r.Ends) == 0 {
			return a, nil
		}
		a.Former = append(a.Former, r)
		if a.Thumbprint, err = request.Thumbprint(r.Ends[0].Next); err != nil {
			return Account{}, err
		}
	}
}

// ByKey returns the account that a key has, or had.
func ByKey(records Records, thumbprint string) (Account, error) {
	r, err := records.Record(thumbprint)
	if err != nil || r.Account == "" && r.Feed() == Keys {
		return Account{ID: thumbprint, Thumbprint: thumbprint, Key: r.Key, Contacts: r.Contacts}, err
	}
	a, err := ByID(records, cmp.Or(r.Account, thumbprint))
	if !a.Had(thumbprint) {
		a.disowned, a.Closed = !a.Closed, true // anyone can claim an account, and only its chain can grant it
	}
	return a, err
}

// Exists reports whether the account was ever registered.
func (a *Account) Exists() bool { return a.Key != nil || a.Closed }

// Doubt returns the first key whose record a quorum could know better, of those that have not been asked about, or "".
func (a *Account) Doubt(asked []string) string {
	for _, r := range a.Former {
		if !r.Backed && !slices.Contains(asked, r.ID) {
			return r.ID
		}
	}
	if a.Closed && !a.Disputed && !a.disowned || slices.Contains(asked, a.Thumbprint) {
		return ""
	}
	return a.Thumbprint
}

// Had reports whether a key is, or once was, the account's.
func (a *Account) Had(thumbprint string) bool {
	return a.Thumbprint == thumbprint || a.place(thumbprint) >= 0
}

func (a *Account) place(thumbprint string) int {
	return slices.IndexFunc(a.Former, func(r Record) bool { return r.ID == thumbprint })
}

// ChangesSince returns the statements that lead from a former key to the present one.
func (a *Account) ChangesSince(thumbprint string) (signed [][]byte) {
	if i := a.place(thumbprint); i >= 0 {
		for _, r := range a.Former[i:] {
			signed = append(signed, r.Ends[0].Signed)
		}
	}
	return signed
}

// Allows returns nil if a key may act for the account, and otherwise
// [ErrDeactivated] or [ErrReplaced].
func (a *Account) Allows(thumbprint string) error {
	switch {
	case a.Closed:
		return ErrDeactivated
	case a.Thumbprint != thumbprint:
		return ErrReplaced
	}
	return nil
}

package account

import (
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Record is what the log does not say of one key. Its slices are never changed in place.
type Record struct {
	ID       string // the key's thumbprint
	Key      []byte // as SubjectPublicKeyInfo DER; nil if it was never registered, and has signed no contacts
	Contacts Contacts

	// The rest is stored and never sent.

	// Local says that the key's holder registered it at this front door. A peer can
	// offer any public key, and shows nothing by that.
	Local bool
	Old   *Old // nil for most
	// Claims has each peer's last word on unsigned contacts that too few have given yet.
	Claims []Claim
}

// A Claim is one peer's word that a key has some contacts.
type Claim struct {
	Peer int
	Hash mtc.Hash
}

// Records finds records by thumbprint. For a key that it has never heard of, the
// record has only its ID.
type Records interface {
	Record(id string) (Record, error)
}

// storedLayout begins a record on the disk. One of an earlier release begins with its ID, which has no such byte.
const storedLayout = 0

// Marshal encodes the record for the disk.
func (r *Record) Marshal() []byte {
	w := make(wire.Writer, 0, 80+len(r.Key)+len(r.Contacts.Signed))
	w.U8(storedLayout)
	r.Write(&w)
	flags := len(r.Claims) << 1
	if r.Local {
		flags |= 1
	}
	w.U8(flags)
	for _, c := range r.Claims {
		w.U8(c.Peer)
		w.Hash(c.Hash)
	}
	if r.Old != nil {
		r.Old.write(&w)
	}
	return w
}

// Unmarshal decodes a record from the disk, whichever release wrote it.
func Unmarshal(stored []byte) Record {
	if stored[0] != storedLayout {
		return unmarshalOld(stored)
	}
	in := wire.NewReader(stored[1:])
	r := ReadRecord(in)
	flags := in.U8()
	for range flags >> 1 {
		r.Claims = append(r.Claims, Claim{in.U8(), in.Hash()})
	}
	if r.Local = flags&1 != 0; in.More() {
		r.Old = readOld(in)
	}
	return r
}

// Write encodes the record for a peer.
func (r *Record) Write(w *wire.Writer) {
	w.Raw([]byte(r.ID))
	w.Bytes(r.Key)
	r.Contacts.write(w)
}

// ReadRecord decodes a record, which shares no memory with the input.
func ReadRecord(in *wire.Reader) Record {
	return Record{ID: readID(in), Key: readField(in, request.MaxKeySize), Contacts: readContacts(in)}
}

func readID(in *wire.Reader) string { return string(in.Raw(ending.IDSize)) }

func readField(in *wire.Reader, limit int) []byte {
	return append([]byte(nil), in.Raw(in.Count(limit))...)
}

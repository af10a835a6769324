// Package ending has the ACME key changes and account deactivations that the log orders. Either is
// an ending: the last word of an account's key. The first in the log that ends a key stands for ever.
//
// An ending goes to its slice as a request does. Every operator keeps those of all slices in a [Log],
// and [Judge] says from that whether the log can take another.
package ending

import (
	"bytes"
	"encoding/base64"
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

const (
	// IDSize is the length of a thumbprint, which names a key, and an account by its first key.
	IDSize = 43
	// MaxKeys is how many keys an account may have, one after another.
	MaxKeys = 100
	// MaxSigned is the size of the longest JWS. It fits a change from one 4096-bit RSA key to another.
	MaxSigned = 8 << 10
)

// An Ending deactivates an account (RFC 8555, section 7.3.6), or changes its key (section 7.3.5). It is immutable.
type Ending struct {
	Account    string // its ID
	Thumbprint string // of the key that ends
	Key        []byte // as SubjectPublicKeyInfo DER; nil in one from [Unsigned]

	// The new key. A deactivation has none.
	NextThumbprint string
	Next           []byte

	// Signed is the owner's JWS. The log keeps only that of a change, since a deactivation's may have contacts.
	Signed []byte
}

// Unsigned returns the deactivation of an account that an earlier release closed without keeping
// its owner's signature. It rests on the endorsers' own records alone.
func Unsigned(account, thumbprint string) *Ending {
	return &Ending{Account: account, Thumbprint: thumbprint}
}

// IsChange reports whether the account goes on with a new key.
func (e *Ending) IsChange() bool { return e.NextThumbprint != "" }

// Same reports whether two endings have one effect, however they were signed.
func (e *Ending) Same(other *Ending) bool {
	return e.Account == other.Account && e.Thumbprint == other.Thumbprint && e.NextThumbprint == other.NextThumbprint
}

// Check returns an error unless the ending is what [Read] or [Unsigned] makes.
func (e *Ending) Check() error {
	want := Unsigned(e.Account, e.Thumbprint)
	if len(e.Signed) > 0 {
		var err error
		if want, err = Read(e.Key, e.Signed); err != nil {
			return err
		}
	}
	if !e.Same(want) || !bytes.Equal(e.Key, want.Key) || !bytes.Equal(e.Next, want.Next) || !isID(e.Account) || !isID(e.Thumbprint) {
		return errors.New("the ending is not the one that its owner signed")
	}
	return nil
}

func isID(id string) bool {
	hash, err := base64.RawURLEncoding.Strict().DecodeString(id)
	return err == nil && len(id) == IDSize && len(hash) == 32
}

// method marks the request that carries an ending. [request.Parse] refuses it, so no client can send one.
const method request.Method = 0x80

// Request returns the form in which a door submits the ending while a batch is open.
func (e *Ending) Request(batch uint64) *request.Request {
	return &request.Request{
		Batch: batch, Method: method, Account: e.Key, Key: e.Next, Proof: e.Signed,
		Salt: []byte(e.Account + e.Thumbprint + e.NextThumbprint),
	}
}

// Is reports whether a request carries an ending.
func Is(r *request.Request) bool { return r.Method == method }

// Of undoes [Ending.Request].
func Of(r *request.Request) *Ending {
	ids := string(r.Salt)
	return &Ending{Account: ids[:IDSize], Thumbprint: ids[IDSize : 2*IDSize], NextThumbprint: ids[2*IDSize:], Key: r.Account, Next: r.Key, Signed: r.Proof}
}

// ParseRequest is [request.Parse] for a request that carries an ending. The result shares no memory with b.
func ParseRequest(b []byte) (*request.Request, error) {
	in := wire.NewReader(b)
	field := func(size int) []byte { return append([]byte(nil), in.Raw(size)...) }
	in.U8() // The comparison below covers the version, the method and the lack of names.
	r := &request.Request{Batch: uint64(in.U32()), Method: method}
	in.U8()
	r.Account, r.Salt = field(in.U16()), field(in.U8())
	in.U8()
	r.Key, r.Proof = field(in.U16()), field(in.U16())
	if len(r.Salt) != 2*IDSize && len(r.Salt) != 3*IDSize || max(len(r.Account), len(r.Key)) > request.MaxKeySize || len(r.Proof) > MaxSigned ||
		!bytes.Equal(r.Append(nil), b) {
		return nil, errors.New("the ending is malformed")
	}
	return r, nil
}

package request

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// versionRevocation begins a request that has a Revocation.
const versionRevocation = 2

const (
	// MaxListSize is the size of the largest list that one request can revoke.
	MaxListSize = 32 << 10
	// MaxOwnEntries is the most entries that an owner's revocation can name.
	MaxOwnEntries = 256
)

// A Revocation turns a request into one that takes certificates back. The
// request's method says on whose authority:
//
//	Signature, ACME  the certificate's key, if Account is Key; otherwise the
//	                 account that ordered it
//	a challenge      whoever controls all its names
//	Approval         a quorum of operators; see [Decision]
//
// In all but the last, Key and Names are the certificate's.
type Revocation struct {
	// List has what is taken back. An owner's has every entry that Origin is
	// known to have, and may have the key that signs the request.
	List *revocation.List
	// Origin is the request that the entries were made for, so that any which it
	// gains later are revoked too. It is zero where operators have no record of it.
	Origin ID
	// Warrant, if it is set, is a recent request of Account's for all the names. That
	// is how an ACME client, which has no challenge for a revocation, shows control.
	Warrant ID
}

// ByKey reports whether r is a revocation that its certificate's own key signs.
func (r *Request) ByKey() bool {
	return (r.Method == Signature || r.Method == ACME) && r.Revocation != nil && bytes.Equal(r.Account, r.Key)
}

// checkRevocation has the rules that no operator may differ on. Anyone can hold a
// certificate for another's key, so only that key, or a quorum, can list it.
func (r *Request) checkRevocation() error {
	list := r.Revocation.List
	switch keys := list.Keys(); {
	case list == nil || list.Size() > MaxListSize:
		return fmt.Errorf("revocation list is %d bytes, not 1 to %d", list.Size(), MaxListSize)
	case r.Size() > MaxSize || len(r.Proof) > MaxProofSize:
		return fmt.Errorf("revocation is over the limit of %d bytes, or its proof over that of %d", MaxSize, MaxProofSize)
	case !r.Method.IsChallenge() && len(r.Salt) > 0:
		return errors.New("only a revocation that is shown by a challenge has a salt")
	case r.Method == Approval:
		if len(r.Account)+len(r.Key)+len(r.Names) > 0 || *r.Revocation != (Revocation{List: list}) {
			return errors.New("the operators' revocation has no account, key, names, origin or warrant")
		}
	case r.Revocation.Warrant != (ID{}) && (r.ByKey() || r.Method.IsChallenge()):
		return errors.New("only a revocation that an account signs has a warrant")
	case list.Count() == 0 || list.Count() > MaxOwnEntries:
		return fmt.Errorf("revocation names %d entries, not 1 to %d", list.Count(), MaxOwnEntries)
	case len(keys) > 1 || len(keys) == 1 && (!r.ByKey() || keys[0] != mtc.Hash(sha256.Sum256(r.Key))):
		return errors.New("only its own signature can list a key as compromised")
	}
	return nil
}

func (v *Revocation) size() int {
	if v == nil {
		return 0
	}
	return len(v.Origin) + len(v.Warrant) + 2 + v.List.Size()
}

func (v *Revocation) append(dst []byte) []byte {
	if v == nil {
		return dst
	}
	return appendBytes16(append(append(dst, v.Origin[:]...), v.Warrant[:]...), v.List.Marshal())
}

func readRevocation(s *cryptobyte.String) (v *Revocation, err error) {
	var list cryptobyte.String
	v = new(Revocation)
	if !s.CopyBytes(v.Origin[:]) || !s.CopyBytes(v.Warrant[:]) || !s.ReadUint16LengthPrefixed(&list) {
		return nil, errCutShort
	}
	v.List, err = revocation.Parse(bytes.Clone(list)) // It outlives its parcel's bytes.
	return v, err
}

package serving

import (
	"crypto/sha256"
	"hash/maphash"
	"strings"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/request"
)

// keys has the account keys that have lately registered or that the core has named, so that the worker can check a
// call before it is asked. They may be out of date: the worker says which it used, and the
// core compares. It is safe for concurrent use.
type keys struct {
	seed  maphash.Seed
	slots [1 << 16]atomic.Pointer[knownKey]
}

type knownKey struct {
	account uint64 // the hash of its ID
	key     []byte
}

// slotOf finds the place of a message's account. The ID of a new one is its key's thumbprint.
func (k *keys) slotOf(m *jws.Message) (slot *atomic.Pointer[knownKey], account uint64) {
	id := m.Account[strings.LastIndexByte(m.Account, '/')+1:]
	if m.Key != nil {
		id, _ = request.Thumbprint(m.Key) // A key that has none is refused.
	}
	account = maphash.String(k.seed, id)
	return &k.slots[account%uint64(len(k.slots))], account
}

// signerOf returns the hash of the key that has signed a call, or zero if that is not
// known, or if the core would not take the worker's word.
func (k *keys) signerOf(path string, body []byte) digest {
	if len(body) == 0 {
		return digest{}
	}
	m, err := jws.Parse(body)
	if err != nil || !acme.MayBeVouchedFor(path, m) {
		return digest{}
	}
	key := m.Key
	slot, account := k.slotOf(m)
	if known := slot.Load(); key == nil && known != nil && known.account == account {
		key = known.key
	}
	if _, err := m.Verify(key); err != nil {
		return digest{}
	}
	if m.Key != nil {
		slot.Store(&knownKey{account, key})
	}
	return sha256.Sum256(key)
}

// learn reports whether a call is signed by a key, and if so remembers it as its account's.
func (k *keys) learn(body, key []byte) bool {
	m, err := jws.Parse(body)
	if err == nil {
		_, err = m.Verify(key)
	}
	if err == nil {
		slot, account := k.slotOf(m)
		slot.Store(&knownKey{account, key})
	}
	return err == nil
}

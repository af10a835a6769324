package serving

import (
	"crypto/sha256"
	"hash/maphash"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// keys has the account keys that the core has lately named, so that the worker can check a
// call before it is asked. They may be out of date: the worker says which it used, and the
// core compares. It is safe for concurrent use.
type keys struct {
	seed  maphash.Seed
	slots [1 << 16]atomic.Pointer[knownKey]
}

type knownKey struct {
	account uint64 // the hash of its URL
	key     []byte
}

func (k *keys) slotOf(m *jws.Message) (slot *atomic.Pointer[knownKey], account uint64) {
	account = maphash.String(k.seed, m.Account)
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
	if slot, account := k.slotOf(m); key == nil {
		if known := slot.Load(); known != nil && known.account == account {
			key = known.key
		}
	}
	if _, err := m.Verify(key); err != nil {
		return digest{}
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

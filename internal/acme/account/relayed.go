package account

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/bbolt"
)

// maxRelayed is how many deactivations of keys with no account here are kept on
// the word of one other front door. It can make up keys without end, and each
// new one pushes out its own oldest.
const maxRelayed = 100_000

const (
	relayedBucket = "relayed" // thumbprint, door: nothing
	ringBucket    = "ring"    // door, slot: a key of relayedBucket; and door: the next slot
)

// Deactivate durably takes a deactivation that another front door has passed on.
// An account that is registered here stays deactivated for ever.
func (s *Store) Deactivate(thumbprint string, door int) error {
	return s.db.Batch(func(tx *bbolt.Tx) error {
		a, err := read(tx, thumbprint)
		switch {
		case a.Key != nil:
			a.Deactivated = true
			return write(tx, thumbprint, a)
		case err != nil && !errors.Is(err, ErrUnknown):
			return err
		}
		return s.remember(tx, thumbprint, byte(door))
	})
}

// remember keeps each door's word apart, or a liar could be first with a true
// deactivation and then push it out.
func (s *Store) remember(tx *bbolt.Tx, thumbprint string, door byte) error {
	relayed, ring := tx.Bucket([]byte(relayedBucket)), tx.Bucket([]byte(ringBucket))
	key := append([]byte(thumbprint), door)
	if found, _ := relayed.Cursor().Seek(key); bytes.Equal(found, key) {
		return nil
	}
	var slot uint32
	if next := ring.Get([]byte{door}); len(next) == 4 {
		slot = binary.BigEndian.Uint32(next)
	}
	place := binary.BigEndian.AppendUint32([]byte{door}, slot)
	if oldest := ring.Get(place); oldest != nil {
		if err := relayed.Delete(oldest); err != nil {
			return err
		}
	}
	return errors.Join(relayed.Put(key, nil), ring.Put(place, key),
		ring.Put([]byte{door}, binary.BigEndian.AppendUint32(nil, (slot+1)%s.maxRelayed)))
}

func isRelayed(tx *bbolt.Tx, thumbprint string) bool {
	key, _ := tx.Bucket([]byte(relayedBucket)).Cursor().Seek([]byte(thumbprint))
	return len(key) == len(thumbprint)+1 && string(key[:len(thumbprint)]) == thumbprint
}

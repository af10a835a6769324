package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble replays whatever logs it finds. So a backup that is copied over later files gives a map with the first and the
// last commits, and without those between. To show that, each commit sets a key of its own, and deletes that of
// the one before. The first commit since an opening replaces all those keys with its own and a fixed one. So a map
// has two of them, or none. A gap leaves three, or one.

// Those keys have this prefix, and sort after all of the user's.
var commitKeys, commitKeysEnd = []byte("\xff\xff\x00"), []byte("\xff\xff\x01")

var errGap = errors.New("some commits are missing before later ones, as when a backup is copied over newer files")

// link adds a commit's own key to its batch. It needs committing.
func (db *DB) link(b *pebble.Batch) error {
	before := db.lastCommit
	db.lastCommit = binary.BigEndian.AppendUint64(bytes.Clone(commitKeys), rand.Uint64())
	if before == nil { // It is the first since the opening.
		return errors.Join(b.DeleteRange(commitKeys, commitKeysEnd, nil), b.Set(commitKeys, nil, nil), b.Set(db.lastCommit, nil, nil))
	}
	return errors.Join(b.SingleDelete(before, nil), b.Set(db.lastCommit, nil, nil))
}

// hasGap leaves a table that cannot be read to whoever needs its keys.
func hasGap(p *pebble.DB) bool {
	it, err := p.NewIter(&pebble.IterOptions{LowerBound: commitKeys, UpperBound: commitKeysEnd})
	if err != nil {
		return false
	}
	defer it.Close()
	keys := 0
	for ok := it.First(); ok; ok = it.Next() {
		keys++
	}
	return it.Error() == nil && keys != 0 && keys != 2
}

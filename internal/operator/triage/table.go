package triage

import "sync/atomic"

// maxCount is the most that a table counts for one key.
const maxCount = 3

// A table has a small count for each hash. A bucket holds four, each beside a 14-bit
// fingerprint, and forgets its oldest when it is full. One lookup in 4,000 finds
// another's count, and a race may lose a change.
type table []atomic.Uint64

// find returns a hash's bucket, its count, and the bucket's content without it.
func (t table) find(hash uint64) (bucket *atomic.Uint64, count int, others uint64) {
	bucket = &t[hash%uint64(len(t))]
	content := bucket.Load()
	for shift := 48; shift >= 0; shift -= 16 {
		if held := content >> shift & 0xffff; held != 0 && held>>2 == hash>>50 {
			count = int(held & maxCount)
		} else if held != 0 {
			others = others<<16 | held
		}
	}
	return bucket, count, others
}

func (t table) has(hash uint64) bool {
	_, count, _ := t.find(hash)
	return count > 0
}

// add changes a hash's count, within 0 to maxCount, and returns what it was.
func (t table) add(hash uint64, change int) (was int) {
	bucket, was, others := t.find(hash)
	if count := min(was+change, maxCount); count > 0 {
		bucket.Store(others<<16 | hash>>50<<2 | uint64(count))
	} else if was > 0 {
		bucket.Store(others)
	}
	return was
}

package triage

import "sync/atomic"

// A set holds hashes as 16-bit fingerprints, four to a bucket, and forgets the
// oldest of a bucket that is full. It errs on one lookup in 16,000, and a race may
// lose a change.
type set []atomic.Uint64

// find returns a hash's bucket, its fingerprint, and the bucket's content without it.
func (s set) find(hash uint64) (bucket *atomic.Uint64, fingerprint, others uint64, found bool) {
	bucket, fingerprint = &s[hash%uint64(len(s))], max(1, hash>>48)
	content := bucket.Load()
	for shift := 48; shift >= 0; shift -= 16 {
		if held := content >> shift & 0xffff; held == fingerprint {
			found = true
		} else if held != 0 {
			others = others<<16 | held
		}
	}
	return bucket, fingerprint, others, found
}

func (s set) has(hash uint64) bool {
	_, _, _, found := s.find(hash)
	return found
}

func (s set) add(hash uint64) {
	bucket, fingerprint, others, _ := s.find(hash)
	bucket.Store(others<<16 | fingerprint)
}

// remove reports whether the hash was there.
func (s set) remove(hash uint64) bool {
	bucket, _, others, found := s.find(hash)
	if found {
		bucket.Store(others)
	}
	return found
}

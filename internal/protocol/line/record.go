package line

import (
	"hash/maphash"
	"math"
	"slices"
)

// A Standing is how an owner's last requests fared.
type Standing uint8

// The standings.
const (
	Unknown Standing = iota
	Passed           // one of its account's last three requests passed
	Failed           // its account's did not, or it is new and nearly all from its source fail
)

const (
	// excuses is how many failures in a row end an account's standing. A large
	// provider always has a few sites that fail.
	excuses = 3
	// A source fails once so many requests in a row have.
	sourceFailures = 12
	// newcomers is about how many of the last show how the next will fare.
	newcomers = 512
)

// A Record remembers how owners fared, by this operator's own checks, which no liar
// can forge. It only orders a line, and never touches a verdict. So it may forget: its
// size is fixed, and failures, which cost nothing to make, push out only each other.
type Record struct {
	seed                    maphash.Seed
	passed, failed, sources table
	// promise is the part of the last newcomers that passed.
	promise float64
}

// NewRecord returns a record with room for about so many accounts that pass, at four bytes each.
func NewRecord(accounts int) *Record {
	return &Record{maphash.MakeSeed(), make(table, accounts/4), make(table, accounts/32), make(table, accounts/128), 0}
}

// Note takes the result of a request or an order. Source is empty if it is not known.
func (r *Record) Note(o Owner, passed bool) {
	account, source := maphash.String(r.seed, o.Account), maphash.String(r.seed, o.Source)
	if r.ofAccount(o.Account) == Unknown {
		if r.promise -= r.promise / newcomers; passed {
			r.promise += 1.0 / newcomers
		}
	}
	if passed {
		r.passed.set(account, excuses)
		r.failed.set(account, 0)
		r.sources.set(source, 0)
		return
	}
	r.passed.set(account, max(r.passed.get(account)-1, 0))
	r.failed.set(account, 1)
	if o.Source != "" {
		r.sources.set(source, min(r.sources.get(source)+1, sourceFailures))
	}
}

// trust returns the weight of the unknown, all together. It follows their odds of passing: a flood of junk
// gets few turns, and a crowd of real owners is not kept behind a few providers that have passed.
func (r *Record) trust() float64 {
	passed := standings[Passed].weight
	return math.Round(min(max(2*passed*r.promise/(1-r.promise), standings[Unknown].weight), 3*passed))
}

// Standing puts an account's own record first, since others may share its address.
func (r *Record) Standing(o Owner) Standing {
	s := r.ofAccount(o.Account)
	if s == Unknown && r.sources.get(maphash.String(r.seed, o.Source)) == sourceFailures {
		return Failed
	}
	return s
}

func (r *Record) ofAccount(account string) Standing {
	switch hash := maphash.String(r.seed, account); {
	case r.passed.get(hash) > 0:
		return Passed
	case r.failed.get(hash) > 0:
		return Failed
	}
	return Unknown
}

// A table has a count of up to 255 for each hash, beside the hash's top 24 bits. A
// bucket has its newest entry first, and forgets its oldest.
type table [][4]uint32

func (t table) find(hash uint64) (bucket []uint32, index int) {
	bucket = t[hash%uint64(len(t))][:]
	return bucket, slices.IndexFunc(bucket, func(entry uint32) bool { return entry>>8 == uint32(hash>>40) })
}

func (t table) get(hash uint64) int {
	if bucket, i := t.find(hash); i >= 0 {
		return int(uint8(bucket[i]))
	}
	return 0
}

func (t table) set(hash uint64, count int) {
	bucket, i := t.find(hash)
	if i >= 0 {
		_ = slices.Delete(bucket, i, i+1) // It leaves a zero at the end.
	}
	if count > 0 {
		copy(bucket[1:], bucket)
		bucket[0] = uint32(hash>>40)<<8 | uint32(count)
	}
}

package account

import (
	"maps"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Two changes of one key hold its account up, so they should not both leave. Anyone can name any old key in a claim,
// so a promise cannot bind that key: a liar would stop its changes for good. A claim that meets a rival only
// waits, until the rival has had time to be stored. It is then refused as overtaken, or else it goes on.

const (
	// rivalWait is that time. If the operators have met two in different orders, the one with the greater new key waits thrice.
	rivalWait = 2 * time.Second
	// maxRivals is how many of one operator's claims are remembered. Its later ones do not wait.
	maxRivals = 4096
)

// rivals has the recent claims, by old key and then by new.
type rivals struct {
	claims map[string]map[string]rival
	counts [policy.MaxOperator + 1]int
	swept  time.Duration
}

type rival struct {
	from int
	met  time.Duration
}

// mustWait notes a claim, and reports whether it is too soon to answer it.
func (r *rivals) mustWait(now time.Duration, from int, oldKey, newKey string) bool {
	if now-r.swept >= confirmWithin {
		r.sweep(now)
	}
	own, known := r.claims[oldKey][newKey]
	if !known {
		if r.counts[from] == maxRivals {
			return false
		}
		if r.claims[oldKey] == nil {
			r.claims[oldKey] = map[string]rival{}
		}
		own = rival{from, now}
		r.claims[oldKey][newKey] = own
		r.counts[from]++
	}
	for key := range r.claims[oldKey] {
		if waited := now - own.met; key > newKey && waited < rivalWait || key < newKey && waited < 3*rivalWait {
			return true
		}
	}
	return false
}

func (r *rivals) sweep(now time.Duration) {
	r.swept = now
	maps.DeleteFunc(r.claims, func(_ string, ofKey map[string]rival) bool {
		for key, c := range ofKey {
			if now-c.met >= confirmWithin {
				r.counts[c.from]--
				delete(ofKey, key)
			}
		}
		return len(ofKey) == 0
	})
}

package serving

import (
	"crypto/sha256"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// When a worker or its link is lost, its calls are sent again, by the worker or by a load
// balancer. Their nonces are spent, and some clients give up at badNonce. So the core
// knows each call by its digest until the client has its answer, and serves it again
// if that answer was lost. A client that got no answer could have done the same. A call that
// acts once, and has succeeded, would find its own work done. It gets the lost answer instead.
//
// An answer can also be lost beyond a worker whose link is sound. Then the call's stamp tells a repeat from a replay.

const (
	// repeatTime is how long after its loss a call may be repeated.
	repeatTime = 30 * time.Second
	// lossTime is longer than it takes to find that a link is dead.
	lossTime = 5 * time.Second
	// lostCost is the memory of a visit that is kept only to know its repeat.
	lostCost = 1 << 10
)

type digest [sha256.Size]byte

// digestOf has the path, so that all tries of a call agree on whether it acts once.
func digestOf(path string, body []byte) digest {
	sum := sha256.Sum256(body)
	return sha256.Sum256(append(append(make([]byte, 0, 256), sum[:]...), path...))
}

// spent has the latest try of each call that has redeemed a nonce and is not forgotten.
type spent struct {
	mu     sync.Mutex
	visits map[digest]*visit
	traces traces
}

// retire forgets a visit that has its answer, and leaves a trace if a repeat may yet come.
func (s *spent) retire(v *visit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.visits[v.digest] != v {
		return
	}
	delete(s.visits, v.digest)
	if cutShort := v.lost && v.shift.running.Err() != nil; cutShort || v.stamp.byBalancer() {
		s.traces.add(v.trace(cutShort))
	}
}

// succeed puts v in the place of its call's last try, if it may repeat that. It returns the visit that it found there, if any.
func (s *spent) succeed(v *visit) (last *visit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last = s.visits[v.digest]; last == nil {
		if t := s.traces.take(v.digest, v.stamp); t != nil {
			v.repeats, v.began, v.kept = true, t.Began, t.Kept
		}
	} else if last != v && (v.stamp.matches(last.stamp) || last.isLost()) {
		v.repeats, v.began = true, last.began
	}
	if v.repeats {
		s.visits[v.digest] = v
	}
	return last
}

func (v *visit) isLost() bool { return pace.IsClosed(v.over) && v.lost }

// Spend holds the lock, so that a try which finds the nonce spent also finds who spent it.
func (v *visit) Spend(redeem func() bool) bool {
	s := &v.shift.spent
	s.mu.Lock()
	defer s.mu.Unlock()
	fresh := redeem()
	if fresh {
		s.visits[v.digest] = v
	}
	return fresh
}

// ServeHTTP looks for a lost answer first, since a handler may refuse a call before it comes to its nonce.
func (v *visit) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if v.settled == nil || v.Repeats() || v.kept == nil {
		v.shift.handler.ServeHTTP(w, r)
	}
}

// Repeats is false if the visit has a lost answer, which then takes the place of the handler's refusal.
func (v *visit) Repeats() bool {
	if v.repeats {
		return v.kept == nil
	}
	last := v.shift.spent.succeed(v)
	if !v.repeats && last != nil && last.shift != v.shift && !last.awaited.Swap(true) { // so that replays of one call cannot fill the memory
		select {
		case <-last.over:
		case <-v.ctx.Done():
		case <-time.After(lossTime):
		}
		last = v.shift.spent.succeed(v)
	}
	if v.repeats && last != nil && last.settled != nil {
		<-last.settled // even if this try's client has gone, since the next try takes the answer from here
		v.kept = last.kept
	}
	return v.repeats && v.kept == nil
}

package serving

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// vouchTime is how long a worker has to check a signature, before the core does.
const vouchTime = 5 * time.Second

// A shift is the core's end of one link.
type shift struct {
	*Clients
	account *account
	link    *link.Link[report, task]
	// parking ends with the link, or when either end is stopping. A call's own context outlives
	// the link, since its client has not gone and must keep its place in line.
	parking    context.Context
	endParking context.CancelFunc
	expiry     atomic.Int64 // as last reported

	mu     sync.Mutex
	visits map[uint64]*visit
}

// A visit is a call at the core, until the worker says that it is over. It is the
// call's serve.Courier and its acme.Relay.
type visit struct {
	shift  *shift
	id     uint64
	letter serve.Letter
	ctx    context.Context
	cancel context.CancelFunc
	signer digest    // as the worker said with the call
	signed chan bool // the shift's lock guards it; nil until the worker is asked
	began  time.Time // it changes only before the visit is among the spent

	digest  digest
	stamp   stamp
	awaited atomic.Bool   // by a call with the same digest
	over    chan struct{} // closed by the worker's word, or by the end of its link
	lost    bool          // it was the end of the link; set before over is closed
	repeats bool          // it has taken an earlier try's place

	// These are for a call that acts once.
	settled chan struct{} // closed at its answer
	kept    *answer       // for a repeat, if it was a success; set before settled is closed

	// The shift's lock guards these. The letter is closed when the first two are set.
	answered, forgotten, abandoned bool
}

func (s *shift) trouble() string {
	if s.parking.Err() != nil {
		return "stopping"
	}
	return ""
}

func (s *shift) certificateExpiry() time.Time {
	if at := s.expiry.Load(); at != 0 {
		return time.Unix(at, 0)
	}
	return time.Time{}
}

func (s *shift) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.visits) == 0
}

func (s *shift) receive(r *report) error {
	s.mu.Lock()
	v := s.visits[r.ID]
	var signed chan bool
	if v != nil {
		signed = v.signed
	}
	if r.Over {
		delete(s.visits, r.ID)
	}
	s.mu.Unlock()
	switch {
	case r.Over && v != nil:
		close(v.over)
		v.forget()
	case r.Expiry != 0:
		s.expiry.Store(r.Expiry)
	case r.Leaving:
		s.endParking()
	case r.Call != nil && v != nil:
		return errors.New("the worker gave two calls one ID")
	case r.Call != nil && s.running.Err() == nil:
		return s.begin(r.ID, r.Call, time.Now().Add(-max(r.Waited, 0)))
	case r.Signed != nil && v != nil:
		select {
		case signed <- *r.Signed:
		default:
		}
	}
	return nil
}

func (s *shift) begin(id uint64, c *call, began time.Time) error {
	target, err := url.ParseRequestURI(c.Target)
	if err != nil || !goesOnLink(target) {
		return fmt.Errorf("the worker sent a call for %.100q, which is not ACME's", c.Target)
	}
	if c.size() > maxCall(target.Path) {
		return fmt.Errorf("the worker sent a call of %d bytes", c.size())
	}
	v := &visit{shift: s, id: id, began: began, signer: c.SignedBy, stamp: c.Stamp, over: make(chan struct{})}
	var ok bool
	if v.letter, ok = s.account.Accept(s.parking, c.Source, c.size(), c.Room, v); !ok {
		s.link.Send(&task{ID: id, NoRoom: true})
		return nil
	}
	if v.digest = digestOf(target.Path, c.Body); acme.ActsOnce(target.Path) {
		v.settled = make(chan struct{})
	}
	v.ctx, v.cancel = context.WithCancel(context.Background()) // a shared parent would be one lock for all calls
	s.mu.Lock()
	s.visits[id] = v
	s.mu.Unlock()
	s.clerks.serve(job{v, c, target})
	return nil
}

// endCalls tells the handlers that the core is stopping.
func (s *shift) endCalls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.visits {
		v.cancel()
	}
}

// abandon lets the calls of a link that has broken be repeated, for a while.
func (s *shift) abandon() {
	s.mu.Lock()
	visits := s.visits
	s.visits = nil
	s.mu.Unlock()
	for _, v := range visits {
		v.lost = true
		close(v.over)
		v.settle(&v.abandoned)
	}
	go func() {
		pace.For(s.running, repeatTime)
		for _, v := range visits {
			v.forget()
		}
	}()
}

func (v *visit) forget() {
	v.cancel()
	v.settle(&v.forgotten)
}

// settle sets one of the things on which a call's memory depends. One that is lost keeps little,
// since its repeat needs the room.
func (v *visit) settle(flag *bool) {
	v.shift.mu.Lock()
	*flag = true
	free, remains := v.answered && v.forgotten, v.answered && v.abandoned
	v.shift.mu.Unlock()
	if remains {
		v.letter.Shrink(lostCost + v.kept.size())
	}
	if free {
		v.shift.spent.retire(v)
		v.letter.Close()
	}
}

func (v *visit) Began() time.Time { return v.began }

func (v *visit) Parked() { v.shift.link.Send(&task{ID: v.id, Park: true}) }

var answers = sync.Pool{New: func() any { return new(answer) }}

func (v *visit) Answer(a *serve.Answer) {
	out := answers.Get().(*answer)
	defer answers.Put(out)
	*out = answer{Header: out.Header[:0]}
	if a != nil && a.Len() < link.MaxItem/2 {
		out.Status, out.Body = a.Status(), a.Bytes()
		for name, values := range a.Header() {
			for _, value := range values {
				out.Header = append(out.Header, name, value)
			}
		}
	}
	if v.kept != nil { // by the visit that it repeats
		out = v.kept
	} else if v.settled != nil && out.Status/100 == 2 {
		v.kept = &answer{Status: out.Status, Header: slices.Clone(out.Header), Body: slices.Clone(out.Body)}
	}
	if v.shift.link.Send(&task{ID: v.id, Answer: out}); v.settled != nil {
		close(v.settled)
	}
	v.settle(&v.answered)
}

func (v *visit) Vouches(key []byte) bool {
	if v.signer == sha256.Sum256(key) {
		return true
	}
	answer := make(chan bool, 1)
	v.shift.mu.Lock()
	v.signed = answer
	v.shift.mu.Unlock()
	v.shift.link.Send(&task{ID: v.id, Key: key})
	timeout := time.NewTimer(vouchTime)
	defer timeout.Stop()
	select {
	case signed := <-answer:
		return signed
	case <-v.over:
	case <-timeout.C:
	}
	return false
}

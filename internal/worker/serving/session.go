package serving

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

const (
	// vouchTime is how long a worker has to check a signature, before the core does.
	vouchTime = 5 * time.Second
	// repeatTime is how long a worker or a balancer may take to send a lost call again.
	repeatTime = 30 * time.Second
	// lostCost is the memory of a lost call that has been answered.
	lostCost = 1 << 10
)

// A session is the core's end of one link.
type session struct {
	*Clients
	account *account
	link    *link.Link[report, task]
	// parking ends with the link, or when either end is stopping. A call's own context outlives
	// the link, since its client has not gone and must keep its place in line.
	parking    context.Context
	endParking context.CancelFunc
	expiry     atomic.Int64 // as last reported

	mu    sync.Mutex
	calls map[uint64]*relayedCall
}

// A relayedCall is a call at the core, until the worker says that it is over. It is the
// call's serve.Replier and its acme.Relay.
type relayedCall struct {
	session *session
	id      uint64
	paid    *serve.Call
	ctx     context.Context
	cancel  context.CancelFunc
	signer  digest    // as the worker said with the call
	signed  chan bool // the session's lock guards it; nil until the worker is asked
	began   time.Time
	over    chan struct{} // closed by the worker's word, or by the end of its link

	// The session's lock guards these. It is no longer paid for when the first two are set.
	answered, forgotten, abandoned bool
}

func (s *session) trouble() string {
	if s.parking.Err() != nil {
		return "stopping"
	}
	return ""
}

func (s *session) certificateExpiry() time.Time {
	if at := s.expiry.Load(); at != 0 {
		return time.Unix(at, 0)
	}
	return time.Time{}
}

func (s *session) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.calls) == 0
}

func (s *session) receive(r *report) error {
	s.mu.Lock()
	v := s.calls[r.ID]
	var signed chan bool
	if v != nil {
		signed = v.signed
	}
	if r.Over {
		delete(s.calls, r.ID)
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

func (s *session) begin(id uint64, c *call, began time.Time) error {
	target, err := url.ParseRequestURI(c.Target)
	if err != nil || !goesOnLink(target) {
		return fmt.Errorf("the worker sent a call for %.100q, which is not ACME's", c.Target)
	}
	if c.size() > maxCall(target.Path) {
		return fmt.Errorf("the worker sent a call of %d bytes", c.size())
	}
	v := &relayedCall{session: s, id: id, began: began, signer: c.SignedBy, over: make(chan struct{})}
	var ok bool
	if v.paid, ok = s.account.Accept(s.parking, c.Source, c.size(), c.Room, v); !ok {
		s.link.Send(&task{ID: id, NoRoom: true})
		return nil
	}
	v.ctx, v.cancel = context.WithCancel(context.Background()) // a shared parent would be one lock for all calls
	s.mu.Lock()
	s.calls[id] = v
	s.mu.Unlock()
	go func() {
		growStack(nil)
		v.serve(c, target)
	}()
	return nil
}

// growStack has a new goroutine's stack grow once, while there is nothing on it to copy.
//
//go:noinline
func growStack(never func([8 << 10]byte)) {
	if never != nil {
		never([8 << 10]byte{})
	}
}

func (v *relayedCall) serve(c *call, target *url.URL) {
	values := [...]string{c.ContentType, c.Origin, c.Agent}
	r := http.Request{
		Method: c.Method, Host: c.Host, URL: target, RequestURI: c.Target, RemoteAddr: c.Source, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{"Content-Type": values[0:1:1], "Origin": values[1:2:2], "User-Agent": values[2:3:3]},
		Body:   &serve.WholeBody{Buffer: *bytes.NewBuffer(c.Body)}, ContentLength: int64(len(c.Body)),
	}
	v.paid.Serve(v.session.handler, r.WithContext(acme.WithRelay(v.paid.Context(v.ctx), v)))
}

// endCalls tells the handlers that the core is stopping.
func (s *session) endCalls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.calls {
		v.cancel()
	}
}

// abandon lets the calls of a link that has broken go on for a while, so that their clients keep their places until the calls are sent again.
func (s *session) abandon() {
	s.mu.Lock()
	calls := s.calls
	s.calls = nil
	s.mu.Unlock()
	for _, v := range calls {
		close(v.over)
		v.settle(&v.abandoned)
	}
	go func() {
		pace.For(s.running, repeatTime)
		for _, v := range calls {
			v.forget()
		}
	}()
}

func (v *relayedCall) forget() {
	v.cancel()
	v.settle(&v.forgotten)
}

// settle sets one of the things on which a call's memory depends. One that is lost keeps little,
// since its repeat needs the room.
func (v *relayedCall) settle(flag *bool) {
	v.session.mu.Lock()
	*flag = true
	free, remains := v.answered && v.forgotten, v.answered && v.abandoned
	v.session.mu.Unlock()
	if remains {
		v.paid.Shrink(lostCost)
	}
	if free {
		v.paid.Close()
	}
}

func (v *relayedCall) Began() time.Time { return v.began }

func (v *relayedCall) Parked() { v.session.link.Send(&task{ID: v.id, Park: true}) }

func (v *relayedCall) Reply(r serve.Reply) {
	if len(r.Body) >= link.MaxItem/2 {
		r = serve.Reply{}
	}
	v.session.link.Send(&task{ID: v.id, Answer: &r})
	v.settle(&v.answered)
}

func (v *relayedCall) Vouches(key []byte) bool {
	if v.signer == sha256.Sum256(key) {
		return true
	}
	answer := make(chan bool, 1)
	v.session.mu.Lock()
	v.signed = answer
	v.session.mu.Unlock()
	v.session.link.Send(&task{ID: v.id, Key: key})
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

package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/base/files"
)

const (
	// maxHeld bounds the memory of a session's answers, which a name's owner chooses,
	// and can make it hold until the deadline. It is enough for 200 dns-01 records.
	maxHeld = 32 << 10
	// usualQueries keep their buffers for the next session.
	usualQueries = 8
)

var errTooLarge = fmt.Errorf("the name's records take more than %d KiB; remove those that are not needed", maxHeld>>10)

// A Session asks questions side by side under one deadline, from one goroutine.
// Names are in lower case. Errors do not repeat the name.
type Session struct {
	ctx      context.Context
	client   *Client
	socket   *socket
	queries  []*query
	wake     chan struct{}
	timer    *time.Timer
	started  time.Time
	deadline time.Time
	resendAt time.Time
	interval time.Duration // from the last sending to resendAt
	held     int           // the size of its answers
	probe    bool          // it tests the resolver, and so does not need to trust it
}

// Begin starts a session, which must be closed.
func (c *Client) Begin(ctx context.Context, timeout time.Duration) *Session {
	now := time.Now()
	interval := min(c.resendAfter(), timeout/4)
	s, _ := c.sessions.Get().(*Session)
	if s == nil {
		s = &Session{wake: make(chan struct{}, 1), timer: time.NewTimer(interval)}
	}
	*s = Session{
		ctx:      ctx,
		client:   c,
		socket:   c.ports.take(),
		queries:  s.queries[:0],
		wake:     s.wake,
		timer:    s.timer,
		started:  now,
		deadline: now.Add(timeout),
		resendAt: now.Add(interval),
		interval: interval,
	}
	return s
}

// Close abandons the questions that are still open. The session must not be used
// again, but its answers may be.
func (s *Session) Close() {
	s.timer.Stop()
	for _, q := range s.queries {
		if !q.replied.Load() {
			s.socket.forget(q)
		}
	}
	s.socket.release()
	s.client.sessions.Put(s)
}

// Secure reports whether the resolver verified, by DNSSEC, every answer that was read.
func (s *Session) Secure() bool {
	read := false
	for _, q := range s.queries {
		if q.done && !q.answer.Secure {
			return false
		}
		read = read || q.done
	}
	return read
}

// Ask adds a question to those that are sent together at the next wait.
func (s *Session) Ask(name string, qtype uint16) { s.ask(name, qtype) }

func (s *Session) ask(name string, qtype uint16) *query {
	name = strings.TrimSuffix(name, ".")
	var qualified string
	for _, q := range s.queries {
		if q.name[:len(q.name)-1] != name {
			continue
		}
		if q.qtype == qtype {
			return q
		}
		qualified = q.name
	}
	if qualified == "" {
		qualified = name + "."
	}
	s.queries = slices.Grow(s.queries, 1)[:len(s.queries)+1]
	q := s.queries[len(s.queries)-1] // an earlier session may have left one
	if q == nil {
		q = new(query)
		s.queries[len(s.queries)-1] = q
	}
	*q = query{name: qualified, qtype: qtype, wake: s.wake, packet: q.packet[:0], reply: q.reply[:0]}
	if err := q.pack(); err != nil {
		q.done, q.err = true, errors.New("the name does not fit in a query")
		return q
	}
	s.socket.register(q)
	return q
}

// Get waits for the records of a name, following CNAMEs. A name that does not
// exist is an Answer, not an error.
func (s *Session) Get(name string, qtype uint16) (Answer, error) {
	return s.get(name, qtype, s.deadline)
}

func (s *Session) get(name string, qtype uint16, deadline time.Time) (Answer, error) {
	answer, err := s.await(s.ask(name, qtype), deadline)
	for err == nil && answer.unfinished {
		chain, cached := answer.Aliases, answer.Cached
		answer, err = s.await(s.ask(chain[len(chain)-1], qtype), deadline)
		answer.Cached = max(answer.Cached, cached)
		if answer.Aliases = slices.Concat(chain, answer.Aliases); len(answer.Aliases) > maxAliases {
			err = errAliasLoop
		}
	}
	if err != nil {
		return Answer{}, &LookupError{name, qtype, err}
	}
	return answer, nil
}

// AsAnswered asks for some names side by side, a few at a time, and yields each when its reply has come or time is up.
func (s *Session) AsAnswered(names []string, qtype uint16) iter.Seq[string] {
	return func(yield func(string) bool) {
		for left := slices.Clone(names); len(left) > 0; {
			open, next := left[:min(len(left), usualQueries/2)], 0
			for _, name := range open {
				s.ask(name, qtype)
			}
			s.waitFor(s.deadline, func() bool {
				next = slices.IndexFunc(open, func(name string) bool { return s.ready(s.ask(name, qtype)) })
				return next >= 0
			})
			if next = max(next, 0); !yield(left[next]) {
				return
			}
			left = slices.Delete(left, next, next+1)
		}
	}
}

// AskAddresses asks the questions that Addresses will need.
func (s *Session) AskAddresses(name string) {
	s.Ask(name, dns.TypeAAAA)
	s.Ask(name, dns.TypeA)
}

// Addresses returns a host's IPv6 and IPv4 addresses. One family is enough: once it has a
// usable address, the other gets time for one resend, and its error comes beside them.
// On a retry the first family has not been enough, so the other gets half of the time left.
func (s *Session) Addresses(name string, usable func(netip.Addr) bool, retry bool) ([]netip.Addr, error) {
	six, four := s.ask(name, dns.TypeAAAA), s.ask(name, dns.TypeA)
	found := func(q *query) bool { return s.ready(q) && slices.ContainsFunc(appendAddresses(nil, q.answer), usable) }
	s.waitFor(s.deadline, func() bool { return found(four) || found(six) || s.ready(four) && s.ready(six) })
	deadline := s.deadline
	switch {
	case !found(four) && !found(six):
	case retry:
		deadline = time.Now().Add(time.Until(s.deadline) / 2)
	default:
		deadline = time.Now().Add(min(2*s.client.resendAfter(), time.Until(s.deadline)/4))
	}
	answer6, err6 := s.get(name, dns.TypeAAAA, deadline)
	answer4, err4 := s.get(name, dns.TypeA, deadline)
	return appendAddresses(appendAddresses(nil, answer6), answer4), cmp.Or(err4, err6)
}

func appendAddresses(addrs []netip.Addr, answer Answer) []netip.Addr {
	for _, rr := range answer.Records {
		var addr netip.Addr
		switch rr := rr.(type) {
		case *dns.A:
			addr, _ = netip.AddrFromSlice(rr.A.To4())
		case *dns.AAAA:
			addr, _ = netip.AddrFromSlice(rr.AAAA)
		}
		if addr.IsValid() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (s *Session) await(q *query, deadline time.Time) (Answer, error) {
	if !s.waitFor(deadline, func() bool { return s.ready(q) }) {
		return Answer{}, ErrTimeout
	}
	if q.err == nil && !s.believes(q) {
		return Answer{}, ErrDistrusted
	}
	return q.answer, q.err
}

// waitFor waits until the condition holds, and sends and resends open questions meanwhile.
func (s *Session) waitFor(deadline time.Time, condition func() bool) bool {
	for !condition() {
		now := time.Now()
		if !now.Before(deadline) {
			return false
		}
		if !now.Before(s.resendAt) {
			s.presumeLost(now)
		}
		s.send()
		s.timer.Reset(min(deadline.Sub(now), s.resendAt.Sub(now)))
		select {
		case <-s.wake:
		case <-s.timer.C:
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

func (s *Session) send() {
	packets := make([][]byte, 0, maxTrain)
	for _, q := range s.queries {
		if !q.sent && !q.done && !q.replied.Load() {
			q.sent, packets = true, append(packets, q.packet)
		}
	}
	s.socket.send(packets)
}

func (s *Session) presumeLost(now time.Time) {
	for _, q := range s.queries {
		q.sent = false
	}
	s.interval = min(resendBackoff*s.interval, s.deadline.Sub(s.started)/2)
	s.resendAt = now.Add(s.interval)
}

// ready reports whether q has its result, and reads its reply if that has just come.
func (s *Session) ready(q *query) bool {
	if q.done {
		return true
	}
	if !q.replied.Load() {
		return false
	}
	q.done = true
	s.client.noteLatency(time.Since(s.started))
	packet := q.reply
	if packet[2]&truncatedBit != 0 {
		if packet, q.err = s.overTCP(q); q.err != nil {
			if !files.Exhausted(q.err) && !errors.Is(q.err, ErrBusy) && !errors.Is(q.err, ErrNoTCP) { // which the caller must not blame on the name
				q.err = errors.New("the answer was truncated, and TCP failed")
			}
			return true
		}
	}
	q.answer, q.err = parseAnswer(packet, q.name, q.qtype)
	if size := q.answer.size(); s.held+size > maxHeld {
		q.answer, q.err = Answer{}, errTooLarge
	} else {
		s.held += size
	}
	if len(s.queries) > usualQueries {
		q.reply = nil
	}
	return true
}

package acme

import (
	"time"

	"github.com/lantern-trust/lantern/api"
)

// halted returns what halts have to do with this door's getting no certificate, or nil.
func (s *Server) halted() *api.RetryError {
	if s.Halted == nil {
		return nil
	}
	return s.Halted()
}

// checkNotHalted refuses a call that nothing but the end of a halt could help. People end a halt, so it is not held.
func (s *Server) checkNotHalted() error {
	why := s.halted()
	if why == nil || why.After <= time.Second {
		return nil
	}
	p := tryLater(why.After, why.Reason)
	p.final = true
	return p
}

// errUnendorsed is for a finalize whose client can wait no longer.
func (s *Server) errUnendorsed() error {
	if why := s.halted(); why != nil {
		return tryLater(why.After, why.Reason+"; repeat the call, or poll the order")
	}
	return tryLater(time.Second, "five operators have yet to endorse the order; repeat the call, or poll the order")
}

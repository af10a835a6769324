package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/request"
)

// A site is one certificate's directory while a run has it. It holds no
// certificate, since a run may have ten thousand sites.
type site struct {
	*session
	*folder
	settings *settings
	recorded bool // the settings came from settingsFile
	pending  *pending
	reloads  []string                         // the commands that follow a change
	say      func(format string, args ...any) // for what matters only when it is the one site
}

// Close lets other runs have the directory.
func (s *site) Close() error { return s.folder.Close() }

// order returns the order for the site's settings: the unfinished request if
// that asks for the same and resume is set, and otherwise a new one.
func (s *site) order(ctx context.Context, solver client.Solver, changeKey, resume bool) (o client.Order, err error) {
	o = client.Order{Solver: solver, Operator: s.Operator}
	if o.Account, err = s.account(); err != nil {
		return o, err
	}
	subject, err := s.soundSubject(changeKey)
	if err != nil {
		return o, err
	}
	if o.Request, err = s.client.NewRequest(o.Account.Public(), subject, solver.Method(), s.settings.Names...); err != nil {
		return o, err
	}
	if bytes.Equal(o.Request.Account, subject) {
		return o, errors.New("the certificate's key is the account key: use two different keys")
	}
	if err := request.Sign(s.Policy, o.Account, o.Request); err != nil {
		return o, err
	}

	p := s.pending
	if p != nil && resume && p.asksFor(s.Policy, o.Request) {
		s.say("Resuming request %v.", p.ID)
		if p.Receipt != nil && p.Receipt.Verify(s.Policy, p.ID) != nil {
			p.Receipt = nil // submitting again gets another
		}
	} else {
		s.abandon(ctx, solver)
		p = newPending(s.Policy, o.Request)
		s.say("The request's ID is %v.", p.ID)
	}
	o.Request, o.Receipt = p.request, p.Receipt
	o.Acknowledged = func(ack client.Ack) error {
		s.pending.Receipt = ack.Receipt
		err := s.savePending(s.pending)
		s.pending.Receipt = nil // it is large, and the client has it
		return err
	}
	o.Replaced = func(next *request.Request, cause error) error {
		s.say("That request came to nothing, through no fault of yours: %v\nSending a new one, %v.", cause, next.ID(s.Policy))
		return s.savePending(newPending(s.Policy, next))
	}
	return o, s.savePending(p)
}

// abandon takes down an earlier request's responses, if this run's solver can.
func (s *site) abandon(ctx context.Context, solver client.Solver) {
	if s.pending == nil {
		return
	}
	s.say("Dropping the unfinished request %v, and starting anew.", s.pending.ID)
	if s.pending.request.Method != solver.Method() {
		return
	}
	challenges, err := client.Challenges(s.Policy, s.pending.request)
	if err == nil {
		s.abandoning.Lock()
		err = solver.Remove(ctx, challenges)
		s.abandoning.Unlock()
	}
	if err != nil {
		s.printf("Warning: %s: the challenge responses of an earlier request are still up: %v", s.dir, err)
	}
}

// conclude takes the end of the site's order, and returns its new certificate.
// A request is remembered only if it was interrupted.
func (s *site) conclude(ctx context.Context, der []byte, err error) (*kept, error) {
	switch {
	case der != nil && err != nil:
		s.printf("Warning: %s: the challenge responses are still up: %v", s.dir, err)
	case der == nil && ctx.Err() != nil:
		return nil, fmt.Errorf("stopped: %w\nRun the same command again to resume", err)
	case der == nil:
		return nil, errors.Join(err, s.remove(pendingFile))
	}
	if _, err := s.keep(der); err != nil {
		return nil, err
	}
	all, err := s.certificates()
	if err != nil {
		return nil, err
	}
	s.markRevoked(ctx, all[1:])
	return s.tidy(ctx, all)
}

// tidy does all that follows from the certificates that the site keeps, and
// returns the newest, if there is one. It is the second half of taking a new
// certificate, and so also the recovery from a crash in the middle of that.
func (s *site) tidy(ctx context.Context, all []*kept) (*kept, error) {
	if len(all) == 0 {
		return nil, nil
	}
	if err := s.addKeys(all); err != nil {
		return all[0], err
	}
	if err := s.addStandalone(ctx, all[0]); err != nil {
		return all[0], err
	}
	if err := s.publish(all, time.Now()); err != nil {
		return all[0], err
	}
	if s.pending == nil || !s.pending.answeredBy(s.Policy, all[0]) {
		return all[0], nil
	}
	if err := errors.Join(s.saveSettings(), s.sync("")); err != nil {
		return all[0], err
	}
	s.pending = nil
	return all[0], s.remove(pendingFile)
}

func (s *site) saveSettings() error {
	if s.recorded {
		return nil
	}
	text, err := s.settings.marshal()
	if err != nil {
		return err
	}
	return s.write(settingsFile, text)
}

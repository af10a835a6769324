package owner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/request"
)

// A site is one certificate's directory while a run has it. It holds no
// certificate, since a run may have ten thousand sites.
type site struct {
	*session
	*folder
	recorded   *settings // those of settingsFile, if it can be read
	settings   *settings // to ask with: the recorded ones, or some that have yet to bring a certificate
	edition    string    // of settingsFile, when settings were chosen
	pending    *pending
	newest     struct{ batch, index uint64 }    // of the certificates that were last read
	fresh      *kept                            // has just been issued, so no window or notice has news of it
	sent       bool                             // the operators may have the pending request
	answered   bool                             // the pending request has its certificate, and not all that follows could be written
	noted      []byte                           // what this run has put in cleanupFile
	runsReload string                           // the run's own command, beside the site's
	unverified bool                             // cert.pem is new, and cannot be checked yet
	mayBeStale bool                             // a reload that is owed has failed, or its command cannot be read
	needsClose time.Time                        // if server.pem may not last until the timer's next run: when its successor gets a compact form
	lapsed     bool                             // see lapseFile
	say        func(format string, args ...any) // for what matters only when it is the one site

	noting  sync.Mutex // held for changes and reloadFile, since a reload runs beside the order
	changes int        // that this run has made to the files that servers read

	madeAccount bool // in this run, so no record can name it yet
}

// standing returns the settings that say what is served, or nil if there are none.
func (s *site) standing() *settings { return cmp.Or(s.recorded, s.settings) }

// Close lets other runs have the directory.
func (s *site) Close() error { return s.folder.Close() }

// order returns the order for the site's settings: the unfinished request if
// that asks for the same and resume is set, and otherwise a new one.
func (s *site) order(solver client.Solver, changeKey, resume bool) (o client.Order, err error) {
	o = client.Order{Solver: solver, Operator: s.Operator, Rekey: s.rekey}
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

	o.Abandoned, _ = load(s.folder, cleanupFile, request.Parse) // A damaged note must not stop a renewal.
	p := s.pending
	if p != nil && resume && !s.answered && p.timely(s.Policy, o.Request.Batch) && p.asksFor(s.Policy, o.Request) {
		s.say("Resuming request %v.", p.ID)
		s.sent = true
	} else {
		if p != nil {
			s.say("Dropping the unfinished request %v, and starting anew.", p.ID)
			o.Abandoned = p.request
			if err := s.noteDropped(); err != nil {
				return o, err
			}
		}
		p = s.newPending(o.Request)
		s.say("The request's ID is %v.", p.ID)
	}
	o.Request, o.Receipt, o.After = p.request, p.Receipt, p.After
	o.Acknowledged = func(ack client.Ack) error {
		if s.sent = true; ack.Certificate != nil {
			return nil // That is kept in its place.
		}
		s.pending.Receipt = ack.Receipt
		err := s.savePending(s.pending)
		if noRoom(err) {
			return fmt.Errorf("%w: %w", errNoRoomForReceipt, err)
		}
		return err
	}
	o.Replaced = func(next *request.Request, cause error) error {
		s.say("That request came to nothing, through no fault of yours: %v\nSending a new one, %v.", cause, next.ID(s.Policy))
		if err := s.noteEnded(cause); err != nil {
			return err
		}
		s.sent = false
		return s.savePending(s.newPending(next))
	}
	return o, s.savePending(p)
}

// forget drops the unfinished request, and the key that was made for it.
func (s *site) forget() error {
	s.pending, s.answered = nil, false
	return errors.Join(s.remove(pendingFile), s.remove(nextKeyFile))
}

var errNoRoomForReceipt = errors.New("there is no room to save the receipt")

// fail takes the end of an order that has brought no certificate. A request is
// resumed only if it was interrupted, had no room for its receipt, or would otherwise leave no trace.
func (s *site) fail(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("stopped: %w\nRun the same command again to resume", err)
	}
	if errors.Is(err, errNoRoomForReceipt) {
		return err
	}
	if unnoted := s.noteEnded(err); unnoted != nil {
		return errors.Join(err, unnoted)
	}
	return errors.Join(err, s.forget())
}

// endCleanup takes the end of an order that has brought its certificate. A cleanup
// that was cut off is left to the site's next order.
func (s *site) endCleanup(ctx context.Context, err error) {
	if err != nil {
		s.printf("Warning: %s: challenge responses are still up: %v", s.dir, err)
	}
	if s.noted != nil && (err == nil || ctx.Err() == nil) && s.holds(cleanupFile, s.noted) { // Another run may have the site by now.
		_ = os.Remove(s.path(cleanupFile)) // or else the cleanup is only repeated
	}
}

// accept takes the certificate that the site's order has brought, and returns its newest.
func (s *site) accept(ctx context.Context, der []byte) (*kept, error) {
	k, err := s.keep(ctx, der, s.now())
	if err != nil {
		return nil, err
	}
	if k.compact == nil && s.now().Before(s.Policy.Close(s.batchOf(k))) {
		s.fresh = k
		defer func() { s.fresh = nil }()
	}
	all, err := s.certificates(ctx)
	if len(all) == 0 {
		return nil, cmp.Or(err, errors.New("the new certificate cannot be read back"))
	}
	return all[0], errors.Join(err, s.tidy(ctx, all))
}

// tidy does all that follows from the certificates that the site keeps. It is the
// second half of taking a new certificate, and so also the recovery from a crash in
// the middle of that. No step's failure keeps server.pem from moving on.
func (s *site) tidy(ctx context.Context, all []*kept) error {
	if len(all) == 0 {
		return nil
	}
	err := errors.Join(s.endSwitch(), s.addKeys(all))
	s.answered = s.pending != nil && s.settings != nil && s.pending.answeredBy(s.Policy, all[0])
	if s.answered {
		s.noteRequest(all[0])
		err = errors.Join(err, s.saveSettings())
	}
	err = errors.Join(err, s.addCompact(ctx, all), s.addStandalone(ctx, all[0]), s.outliveSigners(ctx, all), s.publish(ctx, all))
	// Any later run can write the other files, with no need of the request.
	if s.answered && (err == nil || s.settings == s.recorded && s.certificateIn(certificateFile).is(all[0]) && !s.changingKey()) {
		err = errors.Join(err, s.endRequest())
	}
	return err
}

// endRequest forgets the request that has brought the newest certificate.
func (s *site) endRequest() (err error) {
	if s.pending.request.Method == request.DNS01 {
		s.noted = s.pending.Request
		err = s.write(cleanupFile, s.noted)
	}
	if !s.stillWishes() {
		err = errors.Join(err, s.remove(wishFile))
	}
	if err := errors.Join(err, s.sync("")); err != nil {
		return err
	}
	return s.forget()
}

package checking

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	roomEvery = 100 * time.Millisecond
	// distance multiplies the steps that a prober wants queued, to cover their way here.
	distance = 4
)

// Work checks for the core that transport leads to, for the life of one link, and
// returns why that ended. Steps that are under way then are abandoned.
func Work(ctx context.Context, transport *http.Transport, config validate.Config, log *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	s := &shift{ctx: ctx, config: config, log: log, link: link.Dial[task, report](transport, Path)}
	err := s.link.Run(ctx, s.receive)
	cancel()
	s.running.Wait()
	return err
}

// A shift is a worker's end of one link.
type shift struct {
	ctx     context.Context
	config  validate.Config
	log     *slog.Logger
	link    *link.Link[task, report]
	running sync.WaitGroup

	// These come with the first setup.
	policy *policy.Policy
	prober *validate.Prober
	unfit  bool // it could make no prober
}

func (s *shift) receive(t *task) error {
	switch {
	case s.unfit:
	case t.Setup != nil && s.prober == nil:
		return s.begin(t.Setup)
	case t.Setup != nil:
		s.prober.Follow(t.Setup.Settings)
	case s.prober == nil:
		return errors.New("the core sent work before its settings")
	case t.Step != nil:
		s.prober.Take(t.Step, reporter{s.link, t.ID})
	case t.Prove != nil:
		s.running.Go(func() { s.link.Send(&report{ID: t.ID, Proofs: prove(s.policy, t.Prove)}) })
	case t.Finalize != nil:
		s.running.Go(func() {
			subject, _ := acme.VerifyFinalize(t.Finalize.Body, t.Finalize.Key, t.Finalize.Names) // the core finds out why not
			s.link.Send(&report{ID: t.ID, Proofs: []string{string(subject)}})
		})
	default:
		return errors.New("the core sent work of an unknown kind; upgrade this worker")
	}
	return nil
}

func (s *shift) begin(with *setup) (err error) {
	if s.policy, err = policy.Parse(with.Policy); err != nil {
		return fmt.Errorf("the core's policy: %w", err)
	}
	if s.prober, err = validate.NewProber(s.policy, with.Settings, s.config, s.log); err != nil {
		s.unfit = true
		s.log.Error("cannot check sites until this is mended", "error", err)
		s.running.Go(func() { s.awaitMending(with) })
		return nil
	}
	s.log.Info("checking for the core")
	s.running.Go(func() { s.prober.Run(s.ctx) })
	for _, allowance := range s.config.Allowances(s.policy) {
		s.log.Warn("a setting for tests is in force", "allowance", allowance)
	}
	s.running.Go(s.reportRoom)
	return nil
}

// awaitMending keeps the link with no room, by which the core sees that the worker is failing.
func (s *shift) awaitMending(with *setup) {
	for pace.For(s.ctx, time.Second) {
		if trial, err := validate.NewProber(s.policy, with.Settings, s.config, s.log); err == nil {
			s.link.Close(errors.New("it can check sites again"))
			trial.Run(s.ctx) // which closes its sockets
		}
	}
}

func (s *shift) reportRoom() {
	var told validate.Room
	allowances := s.config.Allowances(s.policy)
	for ok := true; ok; ok = pace.For(s.ctx, roomEvery) {
		room := s.prober.Room()
		if room.Ahead *= distance; room != told {
			told = room
			s.link.Send(&report{Room: &room, Allowances: allowances})
			allowances = nil
		}
	}
}

func prove(p *policy.Policy, encoded [][]byte) []string {
	requests, ids, reasons := make([]*request.Request, len(encoded)), make([]request.ID, len(encoded)), make([]string, len(encoded))
	for i, b := range encoded {
		if r, err := request.Parse(b); err != nil {
			reasons[i] = err.Error()
		} else {
			requests[i], ids[i] = r, r.ID(p)
		}
	}
	for i, err := range proof.Check(p, requests, ids) {
		if err != nil {
			reasons[i] = err.Error()
		}
	}
	return reasons
}

// A reporter is the validate.Caller of a step.
type reporter struct {
	link *link.Link[task, report]
	id   uint64
}

func (r reporter) Begun()                       { r.link.Send(&report{ID: r.id}) }
func (r reporter) Done(result *validate.Result) { r.link.Send(&report{ID: r.id, Result: result}) }

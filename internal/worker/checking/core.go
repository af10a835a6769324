package checking

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// These bound what one worker can make the core keep track of.
	maxSockets    = 1 << 18
	maxAhead      = 1 << 13
	maxAllowances = 16
)

// A Validator takes checkers on. Its methods are those of validate.Validator.
type Validator interface {
	Hire(validate.Checker) (dismiss func())
	Settings(*policy.Policy) validate.Settings
}

// Workers are a core's checking workers. It is safe for concurrent use.
type Workers struct {
	hub       *hub.Hub
	validator Validator
	asked     *semaphore.Weighted

	mu      sync.Mutex
	setup   *setup
	present []*remote
}

// Accept has a hub give its checking workers to a validator, under a policy.
func Accept(h *hub.Hub, v Validator, p *policy.Policy) *Workers {
	w := &Workers{hub: h, validator: v, asked: semaphore.NewWeighted(maxAsked)}
	w.Follow(p)
	h.HandleLinks(Path, credential.Check, link.Handler(w.serve))
	return w
}

// Follow takes a policy that has come into force.
func (w *Workers) Follow(p *policy.Policy) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.setup = &setup{p.Marshal(), w.validator.Settings(p)}
	for _, r := range w.present {
		r.link.Send(&task{Setup: w.setup})
	}
}

func (w *Workers) serve(ctx context.Context, l *link.Link[report, task]) error {
	r := &remote{name: hub.Caller(ctx).Name, link: l, steps: map[uint64]pending{}, proofs: map[uint64]chan<- []string{}}
	w.mu.Lock()
	l.Send(&task{Setup: w.setup})
	w.present = append(w.present, r)
	w.mu.Unlock()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.watch(ctx)
	dismiss := func() {}
	err := w.hub.Attend(ctx, r.trouble, func() error {
		return l.Run(ctx, func(news *report) error {
			if news.Room == nil {
				return r.receive(news)
			}
			news.Room.Sockets, news.Room.Ahead = min(max(news.Room.Sockets, 0), maxSockets), min(max(news.Room.Ahead, 0), maxAhead)
			if r.room.Swap(news.Room) == nil {
				w.mu.Lock()
				r.allowances = slices.Clone(news.Allowances[:min(len(news.Allowances), maxAllowances)])
				w.mu.Unlock()
				dismiss = w.validator.Hire(r)
			}
			return nil
		})
	})
	dismiss()
	w.mu.Lock()
	w.present = slices.DeleteFunc(w.present, func(other *remote) bool { return other == r })
	w.mu.Unlock()
	r.loseAll()
	return err
}

// Allowances returns the workers' settings that only a lab should have, with repeats.
func (w *Workers) Allowances() (all []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.present {
		for _, allowance := range r.allowances {
			all = append(all, request.Printable(allowance, request.MaxDetailSize))
		}
	}
	return all
}

// A remote is a worker, for the life of one link.
type remote struct {
	name    string
	link    *link.Link[report, task]
	room    atomic.Pointer[validate.Room] // nil until it is ready
	proving atomic.Int64                  // requests
	late    atomic.Bool                   // with proofs, and so is given no more until they come

	// These are under the lock of Workers.
	allowances []string

	telling sync.Mutex // is taken before mu, so that no caller hears Done before Begun

	mu     sync.Mutex
	last   uint64             // ID
	steps  map[uint64]pending // nil once the link has broken
	proofs map[uint64]chan<- []string
	mute   time.Duration // for which it has had a step queued, and reported on none
	age    time.Duration // as watch has counted it
}

type pending struct {
	validate.Caller
	due          time.Duration // the remote's age by which it must have ended
	needsAddress bool          // a lookup before a visit
	begun        bool
}

// Room implements validate.Checker.
func (r *remote) Room() validate.Room { return *r.room.Load() }

func (r *remote) trouble() string {
	switch room := r.room.Load(); {
	case room == nil:
		return "it is starting, or cannot start to check; see its log"
	case room.Failing:
		return "its resolver or network is failing"
	}
	return ""
}

// Take implements validate.Checker.
func (r *remote) Take(s *validate.Step, c validate.Caller) {
	r.mu.Lock()
	if r.steps == nil {
		r.mu.Unlock()
		go pending{Caller: c}.end(&validate.Result{Lost: true})
		return
	}
	r.last++
	id := r.last
	r.steps[id] = pending{
		Caller: c, due: r.age + s.Timeout + maxOverrun, needsAddress: s.Kind == validate.LookUp && !s.Method.ByDNS(),
	}
	r.mu.Unlock()
	r.link.Send(&task{ID: id, Step: s})
}

func (p pending) end(result *validate.Result) {
	if !p.begun {
		p.Begun()
	}
	p.Done(result)
}

func (r *remote) receive(news *report) error {
	if news.Proofs != nil {
		if answer := r.takeProof(news.ID); answer != nil {
			answer <- news.Proofs
		}
		r.late.Store(false)
		return nil
	}
	r.telling.Lock()
	defer r.telling.Unlock()
	switch step, err := r.advance(news); {
	case err != nil:
		return err
	case news.Result != nil:
		step.end(trimmed(news.Result))
	case !step.begun:
		step.Begun()
	}
	return nil
}

// advance notes a report on a step, and returns the step as it was.
func (r *remote) advance(news *report) (pending, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	step, asked := r.steps[news.ID]
	if !asked {
		return step, errors.New("it reported on a step that it does not have")
	}
	if err := step.check(news.Result); err != nil {
		return step, err
	}
	if r.mute = 0; news.Result != nil {
		delete(r.steps, news.ID)
	} else {
		begun := step
		begun.begun = true
		r.steps[news.ID] = begun
	}
	return step, nil
}

// Recall implements validate.Recaller. The worker still reports on the steps, to nobody.
func (r *remote) Recall() {
	r.telling.Lock()
	defer r.telling.Unlock()
	var recalled []pending
	r.mu.Lock()
	for id, step := range r.steps {
		recalled = append(recalled, step)
		step.Caller = nobody{}
		r.steps[id] = step
	}
	r.mu.Unlock()
	for _, step := range recalled {
		step.end(&validate.Result{Lost: true})
	}
}

type nobody struct{}

func (nobody) Begun()                {}
func (nobody) Done(*validate.Result) {}

// loseAll ends what the worker had, so that it goes to the others.
func (r *remote) loseAll() {
	r.mu.Lock()
	steps, proofs := r.steps, r.proofs
	r.steps, r.proofs = nil, nil
	r.mu.Unlock()
	for _, answer := range proofs {
		answer <- nil
	}
	for _, step := range steps {
		step.end(&validate.Result{Lost: true})
	}
}

package desk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An office is operator 1's desk, and all that is around it. Unless it is told otherwise, each operator passes
// every request at once, and the log then has its certificate.
type office struct {
	*Desk
	t         *testing.T
	policy    *policy.Policy
	names     int // that the operators have had room for
	sockets   line.ByStanding
	validator line.Validator
	visits    line.Sockets
	entered   uint64 // in the open batch

	lock    sync.Mutex
	checked []string
	jobs    []validate.Job
	withins []time.Duration // of the claims
	closed  error
	queued  string // a name whose host has a queue
	silent  bool   // no operator gives a verdict
	verdict request.Verdict
	stage   slicer.Stage // to which the slicer takes a request
	issued  map[request.ID]func(slicer.Answer)
	log     map[request.ID]*api.Status

	turnedAway atomic.Int64

	claimTakes time.Duration
	located    int  // requests
	hostRoom   int  // claims that the host with a queue grants all the same
	serves     bool // that host is getting through its names
	aside      int

	fetching bool // its log cannot tell
	behind   bool // its log gets every request at the barrier

	unconfirmed bool // no barrier passes
}

func inOffice(t *testing.T, perSource int, test func(*office)) {
	synctest.Test(t, func(t *testing.T) {
		o := &office{
			t: t, sockets: line.Sockets{All: 1 << 20}.Fit(0, 7), stage: slicer.Complete,
			issued: map[request.ID]func(slicer.Answer){}, log: map[request.ID]*api.Status{},
		}
		o.policy, _ = policytest.New(policy.Policy{Start: time.Now(), Instant: true}, 7)
		o.Desk = New(o, Options{
			Self: 1, Validator: o, Check: o.check, Send: o.toPeer, DiskFull: func() bool { return false }, Unable: func() bool { return false },
			Refused: func(count int) { o.turnedAway.Add(int64(count)) }, Acknowledged: func(int) {},
			Now: time.Now, PerSource: perSource, Logger: slog.New(slog.DiscardHandler),
			Weigh: func(line.Owner) line.Weights { return line.Weights{Source: 1, Account: 1} },
		})
		o.allow(0)
		go func() { _ = o.Run(t.Context()) }()
		test(o)
	})
}

func locked[T any](o *office, v *T) T {
	o.lock.Lock()
	defer o.lock.Unlock()
	return *v
}

func set[T any](o *office, v *T, to T) {
	o.lock.Lock()
	defer o.lock.Unlock()
	*v = to
}

func (o *office) Closed() error                       { return locked(o, &o.closed) }
func (o *office) Crowded() bool                       { return locked(o, &o.queued) != "" }
func (o *office) Newest() *policy.Policy              { return locked(o, &o.policy) }
func (o *office) Passed(request.ID, policy.Set)       {}
func (o *office) Sound() bool                         { return true }
func (o *office) Queued() bool                        { return o.validator.Queued }
func (o *office) Sockets() int                        { return o.validator.Sockets }
func (o *office) Visits() line.Sockets                { return o.visits }
func (o *office) RegisteredDomain(name string) string { return name }

func (o *office) Timeout() time.Duration      { return 30 * time.Second }
func (o *office) Aside() int                  { return locked(o, &o.aside) }
func (o *office) Serves(validate.Target) bool { return locked(o, &o.serves) }

func (o *office) Demands(ctx context.Context, names []string, _ request.Method) []validate.Demand {
	pace.For(ctx, locked(o, &o.claimTakes))
	o.lock.Lock()
	defer o.lock.Unlock()
	if o.located++; names[0] == o.queued {
		return []validate.Demand{{Target: validate.Target{Kind: validate.Host}, Names: 1}}
	}
	return []validate.Demand{{Names: 1}}
}

func (o *office) Claim(d validate.Demand, within time.Duration) bool {
	o.lock.Lock()
	defer o.lock.Unlock()
	if o.withins = append(o.withins, within); d.Kind != validate.Host || o.queued == "" {
		return true
	}
	granted := o.hostRoom > 0
	o.hostRoom = max(o.hostRoom-1, 0)
	return granted
}

func (o *office) check(job validate.Job) {
	o.lock.Lock()
	defer o.lock.Unlock()
	if o.checked, o.jobs = append(o.checked, job.Request.Names[0]), append(o.jobs, job); !o.silent {
		go job.Done(o.verdict)
	}
}

func (o *office) toPeer(to int, packet []byte) {
	messages, err := native.Parse(o.Newest(), packet)
	if err != nil {
		o.t.Error(err)
	}
	for _, m := range messages {
		if ask, ok := m.(native.Ask); ok && !locked(o, &o.silent) {
			o.Receive(to, native.Marshal(native.Answer{ID: ask.ID, Verdict: locked(o, &o.verdict)}))
		}
	}
}

func (o *office) Issue(r *request.Request, _ policy.Set, news func(slicer.Answer)) func() {
	id := r.ID(o.Newest())
	o.lock.Lock()
	o.issued[id] = news
	o.lock.Unlock()
	o.reach(id, locked(o, &o.stage))
	return func() {
		o.lock.Lock()
		defer o.lock.Unlock()
		delete(o.issued, id)
	}
}

// reach has the slicer take a request to a stage.
func (o *office) reach(id request.ID, stage slicer.Stage) {
	o.lock.Lock()
	if stage == slicer.Included || stage == slicer.Complete {
		o.log[id] = &api.Status{ID: id, State: api.Included, Entries: []api.Entry{{Index: 9}}}
	}
	if stage == slicer.Complete {
		o.log[id].Certificate = []byte{1}
	}
	news := o.issued[id]
	o.lock.Unlock()
	if news != nil {
		news(slicer.Answer{ID: id, Stage: stage, Entry: &slicer.Entry{Index: 9}})
	}
}

func (o *office) Logged(_ context.Context, id request.ID) (*api.Status, error) {
	o.lock.Lock()
	defer o.lock.Unlock()
	if o.fetching {
		return nil, &api.RetryError{Reason: "fetching"}
	} else if o.log[id] == nil {
		return nil, api.ErrUnknown
	}
	return o.log[id], nil
}

func (o *office) Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) {
		for _, id := range ids {
			if locked(o, &o.behind) {
				o.reach(id, slicer.Complete)
			}
			status, err := o.Logged(ctx, id)
			if here := o.Status(id); here != nil && errors.Is(err, api.ErrUnknown) {
				status, err = here, nil
			}
			if locked(o, &o.unconfirmed) {
				status, err = nil, &api.RetryError{Reason: "catching up"}
			}
			if !yield(status, err) {
				return
			}
		}
	}
}

// allow has every operator tell of room for so many more names.
func (o *office) allow(names int) {
	o.names += names
	all := make([]slicer.Peer, 7)
	for i := range all {
		all[i] = slicer.Peer{Operator: i + 1, Up: true, Load: message.Load{Room: 3 * o.names, Disk: int64(wholeShare.Bytes)}}
		for standing, names := range o.sockets {
			all[i].Load.Fit[standing] = 3 * names
		}
	}
	o.Update(slicer.Summary{Policy: o.policy, Batch: o.policy.OpenBatch(time.Now()), Entries: o.entered, Up: o.policy.Members(), Self: all[0], Peers: all[1:]})
	synctest.Wait()
}

func (o *office) setLeft(left ration.Left) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.allowance.Left = left
}

func (o *office) load(queued bool, sockets int) map[int]message.Load {
	o.validator = line.Validator{Queued: queued, Sockets: sockets}
	return o.Load().For
}

// moment is longer than a request takes when nothing holds it up.
const moment = 10 * gatherTime

func (o *office) wantChecked(when string, want ...string) {
	o.t.Helper()
	time.Sleep(2 * gatherTime)
	if got := locked(o, &o.checked); !slices.Equal(got, want) {
		o.t.Fatalf("%s: %v are checked, want %v", when, got, want)
	}
}

// keyOf returns an Ed25519 key that stands for a name.
func keyOf(name string) []byte {
	hash := sha256.Sum256([]byte(name))
	return append([]byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"), hash[:]...)
}

func (o *office) entries(names ...string) (list []frontdoor.Entry) {
	for _, name := range names {
		r := &request.Request{Batch: o.policy.OpenBatch(time.Now()), Method: request.HTTP01, Names: []string{name}, Account: keyOf(name), Key: keyOf("")}
		account, _ := request.Thumbprint(r.Account)
		list = append(list, frontdoor.Entry{Owner: line.Owner{Source: "here", Account: account}, Ticket: sha256.Sum256(r.Append(nil)), ID: r.ID(o.policy), Request: r})
	}
	return list
}

// revocations are signed by their certificates' keys, and list them.
func (o *office) revocations(names ...string) []frontdoor.Entry {
	list := o.entries(names...)
	for i, e := range list {
		r := e.Request
		r.Method, r.Key, r.Revocation = request.Signature, r.Account, (&api.Origin{Indexes: []uint64{1}}).Revocation(sha256.Sum256(r.Account))
		list[i].ID = r.ID(o.policy)
	}
	return list
}

// call enters requests. Its result waits for the answers, and has a word for each.
func (o *office) call(ctx context.Context, hold time.Duration, list []frontdoor.Entry) (result func() string) {
	answers := make(chan []string, 1)
	go func() {
		results, _ := o.Enter(ctx, list, hold)
		var words []string
		for _, r := range results {
			switch retry, _ := errors.AsType[*api.RetryError](r.Err); {
			case r.Err == nil && r.Status.Certificate != nil:
				words = append(words, "certificate")
			case r.Err == nil:
				words = append(words, string(r.Status.State))
			case retry.InLine:
				words = append(words, "in line")
			default:
				words = append(words, "refused")
			}
		}
		answers <- words
	}()
	synctest.Wait()
	return func() string { return fmt.Sprint(<-answers) }
}

func (o *office) want(result func() string, want string, after time.Duration) {
	o.t.Helper()
	began := time.Now()
	if got := result(); got != want || (time.Since(began)-after).Abs() > moment {
		o.t.Fatalf("got %s after %v, want %s after %v", got, time.Since(began), want, after)
	}
}

// Package issuertest stands in for a whole consortium behind the public API,
// for tests of what lies outside it. Its slices, log and signatures are real.
// It validates nothing: the test decides each outcome.
package issuertest

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Operators is the size of the consortium, and Everyone is all of it.
const (
	Operators            = 7
	Everyone  policy.Set = 1<<(Operators+1) - 2
)

// An Issuer is a frontdoor.Issuer. It is safe for concurrent use.
type Issuer struct {
	Policy *policy.Policy
	Store  *logstore.Store
	// AtOnce, if set, judges each request as it is submitted, and returns those who say yes.
	AtOnce func(*request.Request) policy.Set

	t    testing.TB
	keys []*keys.Keys

	judging sync.Mutex

	mu       sync.Mutex
	known    map[request.ID]*record
	accepted []*record        // for the next batch
	revoked  *revocation.List // by the next batch
	edge     mtc.Edge
	changed  chan struct{}
	sliced   *slicedLog // nil in format 2
}

type record struct {
	request *request.Request
	status  api.Status
}

// New returns an issuer with an empty log. The template is as for
// policytest.New, except that the default start is now. If it is Instant, the log is of format 3.
func New(t testing.TB, template policy.Policy) *Issuer {
	if template.Start.IsZero() {
		template.Start = time.Now().Truncate(time.Second)
	}
	p, operatorKeys := policytest.New(template, Operators)
	store, err := logstore.Open(t.TempDir(), p, logstore.Config{}, slog.New(slog.DiscardHandler))
	check(t, err)
	i := &Issuer{Policy: p, Store: store, t: t, keys: operatorKeys, known: make(map[request.ID]*record), changed: make(chan struct{})}
	if p.Instant {
		i.sliced = newSlicedLog(template)
	}
	return i
}

// NewSliced is New with a log of format 3, whether or not the template is Instant.
func NewSliced(t testing.TB, template policy.Policy) *Issuer {
	i := New(t, template)
	template.Start = i.Policy.Start
	i.sliced = newSlicedLog(template)
	return i
}

// Submit takes requests, which are pending until they are judged.
func (i *Issuer) Submit(_ context.Context, reqs []*request.Request) error {
	for _, r := range reqs {
		i.remember(r)
	}
	if i.AtOnce != nil {
		i.judging.Lock()
		defer i.judging.Unlock()
		for yes, some := range byYes(i.Pending(), i.AtOnce) {
			i.Judge(yes, "saw another value", some...)
		}
	}
	return nil
}

func byYes(reqs []*request.Request, yes func(*request.Request) policy.Set) map[policy.Set][]*request.Request {
	groups := map[policy.Set][]*request.Request{}
	for _, r := range reqs {
		set := yes(r)
		groups[set] = append(groups[set], r)
	}
	return groups
}

func (i *Issuer) remember(r *request.Request) request.ID {
	id := r.ID(i.Policy)
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.known[id] == nil {
		i.known[id] = &record{request: r, status: api.Status{ID: id, State: api.Pending, Names: r.Names}}
	}
	return id
}

// Pending returns the requests that have no verdicts yet.
func (i *Issuer) Pending() (reqs []*request.Request) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, r := range i.known {
		if r.status.Verdicts == nil {
			reqs = append(reqs, r.request)
		}
	}
	return reqs
}

// Judge gives requests a yes from some operators, and from the rest a final no
// with the given detail. The next Publish settles them, or in format 3 they are rejected or share a slice at once.
func (i *Issuer) Judge(yes policy.Set, detail string, reqs ...*request.Request) {
	var judged []*record
	for _, r := range reqs {
		var verdicts []api.Verdict
		for operator := range Everyone.All() {
			var v request.Verdict
			if !yes.Has(operator) {
				v = request.Verdict{Problem: request.IncorrectResponse, Final: true, Detail: detail}
			}
			verdicts = append(verdicts, api.NewVerdict(operator, v, r.Names))
		}
		id := i.remember(r)
		i.mu.Lock()
		i.known[id].status.Verdicts = verdicts
		judged = append(judged, i.known[id])
		i.mu.Unlock()
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case i.sliced == nil:
		i.accepted = append(i.accepted, judged...)
		return
	case yes.Len() < i.Policy.Quorum:
		for _, r := range judged {
			r.status.State, r.status.SoFar = api.Rejected, true
		}
	case len(judged) > 0:
		i.slice(judged)
	}
	i.announce()
}

// announce wakes the held calls. It needs mu.
func (i *Issuer) announce() {
	close(i.changed)
	i.changed = make(chan struct{})
}

// Status implements frontdoor.Issuer.
func (i *Issuer) Status(_ context.Context, ids ...request.ID) ([]*api.Status, []error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	statuses, errs := make([]*api.Status, len(ids)), make([]error, len(ids))
	for n, id := range ids {
		if r := i.known[id]; r == nil {
			errs[n] = api.ErrUnknown
		} else {
			r.status.SoFar = r.status.SoFar && id.CountsIn(i.Policy, i.Store.Count())
			statuses[n], errs[n] = i.status(r)
		}
	}
	return statuses, errs
}

// Statuses implements frontdoor.Issuer.
func (i *Issuer) Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return byStatus{i}.Statuses(ctx, ids)
}

func (i *Issuer) status(r *record) (*api.Status, error) {
	status := r.status
	status.Verdicts = slices.Clone(status.Verdicts)
	if status.State != api.Included || *status.Batch >= i.Store.Count() {
		return &status, nil
	}
	at := status.Entries[0]
	status.Inclusion = nil
	if signers := i.Store.Signers(at.Batch); status.Certificate == nil && (at.Validators&signers).Len() < i.Policy.Quorum {
		status.MissingSigners, status.LastChancePassed = at.Validators&^signers, true
		return &status, nil
	}
	entry, head, proof, err := i.Store.Prove(at.Batch, at.Index)
	if err != nil {
		return nil, err
	}
	status.Certificate, err = mtc.NewCertificate(entry, r.request.Key, at.Index, head, proof)
	return &status, err
}

// Changed implements frontdoor.Issuer.
func (i *Issuer) Changed() <-chan struct{} {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.changed
}

// Health implements frontdoor.Issuer, as operator 1.
func (i *Issuer) Health() api.Health {
	health := api.Health{Operator: 1, Policy: i.Policy.Hash(), Published: i.Store.Progress().Windows}
	for operator := 2; operator <= Operators; operator++ {
		health.Peers = append(health.Peers, api.Peer{Operator: operator, Up: true, Published: health.Published})
	}
	return health
}

// Evidence implements frontdoor.Issuer.
func (*Issuer) Evidence() [][]byte { return nil }

// Newest implements frontdoor.Issuer.
func (i *Issuer) Newest() *policy.Policy { return i.Policy }

// Amend implements frontdoor.Issuer. It checks an amendment, and records none.
func (i *Issuer) Amend(_ context.Context, a *policy.Amendment) error {
	if err := a.Verify(i.Policy); err != nil {
		return &api.Problem{Type: request.Unauthorized.String(), Detail: err.Error()}
	}
	return nil
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// Origin implements frontdoor.Issuer, for an operator that has no record of requests.
func (*Issuer) Origin(_ context.Context, index uint64) (*api.Origin, error) {
	return &api.Origin{Indexes: []uint64{index}}, nil
}

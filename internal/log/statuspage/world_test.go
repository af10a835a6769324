package statuspage

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// operatorPage returns operator 1's page, with every other operator up.
func operatorPage(i *issuertest.Issuer) http.Handler {
	return New(Options{Store: i.Store, Operator: i, HTTP: &http.Client{Transport: &consortium{Issuer: i}}, Now: time.Now})
}

// A consortium is the operators as a page's calls find them.
type consortium struct {
	*issuertest.Issuer
	mu       sync.Mutex
	down     policy.Set
	apart    policy.Set // these reach each other and no other operator
	failing  policy.Set
	waiting  policy.Set // for a slice
	short    policy.Set // of disk
	hung     policy.Set // these answer for their health, and never for a request
	liars    policy.Set // these deny every request, and claim many batches
	offering policy.Set // these have taken amendment 1
	full     policy.Set // these say so of the open batch
	noQuorum time.Duration
	slice    uint64
	unlinked policy.Set // these do not reach each other
	empty    policy.Set // these are recovering, from an empty disk
}

func (c *consortium) set(field *policy.Set, operators ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*field = issuertest.Set(operators...)
}

// A member is one operator of a consortium.
type member struct {
	*consortium
	number int
}

func (m member) Health() api.Health {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := api.Health{Operator: m.number, Policy: m.Policy.Hash(), Published: m.Store.Count()}
	if m.failing.Has(m.number) {
		h.Failing = "disk"
	}
	if m.waiting.Has(m.number) {
		h.OldestSeal = api.StallAfter + time.Second
	}
	h.NoQuorum, h.BatchFull, h.Slice = m.noQuorum, m.full.Has(m.number), m.slice
	if m.short.Has(m.number) {
		h.Problems = []string{"short of disk"}
	}
	if m.empty.Has(m.number) {
		h.Recovering, h.Published = true, 0
	}
	if m.liars.Has(m.number) {
		h.Published += 100
	}
	if m.offering.Has(m.number) {
		h.Submitted = &api.Submitted{Number: 1, Changes: []string{"Operator 7 (operator-7) leaves."}}
	}
	for peer := range (everyone &^ issuertest.Set(m.number)).All() {
		cut := m.unlinked.Has(peer) && m.unlinked.Has(m.number)
		h.Peers = append(h.Peers, api.Peer{Operator: peer, Up: !cut && !m.down.Has(peer) && m.apart.Has(peer) == m.apart.Has(m.number)})
	}
	return h
}

func (m member) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	switch {
	case m.hung.Has(m.number):
		<-ctx.Done()
	case m.liars.Has(m.number):
		return []*api.Status{nil}, []error{api.ErrUnknown}
	}
	return m.Issuer.Status(ctx, ids...)
}

func (c *consortium) RoundTrip(r *http.Request) (*http.Response, error) {
	network := &issuertest.Network{Policy: c.Policy, Handlers: map[int]http.Handler{}}
	c.mu.Lock()
	for number := range (everyone &^ c.down).All() {
		network.Handlers[number] = c.Serve(member{c, number})
	}
	c.mu.Unlock()
	return network.RoundTrip(r)
}

// page returns a mirror's page of store or, with an operator's number, that operator's.
func (c *consortium) page(store *logstore.Store, operator int) http.Handler {
	o := Options{Store: store, HTTP: &http.Client{Transport: c}, Now: time.Now}
	if operator != 0 {
		o.Operator = member{c, operator}
	}
	return New(o)
}

// copyOf returns a log that has some windows of another, and the entries of those that are whole.
func copyOf(t testing.TB, from *logstore.Store, whole ...uint64) *logstore.Store {
	to, err := logstore.Open(t.TempDir(), from.Policy(), logstore.Config{}, slog.New(slog.DiscardHandler))
	logtest.Must(t, err)
	for _, n := range whole {
		w, err := from.Window(n)
		logtest.Must(t, err)
		logtest.Must(t, to.Publish(w))
		gap, _ := to.Gap(n)
		outline, err := from.Outline(n)
		logtest.Must(t, err)
		batch, err := from.OpenBatch(n)
		logtest.Must(t, err)
		defer batch.Close()
		c, err := to.BeginCopy(gap, outline)
		logtest.Must(t, err)
		defer c.Close()
		for i := range bundle.Count(batch.Head) {
			data, err := batch.Append(nil, i)
			logtest.Must(t, errors.Join(err, c.Add(i, data)))
		}
		logtest.Must(t, c.Commit())
	}
	return to
}

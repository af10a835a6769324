package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
)

const (
	pollInterval  = 100 * time.Millisecond
	healthTimeout = 2 * time.Second
	callTimeout   = 30 * time.Second
)

// A roster is the operators that are not declared liars: those whose every
// answer the load can hold them to.
type roster []*member

type member struct {
	number int
	api    *client.Operator
	log    *logclient.Client
	// published is its last count of windows, or 0 while it is down or recovering.
	published atomic.Uint64
	position  atomic.Uint64 // likewise, one more than its newest slice
}

func newRoster(p *policy.Policy, liars []int, hc *http.Client) (r roster, err error) {
	for _, op := range p.Operators {
		if slices.Contains(liars, op.Number) {
			continue
		}
		m := &member{number: op.Number, api: client.NewOperator(op.URL, hc)}
		if m.log, err = logclient.New(op.URL, p, hc); err != nil {
			return nil, err
		}
		r = append(r, m)
	}
	if len(r) == 0 {
		return nil, errors.New("every operator is a liar: there is nobody to ask for outcomes")
	}
	return r, nil
}

func (m *member) watch(ctx context.Context) {
	for ok := true; ok; ok = pace.For(ctx, pollInterval) {
		call, cancel := context.WithTimeout(ctx, healthTimeout)
		health, err := m.api.Health(call)
		cancel()
		if err != nil || health.Recovering {
			m.published.Store(0)
			m.position.Store(0)
		} else {
			m.published.Store(health.Published)
			m.position.Store(health.Slice + 1)
		}
	}
}

func (r roster) has(number int) bool {
	return slices.ContainsFunc(r, func(m *member) bool { return m.number == number })
}

// published returns the most windows that any member has.
func (r roster) published() (most uint64) {
	for _, m := range r {
		most = max(most, m.published.Load())
	}
	return most
}

// having returns the members that have published a window, in random order.
func (r roster) having(window uint64) roster {
	ready := slices.DeleteFunc(slices.Clone(r), func(m *member) bool { return m.published.Load() <= window })
	rand.Shuffle(len(ready), func(i, j int) { ready[i], ready[j] = ready[j], ready[i] })
	return ready
}

// prefer returns the member with the given number if it is up, or else any.
func (r roster) prefer(number int) *member {
	for _, m := range r.having(0) {
		if m.number == number {
			return m
		}
	}
	return r[rand.IntN(len(r))]
}

package nonce

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

const (
	guestLife  = time.Minute
	clockSlack = 2 * time.Second
	// mostGuests is for each account, so that none can use up another's.
	mostGuests = 8
)

// Guests are other doors' nonces that calls to this one have used. It cannot tell that such a nonce is real, and
// need not: a client has signed its date, so remembering the recent ones stops every replay. It is safe for concurrent use.
type Guests struct {
	mu   sync.Mutex
	used map[string][]string // by account
	// Those that were issued up to floor may have been used and forgotten.
	floor time.Time
}

// NewGuests returns those of a process that starts now.
func NewGuests(now time.Time) *Guests {
	return &Guests{used: map[string][]string{}, floor: now.Add(clockSlack)}
}

// Redeem reports whether a labelled nonce is recent, and is used here for the first time by an account that has signed it.
func (g *Guests) Redeem(account, labelled string, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.floor) > 2*guestLife {
		g.floor = now.Add(-guestLife)
		for account, used := range g.used {
			if g.used[account] = slices.DeleteFunc(used, g.isOld); len(g.used[account]) == 0 {
				delete(g.used, account)
			}
		}
	}
	_, _, issued := jws.SplitNonce(labelled)
	used := g.used[account]
	if slices.Contains(used, labelled) || g.isOld(labelled) || issued.After(now.Add(clockSlack)) || len(used) == mostGuests {
		return false
	}
	g.used[strings.Clone(account)] = append(used, strings.Clone(labelled))
	return true
}

// isOld needs mu.
func (g *Guests) isOld(labelled string) bool {
	_, _, issued := jws.SplitNonce(labelled)
	return !issued.After(g.floor)
}

package nonce

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// labelSize is six bytes in base64, so that a labelled nonce decodes as a whole.
	labelSize = 8
	// ownSize is that of what [Source.Issue] returns.
	ownSize = 22

	guestLife  = time.Minute
	clockSlack = 2 * time.Second
	// mostGuests is for each account, so that none can use up another's.
	mostGuests = 8
)

// Label returns a nonce that also says which front door issued it, and when.
func Label(nonce string, door int, now time.Time) string {
	label := binary.BigEndian.AppendUint64(nil, uint64(now.Unix())<<8|uint64(uint8(door)))
	return base64.RawURLEncoding.EncodeToString(label[2:]) + nonce
}

// Split undoes [Label]. A nonce with no label has door 0.
func Split(labelled string) (nonce string, door int, issued time.Time) {
	if len(labelled) != labelSize+ownSize {
		return labelled, 0, issued
	}
	var b [8]byte
	if _, err := base64.RawURLEncoding.Decode(b[2:], []byte(labelled[:labelSize])); err != nil {
		return labelled, 0, issued
	}
	return labelled[labelSize:], int(b[7]), time.Unix(int64(binary.BigEndian.Uint64(b[:])>>8), 0)
}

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
	_, _, issued := Split(labelled)
	used := g.used[account]
	if slices.Contains(used, labelled) || g.isOld(labelled) || issued.After(now.Add(clockSlack)) || len(used) == mostGuests {
		return false
	}
	g.used[strings.Clone(account)] = append(used, strings.Clone(labelled))
	return true
}

// isOld needs mu.
func (g *Guests) isOld(labelled string) bool {
	_, _, issued := Split(labelled)
	return !issued.After(g.floor)
}

package frontdoor

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/request"
)

// A Line is where requests wait to be checked and included. The door keeps no state about
// them, and only plain data passes. It must be safe for concurrent use.
//
// An error, for a call or for one entry, is an *api.RetryError or an *api.Problem.
type Line interface {
	// Recognize says which entries are worth a check of their proofs, and which need
	// none. It costs little.
	Recognize(context.Context, []Entry) ([]Greeting, error)
	// Enter takes 1 to api.MaxBulk entries whose proofs are good, and which are in date:
	// t <= open batch < t+k. It returns when all are settled, or after hold at most.
	// Those that have had no turn by then keep their places.
	Enter(ctx context.Context, entries []Entry, hold time.Duration) ([]Result, error)
}

// An Entry is one request of a call.
type Entry struct {
	line.Owner
	Ticket  line.Ticket
	ID      request.ID
	Request *request.Request
}

// A Greeting is Recognize's answer for one entry.
type Greeting struct {
	Known bool // it has a place, so its proof has been checked
	Err   error
}

// A Result is Enter's answer for one entry: an error if it is in line or was not taken,
// and otherwise its status.
type Result struct {
	Status *api.Status
	Err    error
}

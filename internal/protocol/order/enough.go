package order

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Grace is how long a front door waits for the rest, once a quorum has passed a check.
const Grace = 2 * time.Second

// A Tally is where the operators stand on one check.
type Tally struct {
	Passed policy.Set
	// Awaited are those that are up, and could still pass it.
	Awaited policy.Set
	// Doubted are those that are not signing, or have lately passed a request and then withheld their yes.
	Doubted policy.Set
}

// A Wait is a front door's wait for the passes of one check, ACME or native. The zero value has just begun.
//
// A quorum of passes is not enough. The owner takes its response down when it hears of them, so
// nobody can make up a pass later, and one of five may die or lie before it has signed.
type Wait struct{ ends time.Duration }

// Enough reports whether the check has passed, and no answer is worth waiting for. That is so when
// a quorum has passed it and all have answered, or [Grace] after a quorum that is beyond doubt has.
// now is any clock that starts at zero or later.
func (w *Wait) Enough(quorum int, t Tally, now time.Duration) bool {
	if (t.Passed &^ t.Doubted).Len() < quorum {
		w.ends = 0
		return t.Passed.Len() >= quorum && t.Awaited == 0
	}
	if w.ends == 0 {
		w.ends = now + Grace
	}
	return t.Awaited == 0 || now >= w.ends
}

// Ends returns when the grace ends, if the last call of Enough found it running.
func (w *Wait) Ends() (_ time.Duration, running bool) { return w.ends, w.ends != 0 }

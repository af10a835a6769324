package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A Fault is something that was done to an operator, or that it did.
type Fault struct {
	Time     time.Time `json:"time"`
	Operator int       `json:"operator"`
	Worker   int       `json:"worker,omitempty"` // if it is about one of the operator's workers
	// Action is an event's action, with "end-" before it when it is undone, and
	// "worker-" before that if it strikes one; or one of the actions below.
	Action string  `json:"action"`
	Event  int     `json:"event,omitempty"`  // its place in the scenario, from 1
	Batch  *uint64 `json:"batch,omitempty"`  // of a step, by the policy's numbers
	Detail string  `json:"detail,omitempty"` // of a lie, its name; of a full folder, that
	Count  int     `json:"count,omitempty"`  // of a lie, how often since the last report
}

// The actions of faults that are not events.
const (
	lieAction    = "lie"
	leadAction   = "lead"          // a liar proposed a slice
	decideAction = "decide"        // an operator with hooks is about to sign the window in Detail
	stepAction   = "reached"       // the step that an event waits for
	lossAction   = "lost-unsynced" // what a power cut took
	amendAction  = "amend"         // an amendment is recorded, and in force from Batch
	crashAction  = "crash"         // a process ended by itself
	errorAction  = "error"         // an event failed, as a stop does if it is not clean
)

// Routine reports whether f is of a kind too common to be shown as progress.
func (f Fault) Routine() bool { return f.Action == lieAction || f.Action == decideAction }

func (f Fault) String() string {
	text := strings.TrimSpace(fmt.Sprintf("%s operator %d: %s %s", f.Time.Format("15:04:05.000"), f.Operator, f.Action, f.Detail))
	if f.Worker != 0 {
		text += fmt.Sprintf(" (worker %d)", f.Worker)
	}
	if f.Batch != nil {
		text += fmt.Sprintf(" (batch %d)", *f.Batch)
	}
	return text
}

func (c *Cluster) report(f Fault) {
	f.Time = time.Now()
	c.mu.Lock()
	c.faults = append(c.faults, f)
	c.mu.Unlock()
	if c.options.Report != nil {
		c.options.Report(f)
	}
}

// Faults returns every fault so far on this machine, oldest first.
func (c *Cluster) Faults() []Fault {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.faults)
}

// Audit returns what went wrong with the processes of a run, given all its
// faults. An event that never happened and a lie that was never told are errors
// too, so that a drill cannot pass by not having been run.
func Audit(s scenario.Cluster, faults []Fault) []error {
	errs := slices.Concat(failures(faults), splitDecisions(faults))
	for i, e := range s.Events {
		if !slices.ContainsFunc(faults, func(f Fault) bool { return f.Event == i+1 }) {
			errs = append(errs, fmt.Errorf("event %d (%s in batch %d) never happened", i+1, e.Action, e.Batch))
		}
	}
	made := slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return f.Action != amendAction })
	if len(made) < len(s.Amendments) {
		errs = append(errs, fmt.Errorf("amendment %d was never recorded", len(made)+1))
	}
	for _, l := range s.Liars {
		did := func(action, detail string) bool {
			return slices.ContainsFunc(faults, func(f Fault) bool { return f.Operator == l.Operator && f.Action == action && f.Detail == detail })
		}
		if l.MustLead && !did(leadAction, "") {
			errs = append(errs, fmt.Errorf("operator %d never got to lead", l.Operator))
		}
		for _, lie := range l.Lies {
			if !did(lieAction, string(lie)) {
				errs = append(errs, fmt.Errorf("operator %d never got to tell the lie %s", l.Operator, lie))
			}
		}
	}
	return errs
}

// splitDecisions checks that a batch was decided alike by every operator, in
// each of its lives.
func splitDecisions(faults []Fault) (errs []error) {
	first := map[uint64]Fault{}
	for _, f := range faults {
		if f.Action != decideAction {
			continue
		}
		if earlier, ok := first[*f.Batch]; !ok {
			first[*f.Batch] = f
		} else if earlier.Detail != f.Detail {
			errs = append(errs, fmt.Errorf("two windows were decided for one batch: %v, and %v", earlier, f))
		}
	}
	return errs
}

func failures(faults []Fault) (errs []error) {
	for _, f := range faults {
		if f.Action == crashAction || f.Action == errorAction {
			errs = append(errs, errors.New(f.Detail))
		}
	}
	return errs
}

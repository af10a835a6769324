package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/policy"
)

// Event is one [[event]] table: a fault, its victims, and when it strikes.
type Event struct {
	Action    Action `toml:"action"`
	Operators []int  `toml:"operators"`
	Leader    bool   `toml:"leader"` // instead of Operators: whoever first proposes for Batch

	// Workers, if there are any, are struck in place of the cores. They count from 1 for each operator.
	Workers []int `toml:"workers"`
	// WithWorkers kills all of the operators' workers too, for as long as the event lasts.
	WithWorkers bool `toml:"with_workers"`

	// The event happens At after Batch opens, or after it closes if When is
	// AtClose. With any other When, it happens as its operators take that step
	// for Batch.
	Batch uint64            `toml:"batch"`
	At    tomlfile.Duration `toml:"at"`
	When  Step              `toml:"when"`
	// For is how long the fault lasts. Without it, an operator stays down,
	// slow or cut off to the end, except that it restarts at once on an old or
	// empty disk. After a stop or a restart, it counts from the operator's exit.
	For tomlfile.Duration `toml:"for"`

	Delay  tomlfile.Duration `toml:"delay"`   // of SlowDisk and SlowValidation
	CPU    float64           `toml:"cpu"`     // of SlowCPU: the share that is left; default: half
	Offset tomlfile.Duration `toml:"offset"`  // of ClockOffset
	Peers  []int             `toml:"peers"`   // of Partition and Degrade; default: all the others
	OneWay bool              `toml:"one_way"` // of Partition: Operators still hear Peers
	Link                     // of Degrade

	Folder       string `toml:"folder"`        // of FullFolder
	KeepMetadata bool   `toml:"keep_metadata"` // of PowerCut: names and lengths survive, and bytes do not
}

// Action is what an event does. internal/lab/README.md describes each.
type Action string

// The actions.
const (
	Kill           Action = "kill"
	Stop           Action = "stop"
	Restart        Action = "restart"
	Pause          Action = "pause"
	PowerCut       Action = "power-cut"
	SaveDisk       Action = "save-disk"
	OldDisk        Action = "old-disk"
	EmptyDisk      Action = "empty-disk"
	FullDisk       Action = "full-disk"
	FullFolder     Action = "full-folder"
	SlowCPU        Action = "slow-cpu"
	SlowDisk       Action = "slow-disk"
	SlowValidation Action = "slow-validation"
	BrokenResolver Action = "broken-resolver"
	ClockOffset    Action = "clock-offset"
	Partition      Action = "partition"
	Degrade        Action = "degrade"
)

// Actions returns every action.
func Actions() []Action {
	return []Action{
		Kill, Stop, Restart, Pause, PowerCut, SaveDisk, OldDisk, EmptyDisk, FullDisk, FullFolder,
		SlowCPU, SlowDisk, SlowValidation, BrokenResolver, ClockOffset, Partition, Degrade,
	}
}

// Folders returns the folders of a data directory that can fill by themselves.
func Folders() []string { return []string{"log", "acme", "evidence", "observations"} }

// Step is a point on an operator's way through a batch's close to its publication.
type Step string

// The steps, in the order in which an operator takes them.
const (
	AtClose      Step = "close"        // by the lab's clock
	Endorsed     Step = "endorsed"     // an endorsement of its has left, in the last two ticks of the batch
	Proposing    Step = "proposing"    // it is the leader, and its proposal has not left
	Proposed     Step = "proposed"     // its proposal has left
	Prevoted     Step = "prevoted"     // its prevote has left
	Precommitted Step = "precommitted" // its precommit has left
	Decided      Step = "decided"      // it has decided, and has not yet recorded that
	Recorded     Step = "recorded"     // "n is this window" is synced; no signature has left
	Signed       Step = "signed"       // its signature has just left
	Publishing   Step = "publishing"   // it has a quorum of signatures, and has not yet stored them
	Published    Step = "published"    // it serves the window
)

// Steps returns every step, in order.
func Steps() []Step {
	return []Step{AtClose, Endorsed, Proposing, Proposed, Prevoted, Precommitted, Decided, Recorded, Signed, Publishing, Published}
}

// Triggered reports whether e waits for a step of its operators, and not for
// the clock.
func (e Event) Triggered() bool { return e.When != "" && e.When != AtClose }

// Disables reports whether e keeps its operators from taking part while it lasts.
func (e Event) Disables() bool {
	return len(e.Workers) == 0 && slices.Contains([]Action{Kill, Stop, Restart, Pause, PowerCut, OldDisk, EmptyDisk, FullDisk, FullFolder, Partition}, e.Action)
}

// ForGood reports whether e is never undone. Some actions are over as soon as
// their operators are started again.
func (e Event) ForGood() bool {
	return e.For.Duration == 0 && !slices.Contains([]Action{Restart, OldDisk, EmptyDisk, SaveDisk}, e.Action)
}

// Due returns the time of e, or its earliest if it is triggered, in a run whose
// first batch has the given number.
func (e Event) Due(p *policy.Policy, first uint64) time.Time {
	return p.Opening(first).Add(e.after(p.Period))
}

// after returns how long after the run's first batch opens e is due.
func (e Event) after(period time.Duration) time.Duration {
	if e.When == "" {
		return time.Duration(e.Batch)*period + e.At.Duration
	}
	return time.Duration(e.Batch+1)*period + e.At.Duration
}

// workersEvents returns an event for the workers of each that has WithWorkers.
func (c *Cluster) workersEvents() (events []Event) {
	var all []int
	for i := range min(c.Consortium.Workers, maxWorkers) {
		all = append(all, i+1)
	}
	for _, e := range c.Events {
		if e.WithWorkers && all != nil {
			events = append(events, Event{Action: Kill, Operators: e.Operators, Workers: all, Batch: e.Batch, When: e.When, At: e.At, For: e.For})
		}
	}
	return events
}

// Check reports the first mistake in e, for a consortium of the given size.
func (e Event) Check(operators int) error {
	switch {
	case !slices.Contains(Actions(), e.Action):
		return fmt.Errorf("unknown action %q; choose from %v", e.Action, Actions())
	case e.When != "" && !slices.Contains(Steps(), e.When):
		return fmt.Errorf("unknown step %q in when; choose from %v", e.When, Steps())
	case e.Leader == (len(e.Operators) > 0):
		return errors.New("give either operators or leader = true")
	case e.Leader && slices.Index(Steps(), e.When) < slices.Index(Steps(), Proposing):
		return fmt.Errorf("a leader is known only once it proposes: it needs when = %q or a later step", Proposing)
	case e.Triggered() && e.At.Duration != 0:
		return fmt.Errorf("at cannot be combined with when = %q", e.When)
	case e.For.Duration < 0 || e.Delay.Duration < 0:
		return errors.New("for and delay cannot be negative")
	case e.CPU != 0 && (e.Action != SlowCPU || !(e.CPU >= 0.01 && e.CPU < 1)):
		return errors.New("cpu is for slow-cpu, and is at least 0.01 and less than 1")
	case e.Action == ClockOffset && e.Offset.Duration == 0:
		return errors.New("clock-offset needs an offset")
	case (e.Action == FullFolder) != (e.Folder != "") || e.Folder != "" && !slices.Contains(Folders(), e.Folder):
		return fmt.Errorf("full-folder, and no other action, needs a folder; choose from %v", Folders())
	case e.KeepMetadata && e.Action != PowerCut:
		return errors.New("keep_metadata is for power-cut")
	case e.Action == Degrade && e.Link == Link{}:
		return errors.New("degrade needs a round_trip, loss or bandwidth_mbit")
	}
	if err := e.check(); err != nil {
		return err
	}
	return checkMembers(operators, slices.Concat(e.Operators, e.Peers)...)
}

func (e Event) checkWorkers(each int) error {
	actions := []Action{Kill, Stop, Restart, Pause, SlowCPU}
	switch {
	case len(e.Workers) == 0:
	case slices.Min(e.Workers) < 1 || slices.Max(e.Workers) > each:
		return fmt.Errorf("it names the workers %v, and each operator has %d", e.Workers, each)
	case e.Triggered() || !slices.Contains(actions, e.Action):
		return fmt.Errorf("an event for workers needs a time and not a step, and one of the actions %v", actions)
	}
	return nil
}

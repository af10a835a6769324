package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func TestAudit(t *testing.T) {
	s := scenario.Cluster{
		Events: []scenario.Event{{Action: scenario.Kill, Operators: []int{1}}},
		Liars:  []scenario.Liar{{Operator: 2, Lies: []scenario.Lie{scenario.Stall}, MustLead: true}},
	}
	decide := func(operator int, window string) Fault {
		return Fault{Operator: operator, Action: decideAction, Batch: new(uint64(3)), Detail: window}
	}
	sound := []Fault{
		{Operator: 1, Action: "kill", Event: 1},
		{Operator: 2, Action: lieAction, Detail: "stall"},
		{Operator: 2, Action: leadAction},
		decide(1, "a"), decide(2, "a"),
	}
	if errs := Audit(s, sound); errs != nil {
		t.Errorf("a sound run: %v", errs)
	}
	with := func(f Fault) []Fault { return append(slices.Clone(sound), f) }
	without := func(i int) []Fault { return slices.Delete(slices.Clone(sound), i, i+1) }
	for want, faults := range map[string][]Fault{
		"never happened":    without(0),
		"never got to tell": without(1),
		"never got to lead": without(2),
		"two windows":       with(decide(1, "b")),
		"panic":             with(Fault{Action: crashAction, Detail: "panic"}),
		"unclean":           with(Fault{Action: errorAction, Detail: "unclean"}),
	} {
		if errs := Audit(s, faults); len(errs) != 1 || !strings.Contains(errs[0].Error(), want) {
			t.Errorf("got %v, want one error with %q", errs, want)
		}
	}
}

// elsewhere founds a cluster of which no node is on this machine.
func elsewhere(t *testing.T, change func(*Options)) (*Cluster, error) {
	o := Options{
		Dir: t.TempDir(), Seed: 1, Start: time.Now().Truncate(time.Hour).Add(-time.Hour),
		Placement: &Placement{Operators: slices.Repeat([]string{"127.0.0.2"}, 7), Port: 9000, Here: "127.0.0.1"},
	}
	change(&o)
	c, err := Found(o)
	if err == nil {
		t.Cleanup(func() { _ = c.Close() })
	}
	return c, err
}

func TestMachinesDeriveOnePolicy(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	a, errA := elsewhere(t, func(o *Options) { o.Start = start })
	b, errB := elsewhere(t, func(o *Options) { o.Start, o.Placement.Here = start, "127.0.0.3" })
	other, errOther := elsewhere(t, func(o *Options) { o.Start, o.Seed = start, 2 })
	if err := errors.Join(errA, errB, errOther); err != nil {
		t.Fatal(err)
	}
	if a.Policy.Hash() != b.Policy.Hash() || a.Policy.Hash() == other.Policy.Hash() {
		t.Errorf("policies %v and %v from one seed, and %v from another", a.Policy.Hash(), b.Policy.Hash(), other.Policy.Hash())
	}
}

func TestPlacementMistakes(t *testing.T) {
	for want, change := range map[string]func(*Options){
		"hosts for 6 and 0": func(o *Options) { o.Placement.Operators = o.Placement.Operators[1:] },
		"hosts for 7 and 0": func(o *Options) { o.Consortium.Mirrors = 1 },
		"a time and not a step": func(o *Options) {
			o.Events = []scenario.Event{{Action: scenario.Partition, Operators: []int{1}, When: scenario.Signed}}
		},
	} {
		if _, err := elsewhere(t, change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAMachineThatComesBackRepeatsOnlyLastingFaults(t *testing.T) {
	c, err := elsewhere(t, func(*Options) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		event  scenario.Event
		missed bool
	}{
		{scenario.Event{Action: scenario.SlowCPU}, false},
		{scenario.Event{Action: scenario.Kill, For: tomlfile.Duration{Duration: 3 * time.Hour}}, false},
		{scenario.Event{Action: scenario.EmptyDisk, Batch: 1_000_000}, false},
		{scenario.Event{Action: scenario.Kill, For: tomlfile.Duration{Duration: time.Second}}, true},
		{scenario.Event{Action: scenario.EmptyDisk}, true},
		{scenario.Event{Action: scenario.Restart}, true},
	} {
		if got := c.missed(test.event); got != test.missed {
			t.Errorf("%+v: missed is %v", test.event, got)
		}
	}
}

func TestWorkersAreRestartedOneByOne(t *testing.T) {
	c, err := elsewhere(t, func(o *Options) { o.Consortium.Workers = 2 })
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Workers[:2] {
		n.local, n.Log = true, filepath.Join(t.TempDir(), "log")
		n.Command = []string{"sh", "-c", "trap 'sleep 0.3; exit 0' TERM; echo ready; while :; do sleep 0.05; done"}
		if err := n.Start(); err != nil {
			t.Fatal(err)
		}
		for log := []byte(nil); len(log) == 0; log, _ = os.ReadFile(n.Log) {
			time.Sleep(time.Millisecond)
		}
	}
	err = atOnce(c.Workers[:2], func(i int, n *Node) error {
		e := scenario.Event{Action: scenario.Restart, Operators: []int{1}, Workers: []int{n.Worker}}
		return c.play(t.Context(), e, i+1, make(chan struct{}))
	})
	if f := c.Faults(); err != nil || len(f) != 4 || f[0].Worker != f[1].Worker {
		t.Errorf("%v: %+v", err, f)
	}
}

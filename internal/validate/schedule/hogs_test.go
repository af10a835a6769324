package schedule

import "testing"

type rankedTask struct {
	Task
	priority Priority
}

func (r rankedTask) Priority() Priority { return r.priority }

func TestASpareTaskThatHasBecomeUrgentIsChosenAtAGate(t *testing.T) {
	g, promoted := new(gate), &item{task: rankedTask{priority: Urgent}}
	g.waiting.spare.push(promoted)
	for range reviewed + 1 {
		g.waiting.unasked.push(&item{task: rankedTask{priority: Spare}})
	}
	if g.choose(&Limits{Window: 1}).spare() || g.waiting.pop() != promoted {
		t.Error("another is chosen")
	}
}

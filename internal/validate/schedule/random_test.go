package schedule

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A toss is a task whose priority and turn a test decides.
type toss struct {
	Ticket
	priority       Priority
	turn           *Turn
	starts, drops  int
	begun, ended   bool
	droppedInError bool
}

func (k *toss) Priority() Priority { return k.priority }

func (k *toss) Drop() { k.drops, k.droppedInError = k.drops+1, k.priority != Unwanted }

func (k *toss) Start(t *Turn) { k.starts, k.turn = k.starts+1, t }

func TestRandomTasksEachEndOnce(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withLimits(t, Limits{Window: 2, TargetSlots: 6, Linger: time.Second, Memory: 5 * time.Second}, func(t *testing.T, p *Pool) {
				random := rand.New(rand.NewPCG(seed, 0))
				var live []*toss
				gates := 0
				step := func(change func()) {
					change()
					synctest.Wait()
					live, gates = checkPool(t, p, live)
				}
				for range 1500 {
					step(func() { live = stir(p, random, live) })
				}
				step(func() { p.Resize(Size{Slots: 10, Ahead: 10}) })
				for deadline := time.Now().Add(time.Hour); len(live) > 0 || gates > 0; {
					if time.Now().After(deadline) {
						t.Fatalf("%d tasks and %d gates remain", len(live), gates)
					}
					step(func() {
						for _, k := range live {
							if k.turn != nil {
								k.advance(Answered)
								synctest.Wait()
							}
						}
					})
					step(func() { time.Sleep(tick) })
				}
			})
		})
	}
}

// stir makes one thing happen, and returns the tasks with any that it has added.
func stir(p *Pool, random *rand.Rand, live []*toss) []*toss {
	switch n := random.IntN(100); {
	case n < 30 || len(live) == 0:
		k := &toss{priority: Priority(random.IntN(2)), Ticket: Ticket{
			Target: random.Uint64N(4), Account: random.Uint64N(3), Group: uint8(random.IntN(8)), Weight: uint8(1 + random.IntN(3)),
		}}
		p.Add(k, k.Ticket)
		return append(live, k)
	case n < 55:
		if k := live[random.IntN(len(live))]; k.priority != Unwanted {
			k.priority = []Priority{Urgent, Urgent, Urgent, Spare, Spare, Spare, Spare, Unwanted}[random.IntN(8)]
		}
	case n < 90:
		if running := slices.DeleteFunc(slices.Clone(live), func(k *toss) bool { return k.turn == nil }); len(running) > 0 {
			running[random.IntN(len(running))].advance(Signal(random.IntN(3)))
		}
	case n < 97:
		time.Sleep(time.Duration(random.IntN(12)) * tick)
	default:
		p.Resize(Size{Slots: random.IntN(30), Ahead: 1 + random.IntN(8)})
	}
	return live
}

// advance begins the task's turn, or ends it.
func (k *toss) advance(signal Signal) {
	switch {
	case !k.begun:
		k.begun = true
		k.turn.Begin()
	default:
		k.ended = true
		k.turn.End(signal)
	}
}

// checkPool compares a pool's books with what its tasks have seen, and returns those that are still in it, and the number of its gates.
func checkPool(t *testing.T, p *Pool, live []*toss) (_ []*toss, gates int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	live = slices.DeleteFunc(live, func(k *toss) bool {
		if k.starts+k.drops > 1 || k.droppedInError {
			t.Fatalf("a task has been mishandled: %+v", k)
		}
		return k.ended || k.drops > 0
	})
	waiting, running, ahead := count(t, &p.arrivals), 0, 0
	for target, g := range p.gates {
		inFlight, working := 0, 0
		for _, k := range live {
			if k.turn == nil || k.Target != target {
				continue
			}
			if inFlight++; !k.turn.lingering {
				working++
			}
			if !k.begun {
				ahead++
			}
		}
		if g.running != inFlight || g.working != working || inFlight > p.limits.TargetSlots {
			t.Fatalf("a gate with %d in flight and %d working says %+v", inFlight, working, g)
		}
		if !g.waiting.empty() && !g.watched || len(g.waiting.urgent) > 0 && p.isOpen(g) && !g.listed {
			t.Fatalf("nothing will look at the queue of %+v", g)
		}
		waiting, running = waiting+count(t, &g.waiting), running+inFlight
	}
	if p.running != running || p.ahead != ahead || waiting+running != len(live) {
		t.Fatalf("of %d tasks, %d wait, %d run and %d are ahead; the pool says %d and %d", len(live), waiting, running, ahead, p.running, p.ahead)
	}
	if p.mayStart() {
		t.Fatal("the pool is idle with work to do")
	}
	return live, len(p.gates)
}

// count checks a queue's order and weights, and returns how many tasks it has.
func count(t *testing.T, q *triage) (tasks int) {
	for _, c := range []groups{q.urgent, q.spare, q.unasked} {
		for i, r := range c {
			weight := 0
			for _, l := range append(slices.Collect(maps.Values(r.behind)), r.turns) {
				for it := l.head; it != nil; it = it.next {
					tasks, weight = tasks+1, weight+int(it.weight)
				}
			}
			if r.turns.head == nil || weight != r.weight || slices.ContainsFunc(c[:i], func(o rota) bool { return o.group == r.group }) {
				t.Fatalf("rota %d of %+v is empty, repeated, or not of weight %d", i, c, weight)
			}
		}
	}
	return tasks
}

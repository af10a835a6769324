package main

import (
	"math/rand/v2"
	"os"
	"time"
)

type scenario struct {
	period   time.Duration
	lifetime int
	liars    map[int][]string // only 6 and 7
	// faults is called again and again, with the count of its earlier calls, and undoes what it does.
	faults func(w *world, dice *rand.Rand, round int)
	// last, if set, is a door that dies for good as the load ends.
	last int
}

var (
	everyone = []int{1, 2, 3, 4, 5, 6, 7}
	oneLiar  = map[int][]string{7: {"claim-checks", "swap-key", "replay"}}
	twoLiars = map[int][]string{6: {"claim-checks", "equivocate"}, 7: oneLiar[7]}

	scenarios = map[string]scenario{
		"leases":     {period: time.Hour, lifetime: 3, liars: oneLiar, faults: missAnEnd},
		"two-liars":  {period: 10 * time.Second, lifetime: 6, liars: twoLiars, faults: missAnEnd},
		"disks":      {period: 8 * time.Second, lifetime: 6, liars: oneLiar, faults: spoilAFolder},
		"disks-hour": {period: time.Hour, lifetime: 3, liars: oneLiar, faults: spoilAFolder},
		"blackouts":  {period: 20 * time.Second, lifetime: 6, liars: oneLiar, faults: blackOut},
		"latecomers": {period: 5 * time.Second, lifetime: 6, liars: oneLiar, faults: returnLate},
		"heirs":      {period: time.Hour, lifetime: 3, liars: map[int][]string{7: {"never-sign"}}, faults: killADoor, last: 4},
	}
)

// missAnEnd keeps one door from hearing that a key has ended.
func missAnEnd(w *world, dice *rand.Rand, round int) {
	order := dice.Perm(5)
	door, victim, worker := w.ops[1+order[0]], w.ops[1+order[1]], w.workers[dice.IntN(2)]
	strikes := []func() func(){
		func() func() { return w.pause(victim) },
		func() func() { return w.delay(victim, cut, cut, everyone...) },
		func() func() { return w.delay(victim, 2500*time.Millisecond, 0, everyone...) },
		func() func() { return w.delay(victim, cut, cut, door.op, 1+order[2]) },
		func() func() { return w.pause(worker) },
		func() func() { return w.delay(victim, cut, 0, everyone...) },
		func() func() { return w.delay(w.ops[worker.op], cut, cut, 0) },
		func() func() { return w.crash(victim) },
	}
	w.retire(door, func() func() {
		undo := strikes[round%len(strikes)]()
		return func() {
			time.Sleep([]time.Duration{50, 50, 1000, 6000}[dice.IntN(4)] * time.Millisecond)
			undo()
		}
	})
	w.awaitHealth(victim, false)
}

func spoilAFolder(w *world, dice *rand.Rand, round int) {
	if round == 0 {
		for _, p := range w.ops[1:7] {
			undo := w.crash(p)
			w.backUp(p)
			undo()
			w.awaitHealth(p, false)
		}
	}
	p := w.ops[1+round%6]
	undo, how := w.crash(p), []string{"lost", "old", "damaged"}[dice.IntN(3)]
	choices := [][]string{{"acme"}, {"acme/orders"}, {"requests"}, {"acme/accounts.db"}, {"acme", "requests"}, {"acme/orders", "recent"}, {"."}}
	for _, part := range choices[dice.IntN(len(choices))] {
		if _, err := os.Stat(w.path(p.name, "data", part)); err == nil && (part != "." || how != "damaged") { // A damaged wal takes a person.
			w.spoil(p, part, how)
		}
	}
	undo()
	w.awaitHealth(p, true)
	time.Sleep(time.Second)
}

// returnLate brings an operator back, with or without its disk, to peers that it hears late or not at all.
// Much of what it is then asked about is older than a request's lifetime.
func returnLate(w *world, dice *rand.Rand, round int) {
	p := w.ops[1+dice.IntN(6)]
	undo := w.crash(p)
	if round%2 == 0 {
		w.spoil(p, ".", "lost")
	}
	time.Sleep(5 * time.Second)
	heal := w.delay(p, []time.Duration{cut, time.Second, 300 * time.Millisecond}[dice.IntN(3)], 0, everyone...)
	undo()
	time.Sleep(6 * time.Second)
	heal()
	w.awaitHealth(p, true)
}

// blackOut cuts the power of every honest operator just as a key's end is confirmed.
func blackOut(w *world, dice *rand.Rand, _ int) {
	time.Sleep(4 * time.Second)
	w.retire(w.ops[1+dice.IntN(6)], func() func() { return func() { w.powerCut(w.ops[1:7]...) } })
	for _, p := range w.ops[1:7] {
		w.awaitHealth(p, false)
	}
}

// killADoor slows what one peer says to a door, so that the door's seals do without it, and then kills the door.
func killADoor(w *world, dice *rand.Rand, _ int) {
	order := dice.Perm(6)
	door := w.ops[1+order[0]]
	heal := w.delay(door, 3*time.Second, 0, 1+order[1])
	time.Sleep(5*time.Second + time.Duration(dice.Int64N(int64(time.Second))))
	undo := w.crash(door)
	heal()
	time.Sleep(5 * time.Second)
	undo()
	w.awaitHealth(door, false)
}

// troubleAMirror pauses the second mirror, or kills it and perhaps spoils its files.
func troubleAMirror(w *world, dice *rand.Rand) {
	p, n := w.mirrors[1], dice.IntN(4)
	if n == 0 {
		defer w.pause(p)()
		time.Sleep(3 * time.Second)
		return
	}
	defer w.crash(p)()
	if _, err := os.Stat(w.path(p.name, "open")); n == 1 && err == nil {
		w.fault("open damaged", p)
		damage(w.path(p.name, "open"))
	} else if n == 2 {
		w.fault(". lost", p)
		must(os.RemoveAll(w.path(p.name)))
	}
}

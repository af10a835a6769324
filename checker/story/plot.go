package main

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/calls"
)

const (
	ownerEvery = 250 * time.Millisecond
	auditEvery = 150 * time.Millisecond
	calm       = 6 * time.Second
)

// tell strikes the operators, in an order that the seed draws, while owners come and go.
func (s *story) tell(crowd int) {
	var quiet atomic.Bool
	var owners sync.WaitGroup
	owners.Go(func() {
		for ; !quiet.Load(); time.Sleep(ownerEvery) {
			owners.Go(s.newOwner().live)
		}
	})
	for _, door := range s.operators {
		door.readTrail()
		owners.Go(func() {
			for ; !quiet.Load(); time.Sleep(auditEvery) {
				if o := s.anyOwner(); o != nil {
					s.running.Go(func() { o.audit(door) })
				}
			}
		})
	}
	op := s.shuffled()
	for _, chapter := range [][]func(){
		{op[0].saveDisk, op[1].saveDisk},
		{op[2].restart},
		{op[3].kill},
		{op[0].oldDisk},
		{op[4].hang},
		{op[5].emptyDisk},
		{op[6].restart, op[3].hang},
		{op[1].oldDisk, op[2].emptyDisk},
		{op[4].hang, op[5].hang, op[6].hang},
		{op[0].kill, op[1].kill, op[2].kill, op[3].kill, op[4].kill, op[5].kill, op[6].kill},
		{op[0].halt, op[1].halt},
		{func() { s.halt(op[0], op[1], op[2]) }},
		{},
	} {
		time.Sleep(calm)
		together(chapter...)
	}
	quiet.Store(true)
	owners.Wait()
	s.overload(crowd)
}

// halt makes a third operator halt, crashes one that has, and lets all resume. Some
// orders are ready before, are first finalized during the halt, and try again after it.
func (s *story) halt(first, second, third *operator) {
	var ready, finalized, done sync.WaitGroup
	halted, resumed := make(chan struct{}), make(chan struct{})
	for range 14 {
		ready.Add(1)
		finalized.Add(1)
		done.Go(func() {
			o := s.newOwner()
			var ord *order
			if o.register().OK() {
				ord = o.open()
			}
			valid := ord != nil && o.validate(ord)
			ready.Done()
			if <-halted; valid {
				o.post(o.finalization(o.key, ord), 0)
			}
			finalized.Done()
			if <-resumed; valid {
				o.post(o.finalization(o.key, ord), 0)
			}
		})
	}
	ready.Wait()
	third.halt()
	close(halted)
	time.Sleep(calm)
	first.kill()
	time.Sleep(calm)
	finalized.Wait()
	together(first.resume, second.resume, third.resume)
	time.Sleep(3 * time.Second)
	close(resumed)
	done.Wait()
}

// overload sends a crowd within ten seconds, at operators that are starved of CPU for a minute.
func (s *story) overload(crowd int) {
	s.operators[0].during(calls.Overload, func() {
		done := make(chan struct{})
		defer time.AfterFunc(time.Minute, func() { close(done) }).Stop()
		var all sync.WaitGroup
		for _, op := range s.operators {
			all.Go(func() { op.starve(done) })
		}
		for range crowd {
			all.Go(s.newOwner().crowd)
			time.Sleep(10 * time.Second / time.Duration(crowd))
		}
		all.Wait()
	})
}

func together(deeds ...func()) {
	var all sync.WaitGroup
	for _, do := range deeds {
		all.Go(do)
	}
	all.Wait()
}

package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	faultsFor = 55 * time.Second
	drainFor  = 15 * time.Second
)

// every calls do, with a pause before each call, until ctx ends.
func every(ctx context.Context, pause time.Duration, do func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
			do()
		}
	}
}

// run writes a record in dir. The seed chooses the faults; clients and keys are new in each run.
func run(bin string, s scenario, seed uint64, dir string) {
	must(os.Mkdir(dir, 0o700))
	w := &world{scenario: s, bin: get(filepath.Abs(bin)), dir: get(filepath.Abs(dir))}
	w.began, w.file = time.Now(), get(os.Create(w.path("record.jsonl")))
	w.note(event{Kind: "keeping", End: uint64(s.lifetime) * uint64(s.period.Seconds()), Detail: w.began.Format(time.RFC3339Nano)})
	w.found()
	defer w.close()
	defer w.each((*process).kill)

	refused := w.refuse()
	load, stop := context.WithCancel(context.Background())
	go every(load, time.Second, refused)
	w.startClients(load)
	var mirror sync.WaitGroup
	dice, mirrorDice := rand.New(rand.NewPCG(seed, uint64(s.period))), rand.New(rand.NewPCG(seed+1, uint64(s.period)))
	mirror.Go(func() { every(load, 17*time.Second, func() { troubleAMirror(w, mirrorDice) }) })
	time.Sleep(3 * time.Second)
	for round, began := 0, time.Now(); time.Since(began) < faultsFor; round++ {
		s.faults(w, dice, round)
	}
	if s.last != 0 {
		w.delay(w.ops[s.last], 3*time.Second, 0, s.last+1)
		time.Sleep(5 * time.Second)
		w.crash(w.ops[s.last])
	}
	stop()
	mirror.Wait()
	time.Sleep(drainFor)
	w.conclude()
}

// sources returns the honest operators that are up, and the mirrors.
func (w *world) sources() []*process {
	return slices.DeleteFunc(slices.Concat(w.doors, w.mirrors), func(p *process) bool { return slices.Contains(w.workers, p) || p.down.Load() })
}

func (w *world) startClients(ctx context.Context) {
	go every(ctx, 70*time.Millisecond, func() { go w.owner() })
	go every(ctx, time.Second, func() { go w.customer() })
	go every(ctx, 2*time.Second, func() { go w.retire(pick(w.doors), func() func() { return func() {} }) })
	for _, p := range w.doors {
		go every(ctx, 30*time.Millisecond, func() { // Most probes go to a door that has just started.
			if time.Now().Unix()-w.ops[p.op].started.Load() < 3 || rand.IntN(6) == 0 {
				go w.probe(p)
				if rand.IntN(2) == 0 {
					go w.askAgain(p)
				}
			}
		})
	}
	for _, p := range w.sources() {
		go every(ctx, 400*time.Millisecond, func() {
			if size := w.checkpoint(p).End; size > 0 {
				w.tile(p, (size-1)/256, size)
				w.tile(p, rand.N(size)/256, size)
				if w.period == time.Hour && size >= 512 {
					w.bundle(p, rand.N(size/256-1))
				}
			}
		})
	}
}

// conclude asks every door about every order that has an entry, and reads the log from every source.
func (w *world) conclude() {
	var wg sync.WaitGroup
	size := w.checkpoint(w.ops[1]).End
	for _, p := range w.sources() {
		wg.Go(func() {
			for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
				if w.checkpoint(p).End >= size && w.wholeLog(p, size) != nil {
					return
				}
			}
			w.note(event{Kind: "stale", At: p.name, End: size})
		})
	}
	entered := map[string]bool{}
	for i, entry := range w.wholeLog(w.ops[1], size) {
		if len(entry) > 4 {
			entered[parseEntry(i, entry).Name] = true
		}
	}
	w.ordersMu.Lock()
	orders := slices.DeleteFunc(slices.Clone(w.orders), func(o *order) bool { return !entered[o.name] })
	w.ordersMu.Unlock()
	room := make(chan struct{}, 200)
	for _, o := range orders {
		for _, p := range w.doors {
			if room <- (struct{}{}); p.down.Load() {
				<-room
				continue
			}
			wg.Go(func() { w.lastPoll(p, o); <-room })
		}
	}
	wg.Wait()
	time.Sleep(time.Second) // for operator 1 to have all that any source has served
	size = w.checkpoint(w.ops[1]).End
	w.readLists(w.ops[1])
	w.note(event{Kind: "log", End: size})
	for i, entry := range w.wholeLog(w.ops[1], size) {
		if len(entry) > 4 {
			w.note(parseEntry(i, entry))
		}
	}
}

func (w *world) lastPoll(p *process, o *order) {
	r := w.poll(p, o)
	for try := 0; try < 3 && !r.final(); try++ {
		time.Sleep(2 * time.Second)
		r = w.poll(p, o)
	}
	w.note(event{Kind: "outcome", At: p.name, Op: p.op, Name: o.name, Code: r.Code, Status: r.Status, Detail: r.Detail})
}

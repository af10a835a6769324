package slicesim

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A process is one machine that runs an operator's key.
type process struct {
	run    *run
	number int
	peers  policy.Set // whom it talks to: everyone, unless it is a twin
	liar   *traitor   // nil if it runs the honest code alone

	disk *simdisk.Disk // has the write-ahead log
	stores
	life    *life    // nil while it is down
	pledger *pledger // or nil
	ailments
	papers

	// A process that has lost its disk is forgetful until it has signed two slices from doubted
	// on, which is the first that was proposed after its restart, and has copied what it leapt over.
	forgetful bool
	doubted   uint64
	redeemed  int
	forgotAt  time.Duration // when it last lost its disk; 0 if never

	lock     *agree.Vote             // its last precommit for a value
	pursuits map[request.ID]*pursuit // as a front door
}

// ailments are the faults that a process suffers while it runs.
type ailments struct {
	skew        time.Duration
	pausedUntil time.Duration
	slowUntil   time.Duration // its tasks and syncs take far longer
	absentUntil time.Duration // nothing starts it
	failStore   bool          // the next write to a store fails
	cutOnError  bool          // a failed write is the start of a power cut
}

// A life is a process from one start to the next crash.
type life struct {
	*process
	orderRunner
	accountRunner
	machine   *slicer.Machine
	summary   slicer.Summary // after the last step
	wal       *wal.Log
	inherited uint64 // the log's size when its recovery ended
	startedIn uint64 // and its open batch
	born      time.Duration
	lacking   uint64 // the slice up to which a stand-in must fetch the index, or 0 for a real slicer
	native    *native.Machine
	passed    map[request.ID]policy.Set // what that has found fit to issue

	heard   policy.Set // the peers whose pulse it has had
	inbox   []func()
	gates   []gate
	alarm   time.Duration   // of the earliest step on the agenda that waits for no input; 0 if none
	busy    bool            // with a sync
	stepped time.Time       // the clock in the last step
	written map[string]bool // its proposals and votes

	examined map[examination]time.Time // by its clock, in an upgrade's first batch
}

func (r *run) addProcesses() {
	for number := range r.everyone.All() {
		r.addProcess(number)
		if r.twins.Has(number) {
			r.addProcess(number)
		}
	}
}

func (r *run) addProcess(number int) {
	p := &process{
		run: r, number: number, peers: r.everyone, pursuits: map[request.ID]*pursuit{},
		disk: simdisk.New(rand.New(rand.NewPCG(r.Uint64(), 0))), stores: r.emptyStores(),
	}
	if r.policy.Members().Has(number) {
		p.file = r.policy
	}
	if (r.liars &^ r.twins).Has(number) {
		p.liar = drawTraitor(p)
	}
	r.processes = append(r.processes, p)
	r.after(r.UpTo(300*time.Millisecond), p.start)
}

func (p *process) honest() bool { return !p.run.liars.Has(p.number) }

func (p *process) clock() time.Time { return p.run.time().Add(p.skew) }

func (p *process) start() {
	r := p.run
	if p.life != nil || p.pledger != nil || r.stopped.Has(p.number) || r.now < p.absentUntil || !p.hasPapers() {
		return
	}
	r.tracef("%d starts", p.number)
	if !p.statement.Begun {
		p.startPledging()
		return
	}
	if p.pruned > 0 && r.OneIn(2) {
		p.shed()
	}
	c := slicer.Config{Policy: p.given(), Start: r.start, Owing: p.owing(), Self: p.number, Keys: keyring{r.verifier, p}, Boot: r.Uint64() | 2, Log: p.logger()}
	machine, log, err := slicedriver.Open(c, p.disk, p.clock())
	if err != nil {
		p.fail(err)
		return
	}
	var lacking uint64
	if needed := machine.Summary().Stored; r.Bare && p.indexed < needed {
		r.count("stand-ins")
		lacking, c.StandsFor = needed, machine
		machine, _ = slicer.Restore(c, p.clock(), nil) // It fails only on a write.
	}
	if p.doubted == math.MaxUint64 {
		p.doubted = r.proposed + 1
	}
	if p.chain != nil {
		machine.Learn(p.chain)
	}
	p.life = &life{process: p, machine: machine, summary: machine.Summary(), wal: log, born: r.now, lacking: lacking, written: map[string]bool{}}
	p.life.native, p.life.passed = native.New(p.number, native.World{}), map[request.ID]policy.Set{}
	p.life.examined = map[examination]time.Time{}
	if !r.noAccounts {
		p.life.openAccounts(c.Boot)
	}
	p.life.openOrders(c.Boot)
	p.life.revisit()
	if lacking == 0 {
		r.auditStart(p.life)
	}
	p.life.post(func() {})
}

func (p *process) logger() *slog.Logger {
	if p.run.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(p.run.trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String("at", fmt.Sprintf("%.4f", p.run.now.Seconds()))
			}
			return a
		},
	})).With("operator", p.number)
}

// stop ends the process, and starts it again after a while. What it wrote to the write-ahead
// log and did not sync is still in the machine's memory.
func (p *process) stop(down time.Duration) {
	r := p.run
	if p.pledger = nil; p.life != nil {
		r.tracef("%d stops", p.number)
		p.life = nil
		clear(p.unsynced)
		p.signedSize = p.syncedSize
		r.hangUp(p)
	}
	r.after(down, p.start)
}

func (p *process) cutPower(down time.Duration) {
	p.disk.Crash()
	p.cutOnError = false
	p.stop(down)
}

// fail handles an error from the slicer as the operator does. Only a fault that
// the run has injected may cause one.
func (p *process) fail(err error) {
	r := p.run
	r.tracef("%d fails: %v", p.number, err)
	injected := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
	switch {
	case p.honest() && (!injected || errors.Is(err, wal.ErrDamaged)):
		r.violate("stopped by itself", "operator %d: %v", p.number, err)
	case p.cutOnError:
		r.count("power cuts in mid-write")
		p.cutPower(r.MostlyShort(5 * time.Second))
	default:
		r.count("restarts after a failed write")
		p.stop(time.Second)
	}
}

func (l *life) alive() bool { return l.life == l }

// after does something later in this life, and not while the process is paused.
func (l *life) after(d time.Duration, do func()) {
	l.run.after(d, func() {
		if pause := l.pausedUntil - l.run.now; pause > 0 {
			l.after(pause, do)
		} else if l.alive() {
			do()
		}
	})
}

// post queues an input. As in the operator, one step takes all that have come.
func (l *life) post(input func()) {
	if l.inbox = append(l.inbox, input); len(l.inbox) == 1 {
		l.after(l.run.UpTo(min(l.run.syncTime, stepTime)), l.step)
	}
}

// stepTime is the longest that an input waits for a loop which is not syncing.
const stepTime = 4 * time.Millisecond

func (l *life) step() {
	r := l.run
	if l.busy {
		return // The end of the sync takes the next step.
	}
	inputs := l.inbox
	l.inbox = nil
	l.stepped = l.clock()
	l.machine.Tick(l.stepped)
	for _, input := range inputs {
		input()
	}
	ready := l.machine.Advance()
	recovering := l.summary.Recovering
	if l.summary = l.machine.Summary(); recovering && l.summary.Head != nil {
		l.inherited, l.startedIn = l.summary.Head.Size, l.summary.Batch
	}
	r.notePolicy(l.summary.Policy)
	if l.honest() {
		r.auditMemory(l)
	}
	if l.honest() && l.lacking == 0 {
		l.passGates()
	}
	w := &world{life: l}
	if err := slicedriver.Apply(ready, w); l.alive() && err != nil {
		l.fail(err)
	}
	if !l.alive() {
		return
	}
	if l.lacking > 0 && l.summary.Stored >= l.lacking {
		l.stop(0)
		return
	}
	l.setAlarm(ready.Wait)
	if w.syncing {
		l.endSync(w.held)
	}
}

// endSync holds the loop, and the effects that follow a commit, for as long as a sync takes.
func (l *life) endSync(effects []func()) {
	l.busy = true
	l.after(l.syncTakes(), func() {
		for _, effect := range effects {
			effect()
		}
		if l.busy = false; l.alive() {
			l.pledge()
			if len(l.inbox) > 0 || l.alarm <= l.run.now {
				l.step()
			}
		}
	})
}

func (l *life) setAlarm(wait time.Duration) {
	now := l.run.now
	if alarm := now + wait; l.alarm <= now || alarm < l.alarm {
		l.alarm = alarm
		l.after(wait, func() {
			if l.alarm == alarm {
				l.step()
			}
		})
	}
}

func (l *life) syncTakes() time.Duration {
	r := l.run
	switch {
	case r.steadyDisks:
		return r.syncTime
	case r.now < l.slowUntil:
		return r.MostlyShort(2 * time.Second)
	}
	return r.MostlyShort(r.syncTime)
}

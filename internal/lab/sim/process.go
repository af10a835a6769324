package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/operator/driver"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A process is one machine that runs an operator's key.
type process struct {
	run    *run
	number int
	peers  policy.Set // whom it talks to: everyone, unless it is a twin
	// firstRelease says that it writes format 1, and has no connection with one that does not.
	firstRelease bool
	liar         *attacker // nil if it runs the honest code alone

	disk *simdisk.Disk
	ledger
	life *life // nil while it is down
	ailments
	// trustedAt is the first window whose signature ends its time as a forgetful
	// operator; forgetful says that it has not signed one yet.
	trustedAt uint64
	forgetful bool
	metRot    bool // it has read a damaged byte
	papers
}

// A ledger is what is on a process's disk, as far as the auditor cares.
type ledger struct {
	staged  map[mtc.Hash]bool // the windows whose batches are in its log
	decided uint64            // how many batches its write-ahead log may have as decided
	chain   *window.Chain     // in its log, or nil
}

func (l ledger) clone() ledger { return ledger{maps.Clone(l.staged), l.decided, l.chain} }

// ailments are the faults that a process suffers while it runs.
type ailments struct {
	skew         time.Duration
	pausedUntil  time.Duration
	slowUntil    time.Duration // its jobs and checks take far longer
	failingUntil time.Duration // its resolver is failing
	agedUntil    time.Duration // its yeses rest on CAA checks that are too old
	saysFailing  bool          // and its validator says so
	failLog      bool          // the next write to its public log fails
	cutOnError   bool          // a failed write is the start of a power cut
}

// A life is a process from one start to the next crash.
type life struct {
	*process
	node *node.Node
	wal  *wal.Log
	keys message.Keyring

	since   uint64
	heard   policy.Set // the peers whose heartbeat it has had
	inbox   []func()
	alarm   time.Duration // of the earliest step on the agenda that waits for no input; 0 if none
	lookups []lookup
	// withheld are the requests whose receipts wait here for verdicts.
	withheld []*site
	lookedAt time.Duration
	audited  *tally.List // the last of its outcome lists that the auditor saw
}

func (r *run) addProcess(number int) {
	p := &process{
		run: r, number: number, peers: r.everyone,
		disk: simdisk.New(rand.New(rand.NewPCG(r.rand.Uint64(), 0))), ledger: ledger{staged: map[mtc.Hash]bool{}},
	}
	if r.policy.Members().Has(number) {
		p.file = r.policy
	}
	if (r.liars &^ r.twins).Has(number) {
		p.liar = drawAttacker(p)
	}
	r.processes = append(r.processes, p)
	r.after(r.upTo(300*time.Millisecond), p.start)
}

func (p *process) honest() bool { return !p.run.liars.Has(p.number) }

func (p *process) clock() time.Time { return p.run.time().Add(p.skew) }

func (p *process) start() {
	r := p.run
	if p.life != nil || r.stopped.Has(p.number) || !p.hasPapers() {
		return
	}
	r.tracef("%d starts", p.number)
	l := &life{process: p, keys: keyring{process: p}}
	if p.liar != nil {
		l.keys = p.liar.Keyring()
	}
	c := node.Config{
		Policy: p.given(), Self: p.number, Keys: l.keys,
		Boot: r.rand.Uint64() | 2, Log: p.logger(), FirstRelease: p.firstRelease,
	}
	var err error
	p.reading("a start", func() error {
		l.node, l.wal, err = driver.Open(c, p.disk, p.clock())
		return err
	})
	if err != nil {
		p.fail(err)
		return
	}
	if p.trustedAt == math.MaxUint64 {
		p.trustedAt = r.proposed + 1
	}
	if p.chain != nil {
		l.node.Follow(p.chain)
	}
	p.life, l.since = l, c.Policy.First()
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

// stop ends the process, and starts it again after a while. What it wrote and
// did not sync is still in the machine's memory.
func (p *process) stop(down time.Duration) {
	r := p.run
	if p.life != nil {
		r.tracef("%d stops", p.number)
		p.life = nil
		r.hangUp(p)
	}
	r.miss(p, down)
	r.after(down, p.start)
}

func (p *process) cutPower(down time.Duration) {
	p.disk.Crash()
	p.cutOnError = false
	p.stop(down)
}

// fail handles an error from the node as the operator does. Only a fault that
// the run has injected may cause one.
func (p *process) fail(err error) {
	r := p.run
	r.tracef("%d fails: %v", p.number, err)
	injected := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
	switch {
	case p.metRot && errors.Is(err, wal.ErrDamaged):
		p.replaceRotten()
	case p.honest() && (!injected || errors.Is(err, wal.ErrDamaged)):
		r.violate("stopped by itself", "operator %d: %v", p.number, err)
	case p.cutOnError:
		r.Counts["power cuts in mid-write"]++
		p.cutPower(r.mostlyShort(r.policy.Period))
	default:
		r.Counts["restarts after a failed write"]++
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
		l.after(l.run.upTo(stepTime), l.step)
	}
}

// stepTime is the longest that an input waits for the loop.
const stepTime = 8 * time.Millisecond

func (l *life) step() {
	r, inputs := l.run, l.inbox
	l.inbox = nil
	l.node.Tick(l.clock())
	for _, input := range inputs {
		input()
	}
	l.node.SetLoad(l.load())
	ready := l.node.Advance()
	r.notePolicy(l.node.Summary().Policy)
	if err := driver.Apply(ready, world{l}); l.alive() && err != nil {
		l.fail(err)
	}
	if !l.alive() {
		return
	}
	if alarm := r.now + ready.Wait; l.alarm <= r.now || alarm < l.alarm {
		l.alarm = alarm
		l.after(ready.Wait, func() {
			if l.alarm == alarm {
				l.step()
			}
		})
	}
	l.pledge()
	if l.honest() {
		r.auditOutcomes(l)
		l.answerLookups()
		l.releaseReceipts()
	}
}

package acme

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// An order costs little when it is made, and much in the seconds after. So a door has only as many under way as it has
// lately finished, which by Little's law each take about [orderTime]. The rest wait before they exist, where they cost nothing.

const (
	// orderTime is twice what an order takes across continents, at a door that keeps up. With less, a slow door stands idle.
	orderTime = 12 * time.Second
	// Small accounts may exceed the limit by as many as the others have taken, up to one part in smallExcess. So they do not wait for those to finish.
	smallExcess = 3
	// leastUnderWay is how many orders may be under way with none to show.
	leastUnderWay = 64
	// idleTime is how long an order counts before its client asks for a challenge.
	idleTime = 5 * time.Second
	// An order counts until one that began so much later has its certificate, and for so long at most.
	overtakenBy, longestCounted = 10 * time.Second, time.Minute

	// burstTime is how long after it began a queue may keep those who have joined it. Later they wait for longestWait at most,
	// which with the orders under way a door at half its load works off in a minute.
	burstTime, longestWait = time.Minute, 15 * time.Second
	// lastComers is the room in that queue for the clients that are between the directory and their first signed call.
	lastComers = 5 * time.Second
	// overloadLasts is how long after its last sign an overload is taken to go on. A wait for the peers is then no outage.
	overloadLasts = 10 * time.Second
	// lookEvery is how often a door with a queue looks whether it has time to spare.
	lookEvery = 50 * time.Millisecond
	// sparePerCore is how many more orders it then takes.
	sparePerCore = 8
	// promptLook is how late those looks are, on average, while the CPU keeps up.
	promptLook = 3 * time.Millisecond
	// surePerCore is how many may be under way however late they are, since a virtual machine's timers are late at any load.
	surePerCore = 128
	// probeEvery is how often a door with no time to spare takes one order anyway, since only a new one can overtake those that are stuck.
	probeEvery = time.Second

	// A refusal in words costs a twentieth of an order, so a door keeps nine tenths of its rate with up to floodAt clients for each that it finishes.
	floodAt = 2.75
	// fullAt is the wait of a small account at which a door is full.
	fullAt = 2 * time.Second
	// A queue with over hogging calls for each that a new address must wait for belongs to a few addresses. Any other
	// takes a place from those, so the room that they use is no reason to shed.
	hogging = 16
	// paceSpan is how far back a door looks to say how fast its queue moves.
	paceSpan = 2 * orderTime
)

// The ranks of those who wait for room.
var (
	returning = line.Rank{Name: "returning", Weight: 32}
	newcomers = line.Rank{Name: "new", Weight: 32}
	failing   = line.Rank{Name: "failing", Weight: 2}
	providers = line.Rank{Name: "providers", Weight: 1}
)

func isSmall(r line.Rank) bool { return r == returning || r == newcomers }

// roomToWait is what the listener must have for one more of a rank. Small accounts have it shed new clients before it is that
// short. The calls that an outage has held take as much, and all come here when that ends.
var roomToWait = map[line.Rank]serve.Room{returning: serve.Tight, newcomers: serve.Tight, failing: serve.Fair, providers: serve.Ample}

// A forecast decides when a door takes an order. It is safe for concurrent use.
type forecast struct {
	spareStep, sure int
	// keepsUp takes a trip through the door's queues, and reports whether those for other operators' work are short.
	keepsUp func() bool
	// coming returns how many addresses have calls that wait for the CPU on their way here.
	coming func() int
	// As of the last look, full says that a small account would have to wait, and refuses that it would be at or near a refusal.
	// sheds says that more clients are better kept out by the kernel: the door can neither hold them nor afford to refuse them in words.
	full, refuses, sheds atomic.Bool

	mu              sync.Mutex
	underWay        map[string]progressOf // by order, or by an account or a call that is about to make one
	finished, taken line.Recent
	takenByOthers   line.Recent // than small accounts
	came            line.Recent // clients that may be small accounts
	overtaken       time.Time   // when the newest order began that has its certificate
	overloaded      time.Time   // when it last finished an order while it refused or shed clients
	flooded         time.Time   // when it last shed for the length of its queue
	swept           time.Time
	lastTaken       time.Time
	nextTurn        time.Time     // of those who wait
	took            time.Duration // on average, from the first challenge. That is less than an order counts for, so the limit can still be reached.
	spare           int

	waiting line.Queue[*applicant]
	spells  map[line.Rank]*spell
	looking bool
	crowded bool          // a small account has found the listener short of room since the last look
	late    time.Duration // the mean of the looks'
}

type progressOf struct {
	since time.Time
	begun bool // its client has asked for a challenge
}

// A spell is the time for which some of a rank have had to wait. A moment with no queue does not end it.
type spell struct {
	began, last time.Time // of the calls that have joined it
	waiting     int
	taken       int // since it began, of any rank
}

// An applicant is a call that would start something.
type applicant struct {
	line.Owner
	rank     line.Rank
	key      string     // under which it will count
	repeated bool       // it has waited in an earlier call
	once     bool       // it cannot wait in a later one, so in a burst it goes before those that can
	room     serve.Room // that the listener has for it
	turn     chan bool
	// outlasted says that an outage has held it. Those come together, when the door has no pace to go by, so they are a new burst.
	outlasted bool
}

// A refusal says when to come back, and whether that may be at once, by a repeat of the call.
type refusal struct {
	after  time.Duration
	repeat bool
}

func newForecast(cores int, keepsUp func() bool) *forecast {
	f := &forecast{
		spareStep: sparePerCore * cores, sure: surePerCore * cores, keepsUp: keepsUp, coming: func() int { return 0 },
		underWay: map[string]progressOf{}, spells: map[line.Rank]*spell{},
		finished: line.Recent{Span: orderTime}, taken: line.Recent{Span: paceSpan}, takenByOthers: line.Recent{Span: orderTime},
		came: line.Recent{Span: orderTime},
	}
	for _, rank := range []line.Rank{returning, newcomers, failing, providers} {
		f.spells[rank] = new(spell)
	}
	return f
}

// admit returns nil once an applicant counts as under way. It waits until ctx ends, unless its turn would not come in time.
func (f *forecast) admit(ctx context.Context, a *applicant) *refusal {
	p := &line.Place[*applicant]{Owner: a.Owner, Names: 1, Value: a}
	if refused, decided := f.join(p); decided {
		return refused
	}
	select {
	case turn := <-a.turn:
		if turn {
			return nil
		}
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	now, waited := time.Now(), p.Waiting()
	if waited {
		f.waiting.Leave(p)
		f.spells[a.rank].waiting--
	} else if len(a.turn) > 0 && <-a.turn {
		return nil
	}
	return f.refuse(now, a, waited)
}

func (f *forecast) join(p *line.Place[*applicant]) (_ *refusal, decided bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	a, now := p.Value, time.Now()
	if f.serve(now); isSmall(a.rank) && !a.repeated {
		f.came.Add(now, 1)
	}
	if small := isSmall(a.rank); (f.waiting.Len() == 0 || small && !f.smallWait()) && f.claim(now, small, false) {
		f.take(now, a)
		return nil, true
	}
	s := f.spells[a.rank]
	if s.waiting == 0 && now.Sub(s.last) >= holdPoll || a.outlasted && now.Sub(f.overloaded) >= overloadLasts {
		s.began, s.taken = now, 0
	}
	s.last = now
	if wait, left := f.outlook(now, f.waiting.Ahead(a.Owner, a.rank), a.rank); wait > max(left, longestWait) && !a.repeated {
		return f.refuse(now, a, false), true
	}
	a.turn = make(chan bool, 1)
	s.waiting++
	f.crowded = f.crowded || a.room < serve.Fair && roomToWait[a.rank] < serve.Fair
	front := a.repeated || a.once && isSmall(a.rank) && now.Sub(s.began) < burstTime
	if dropped := f.waiting.Join(p, a.rank, front, a.room < roomToWait[a.rank]); dropped != nil {
		f.spells[dropped.Value.rank].waiting--
		dropped.Value.turn <- false
	}
	if !f.looking {
		f.looking = true
		go f.look()
	}
	return nil, false
}

// look lets a door that keeps up take more than it has finished, until the queue has long been empty. So an idle door
// takes a burst, and orders that are slow for their own reasons keep nobody out.
func (f *forecast) look() {
	for quiet := time.Duration(0); ; quiet += lookEvery {
		due := time.Now().Add(lookEvery)
		time.Sleep(lookEvery)
		keepsUp, coming := f.keepsUp(), f.coming()
		f.mu.Lock()
		now := time.Now()
		f.late, f.spare = f.late+(min(now.Sub(due), lookEvery)-f.late)/8, 0
		if keepsUp && (f.late < promptLook || len(f.underWay) < f.sure) {
			f.spare = f.spareStep
		} else if now.Sub(f.lastTaken) >= probeEvery {
			f.spare = min(f.spareStep, 1)
		}
		if f.serve(now); f.waiting.Len() > 0 {
			quiet = 0
		}
		f.report(now, coming)
		if f.looking = quiet < time.Second || f.sheds.Load(); !f.looking { // Only a look ends the shedding.
			f.mu.Unlock()
			return
		}
		f.mu.Unlock()
	}
}

// inherit gives what one key counts for to another, and reports whether it still counted.
func (f *forecast) inherit(from, to string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, counts := f.underWay[from]
	if delete(f.underWay, from); counts {
		f.underWay[to] = progressOf{since: time.Now()}
	}
	return counts
}

// begin counts an order whose client has asked for its first challenge, even if it has been idle.
func (f *forecast) begin(key string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.underWay[key].begun {
		f.underWay[key] = progressOf{since: time.Now(), begun: true}
	}
}

// finish counts an order as done. One that fails skips most of the way, so it overtakes none.
func (f *forecast) finish(key string, issued bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if o, counts := f.underWay[key]; counts && issued {
		f.took += (min(now.Sub(o.since), orderTime) - f.took) / time.Duration(f.limit(now, false))
		if o.since.After(f.overtaken) {
			f.overtaken = o.since
		}
	}
	delete(f.underWay, key)
	if f.finished.Add(now, 1); f.refuses.Load() || f.sheds.Load() {
		f.overloaded = now
	}
	f.serve(now)
}

// forget stops counting what has come to nothing, or is stuck.
func (f *forecast) forget(key string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.underWay, key)
}

// turnsAway reports whether a client that has yet to say who it is had better be refused, and counts it if so.
func (f *forecast) turnsAway() bool {
	if !f.refuses.Load() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.came.Add(time.Now(), 1)
	return true
}

func (f *forecast) length() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.waiting.Len()
}

// The methods below need mu.

// serve gives the room that there is to those who wait.
func (f *forecast) serve(now time.Time) {
	if now.Sub(f.swept).Abs() >= time.Second {
		f.swept = now
		maps.DeleteFunc(f.underWay, func(_ string, o progressOf) bool {
			return !o.begun && now.Sub(o.since) >= idleTime || f.overtaken.Sub(o.since) >= overtakenBy || now.Sub(o.since) >= longestCounted
		})
	}
	for f.waiting.Len() > 0 && f.claim(now, f.smallWait(), true) {
		a := f.waiting.Next().Value
		f.spells[a.rank].waiting--
		f.take(now, a)
		a.turn <- true
	}
}

func (f *forecast) smallWait() bool {
	return f.spells[returning].waiting+f.spells[newcomers].waiting > 0
}

// limit returns how many orders may be under way.
func (f *forecast) limit(now time.Time, small bool) int {
	limit := max(leastUnderWay, f.finished.Sum(now))
	if small {
		limit += min(limit/smallExcess, f.takenByOthers.Sum(now))
	}
	return limit
}

// claim reports whether there was room for one more order. Orders that are taken together finish together, and leave each
// stage idle in turn. So a queue's turns are spread over an order's time, as TCP spreads its window over a round trip.
func (f *forecast) claim(now time.Time, small, queued bool) bool {
	limit := f.limit(now, small)
	if len(f.underWay) >= limit || queued && now.Before(f.nextTurn) {
		if f.spare <= 0 {
			return false
		}
		f.spare--
	}
	ahead := max(f.nextTurn.Sub(now), -4*lookEvery) + f.took/time.Duration(limit)
	f.nextTurn = now.Add(min(ahead, time.Second))
	return true
}

func (f *forecast) take(now time.Time, a *applicant) {
	f.underWay[a.key], f.lastTaken = progressOf{since: now}, now
	for _, s := range f.spells {
		s.taken++
	}
	if f.taken.Add(now, 1); !isSmall(a.rank) {
		f.takenByOthers.Add(now, 1)
	}
}

// wait returns how long a turn takes to come behind so many others, at the pace of the last turns or orders.
func (f *forecast) wait(now time.Time, behind int, rank line.Rank) time.Duration {
	s, ahead := f.spells[rank], time.Duration(behind)
	// Of the turns before a spell, only those count that an idle door gives at once.
	span, taken := min(now.Sub(s.began), paceSpan), min(f.taken.Sum(now), s.taken+leastUnderWay)
	return min(span*ahead/time.Duration(taken+1), orderTime*ahead/time.Duration(f.finished.Sum(now)+1))
}

// outlook returns how long that is taken to be, and what is left of its rank's burst. A door that has been idle
// has no pace to go by, so a queue is not taken to be over twice as long as it has lasted.
func (f *forecast) outlook(now time.Time, behind int, rank line.Rank) (wait, left time.Duration) {
	age := now.Sub(f.spells[rank].began)
	return min(f.wait(now, behind, rank), 2*age), burstTime - age
}

func (f *forecast) refuse(now time.Time, a *applicant, mayRepeat bool) *refusal {
	age := now.Sub(f.spells[a.rank].began)
	return &refusal{after: max(f.wait(now, f.waiting.Ahead(a.Owner, a.rank), a.rank), min(age, burstTime)), repeat: mayRepeat && age < burstTime}
}

// report sets the signals. Clients are refused in words for as long as that leaves the door its rate. A flood is one that
// costs too many words, or that outgrows a queue which is too young to refuse anyone. It lasts while the door keeps shedding.
func (f *forecast) report(now time.Time, coming int) {
	var (
		full, refuses, sheds bool
		waiting, ahead       int
		flood                = now.Sub(f.flooded) < overloadLasts || float64(f.came.Sum(now)) > floodAt*float64(max(f.finished.Sum(now), leastUnderWay))
	)
	for _, rank := range [...]line.Rank{returning, newcomers} {
		if f.spells[rank].waiting > 0 {
			behind := f.waiting.Ahead(line.Owner{}, rank)
			waiting, ahead = waiting+f.spells[rank].waiting, ahead+behind
			wait, left := f.outlook(now, behind+coming, rank)
			full, refuses = full || wait >= fullAt, refuses || wait > max(left, longestWait-lastComers)
			sheds = sheds || (flood || left > burstTime-longestWait) && f.wait(now, behind+coming, rank) >= max(left, longestWait)-2*lastComers
		}
	}
	if sheds {
		f.flooded = now
	}
	f.full.Store(full)
	f.refuses.Store(refuses)
	f.sheds.Store(sheds || f.crowded && waiting <= hogging*ahead)
	f.crowded = false
}

package sites

import (
	"math/bits"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Mark is what one site has shown one operator so far.
type Mark = byte

// The bits of a Mark. Those between the first and the last are grounds for a no.
const (
	Passed Mark = 1 << iota // the right answer for every name, and no CAA record that forbids
	BadCAA
	BadDNS
	BadConnection
	BadTLS
	BadStatus
	BadAnswer
	AnyName // some of that was not its class's doing, so any of its names may have shown it
)

// failedLookup is grounds for a no about CAA too, since that may be what was asked.
const failedLookup = BadDNS | BadCAA

// Grounds returns the bit that must be in a site's mark for it to be blamed with
// a type of problem. It is zero for those that say nothing of what a site did.
func Grounds(problem string) Mark {
	switch problem {
	case request.CAA.String():
		return BadCAA
	case request.DNS.String():
		return BadDNS
	case request.Connection.String():
		return BadConnection
	case request.TLS.String():
		return BadTLS
	case request.Unauthorized.String():
		return BadStatus
	case request.IncorrectResponse.String():
		return BadAnswer
	}
	return 0
}

// Marks is one site's mark for each operator, from operator 1.
type Marks []Mark

// With returns the operators whose marks have any of the bits.
func (m Marks) With(bits Mark) (set policy.Set) {
	for i, mark := range m {
		if mark&bits != 0 {
			set = set.With(i + 1)
		}
	}
	return set
}

// A siteLog has a Mark for each site and operator.
type siteLog struct {
	operators int
	marks     []Mark
	starts    []int // of each batch, in sites
	shards    [64]logShard
}

// A logShard guards the marks of some sites. For those with several names, it
// holds the ones that have been shown so far.
type logShard struct {
	mu    sync.Mutex
	names map[visitor]nameSet
}

type visitor struct {
	serial   population.Serial
	operator int
}

type nameSet [(scenario.MaxNames + 63) / 64]uint64

func (s nameSet) union(other nameSet) nameSet {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func (s nameSet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func logSize(p *population.Population) int { return p.Total() * p.Visitors() }

func newSiteLog(p *population.Population, marks []Mark) *siteLog {
	l := &siteLog{operators: p.Visitors(), marks: marks, starts: []int{0}}
	for batch := range p.Batches() {
		l.starts = append(l.starts, l.starts[batch]+p.Count(batch))
	}
	for i := range l.shards {
		l.shards[i].names = make(map[visitor]nameSet)
	}
	return l
}

func mapFile(path string, size int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// place numbers the sites of all batches from 0.
func (l *siteLog) place(serial population.Serial) int {
	return l.starts[serial.Batch()] + serial.Index()
}

// lock returns a site's marks, and its shard, which the caller must unlock.
func (l *siteLog) lock(serial population.Serial) (Marks, *logShard) {
	shard := &l.shards[serial.Index()%len(l.shards)]
	shard.mu.Lock()
	return l.marks[l.place(serial)*l.operators:][:l.operators], shard
}

// pass logs that an operator was shown the right answer for one name.
func (l *siteLog) pass(s *population.Site, operator, position int) {
	marks, shard := l.lock(s.Serial)
	defer shard.mu.Unlock()
	if marks[operator-1]&Passed == 0 && (s.Names == 1 || shard.add(visitor{s.Serial, operator}, position, s.Names)) {
		marks[operator-1] |= Passed
	}
}

// fail logs that an operator was given grounds for a no.
func (l *siteLog) fail(s *population.Site, operator int, grounds Mark) {
	marks, shard := l.lock(s.Serial)
	defer shard.mu.Unlock()
	marks[operator-1] |= grounds
}

// add reports whether position was the last of all that was missing.
func (s *logShard) add(v visitor, position, all int) bool {
	names := s.names[v]
	names[position/64] |= 1 << (position % 64)
	count := names.count()
	if count == all {
		delete(s.names, v)
	} else {
		s.names[v] = names
	}
	return count == all
}

func (l *siteLog) read(serial population.Serial) Marks {
	marks, shard := l.lock(serial)
	defer shard.mu.Unlock()
	return append(Marks(nil), marks...)
}

// unfinished returns the names that a site has shown each operator that it has not shown all.
func (l *siteLog) unfinished(serial population.Serial) (shown map[int]nameSet) {
	marks, shard := l.lock(serial)
	defer shard.mu.Unlock()
	for i := range marks {
		if names, ok := shard.names[visitor{serial, i + 1}]; ok {
			if shown == nil {
				shown = make(map[int]nameSet)
			}
			shown[i+1] = names
		}
	}
	return shown
}

package sites

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// A siteLog remembers who was shown the right answers, in one bit for each
// site and operator.
type siteLog struct {
	operators int
	batches   [][]atomic.Uint64
	partial   [64]partials
}

// partials holds the names that have been shown so far, for sites with several.
type partials struct {
	mu    sync.Mutex
	names map[visitor]nameSet
}

type visitor struct {
	serial   population.Serial
	operator int
}

type nameSet [(scenario.MaxNames + 63) / 64]uint64

func newSiteLog(p *population.Population) *siteLog {
	l := &siteLog{operators: len(p.Policy().Operators)}
	for batch := range p.Batches() {
		l.batches = append(l.batches, make([]atomic.Uint64, (p.Count(batch)*l.operators+63)/64))
	}
	for i := range l.partial {
		l.partial[i].names = make(map[visitor]nameSet)
	}
	return l
}

func (l *siteLog) bit(v visitor) (word *atomic.Uint64, mask uint64) {
	n := v.serial.Index()*l.operators + v.operator - 1
	return &l.batches[v.serial.Batch()][n/64], 1 << (n % 64)
}

// note logs that an operator was shown the right answer for one name.
func (l *siteLog) note(s *population.Site, operator, position int) {
	v := visitor{s.Serial, operator}
	word, mask := l.bit(v)
	if word.Load()&mask == 0 && (s.Names == 1 || l.partial[s.Serial.Index()%len(l.partial)].add(v, position, s.Names)) {
		word.Or(mask)
	}
}

// add reports whether position was the last of all that was missing.
func (p *partials) add(v visitor, position, all int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	names, count := p.names[v], 0
	names[position/64] |= 1 << (position % 64)
	for _, word := range names {
		count += bits.OnesCount64(word)
	}
	if count == all {
		delete(p.names, v)
	} else {
		p.names[v] = names
	}
	return count == all
}

func (l *siteLog) shown(serial population.Serial) (set policy.Set) {
	for operator := 1; operator <= l.operators; operator++ {
		if word, mask := l.bit(visitor{serial, operator}); word.Load()&mask != 0 {
			set = set.With(operator)
		}
	}
	return set
}

package relay

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	packetSize = 1460
	// minRetransmit is the least that a lost packet costs, even on a short path.
	minRetransmit = 10 * time.Millisecond
)

// Quality describes one direction between two hosts. The zero value is perfect.
type Quality struct {
	Delay         time.Duration // one way
	Loss          float64       // share of packets
	BitsPerSecond float64       // 0 is unlimited
}

// A Path is one direction between two hosts. All connections that use it share
// its bandwidth. It is safe for concurrent use.
type Path struct {
	mu      sync.Mutex
	quality Quality
	random  *rand.Rand
	idle    time.Time // when the last byte accepted will have left
}

// NewPath returns a path whose losses are drawn from seed.
func NewPath(q Quality, seed uint64) *Path {
	return &Path{quality: q, random: rand.New(rand.NewPCG(seed, 0))}
}

// Set changes the path's quality for bytes sent from now on.
func (p *Path) Set(q Quality) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quality = q
}

// send puts n bytes on the path, and returns when they will have left and when
// they arrive. TCP turns loss into delay: each retransmission costs a round
// trip, and what follows on the same connection waits behind it.
func (p *Path) send(now time.Time, n int) (left, arrives time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.quality
	if p.idle.Before(now) {
		p.idle = now
	}
	if q.BitsPerSecond > 0 {
		p.idle = p.idle.Add(time.Duration(float64(8*n) / q.BitsPerSecond * float64(time.Second)))
	}
	arrives = p.idle.Add(q.Delay)
	anyLost := 1 - math.Pow(1-q.Loss, math.Ceil(float64(n)/packetSize))
	for chance := anyLost; p.random.Float64() < chance; chance = q.Loss {
		arrives = arrives.Add(max(2*q.Delay, minRetransmit))
	}
	return p.idle, arrives
}

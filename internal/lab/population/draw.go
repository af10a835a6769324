package population

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// A stream keeps the draws for one purpose apart from all others.
type stream uint64

const (
	siteStream stream = iota + 1
	blockStream
	accountStream
	keyStream
	hostStream
	nameServerStream
	latencyStream
	primeStream
)

// dice is SplitMix64. Unlike math/rand it needs no allocation for each site,
// and its draws cannot change between releases of Go.
type dice uint64

func (p *Population) dice(s stream, n uint64) dice {
	d := dice(p.seed)
	d = dice(d.next() + uint64(s))
	d = dice(d.next() ^ n)
	return dice(d.next())
}

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// float returns a number from 0 up to, but not including, 1.
func (d *dice) float() float64 { return float64(d.next()>>11) / (1 << 53) }

func (d *dice) chance(share float64) bool { return d.float() < share }

func (d *dice) below(n int) int { return int(d.next() % uint64(n)) }

func (d *dice) fill(b []byte) {
	for i := range b {
		b[i] = byte(d.next())
	}
}

// zipf inverts the continuous form of the distribution, which needs no table.
func (d *dice) zipf(z scenario.Zipf) int {
	u, n, e := d.float(), float64(z.Count+1), 1-z.Skew
	rank := math.Pow(n, u)
	if e != 0 {
		rank = math.Pow(1+u*(math.Pow(n, e)-1), 1/e)
	}
	return min(int(rank), z.Count) - 1
}

func (d *dice) latency(l scenario.Latency) time.Duration {
	if l.P99.Duration == 0 {
		return l.Median.Duration
	}
	const z99 = 2.326 // the standard normal distribution's 99th percentile
	z := math.Sqrt2 * math.Erfinv(2*d.float()-1)
	drawn := time.Duration(float64(l.Median.Duration) * math.Pow(float64(l.P99.Duration)/float64(l.Median.Duration), z/z99))
	return min(max(drawn, l.Min.Duration), cmp.Or(l.Max.Duration, math.MaxInt64))
}

// weights holds the running sums of some choices' weights.
type weights []float64

func newWeights(each []float64) weights {
	var w weights
	for _, weight := range each {
		w = w.with(weight)
	}
	return w
}

func (w weights) with(weight float64) weights {
	if len(w) > 0 {
		weight += w[len(w)-1]
	}
	return append(w, weight)
}

func (d *dice) choose(w weights) int {
	x := d.float() * w[len(w)-1]
	return sort.Search(len(w)-1, func(i int) bool { return w[i] > x })
}

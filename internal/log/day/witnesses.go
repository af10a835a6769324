package day

import (
	"cmp"
	"slices"

	"github.com/lantern-trust/lantern/policy"
)

// Witnesses are the operators' accounts of one span, by their numbers. What they agree on is the lower median,
// so neither liars nor an operator that was cut off can blame the rest. One that was down cannot deny that much of a claim,
// and one that was alone can only confirm it.
type Witnesses map[int]Span

// Absent returns for how many seconds an operator took no part.
func (w Witnesses) Absent(operator int) uint32 {
	seen := func(s Span) uint32 { return s.Absent[operator] - min(s.Absent[operator], s.Alone) }
	own, reports := w[operator]
	if !reports {
		return w.agreed(operator, func(s Span) uint32 { return s.Absent[operator] })
	}
	var missed uint32
	for _, s := range w {
		missed = max(missed, seen(s))
	}
	admitted := own.Down + min(own.Alone, missed)
	return w.agreed(operator, func(s Span) uint32 { return max(seen(s), min(s.Absent[operator]+s.Down, admitted)) })
}

// Behind returns for how many seconds an operator lacked a slice.
func (w Witnesses) Behind(operator int) uint32 {
	return w.agreed(operator, func(s Span) uint32 { return s.Behind[operator] })
}

// Stopped returns for how many seconds less than a quorum took part.
func (w Witnesses) Stopped(p *policy.Policy) uint32 {
	var most uint32
	unseen := w.downTogether(len(p.Operators) - p.Quorum)
	for witness, s := range w {
		most = max(most, s.Stopped+unseen[witness])
	}
	return w.agreed(0, func(s Span) uint32 { return min(s.Stopped+s.Down, most) })
}

// downTogether returns for how many seconds each witness was down while more were than can be spared.
// If all were, nobody saw that stop.
func (w Witnesses) downTogether(spare int) map[int]uint32 {
	type edge struct {
		at      int64
		witness int
	}
	var edges []edge
	for witness, s := range w {
		for _, i := range s.DownAt[:min(len(s.DownAt), maxIntervals)] {
			edges = append(edges, edge{i[0], witness}, edge{i[1], witness})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var down policy.Set
	seconds := map[int]uint32{}
	for i, e := range edges {
		if down.Len() > spare {
			for witness := range down.All() {
				seconds[witness] += uint32(e.at - edges[i-1].at)
			}
		}
		down ^= policy.Set(0).With(e.witness)
	}
	return seconds
}

func (w Witnesses) agreed(without int, word func(Span) uint32) uint32 {
	var words []uint32
	for witness, s := range w {
		if witness != without {
			words = append(words, word(s))
		}
	}
	return Median(words)
}

// HeldUp returns, by batch, the operators that more than may be lying have missed while it was overdue.
func HeldUp(p *policy.Policy, reports map[int]Report) map[uint64]policy.Set {
	type charge struct {
		batch    uint64
		operator int
	}
	accusers, absent := map[charge]policy.Set{}, map[uint64]policy.Set{}
	for witness, report := range reports {
		for _, s := range report {
			for batch, missed := range s.HeldUp {
				for operator := range missed.All() {
					c := charge{batch, operator}
					if accusers[c] = accusers[c].With(witness); accusers[c].Len() > p.Faults() {
						absent[batch] = absent[batch].With(operator)
					}
				}
			}
		}
	}
	return absent
}

// Median sorts some values, and returns the lower median, or zero.
func Median[T cmp.Ordered](values []T) (middle T) {
	if len(values) == 0 {
		return middle
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

package day

import (
	"cmp"
	"slices"

	"github.com/lantern-trust/lantern/policy"
)

// Witnesses are the operators' accounts of one span, by their numbers. What they agree on is the lower median,
// so neither liars nor an operator that was cut off can blame the rest. One that was down cannot deny that much of a claim.
type Witnesses map[int]Span

// Absent returns for how many seconds an operator took no part.
func (w Witnesses) Absent(operator int) uint32 {
	return w.agreed(operator, func(s Span) uint32 { return max(s.Absent[operator], min(s.Absent[operator]+s.Down, w[operator].Down)) })
}

// Behind returns for how many seconds an operator lacked a slice.
func (w Witnesses) Behind(operator int) uint32 {
	return w.agreed(operator, func(s Span) uint32 { return s.Behind[operator] })
}

// Stopped returns for how many seconds less than a quorum took part.
func (w Witnesses) Stopped() uint32 {
	var most uint32
	for _, s := range w {
		most = max(most, s.Stopped)
	}
	return w.agreed(0, func(s Span) uint32 { return min(s.Stopped+s.Down, most) })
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

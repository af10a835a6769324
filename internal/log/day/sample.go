package day

import (
	"math"
	"slices"
)

const sampleSize = 64

// A Sample has the lowest fingerprints of the IDs that a door has rejected, in order. Every door
// picks the same ones, so their samples show how often one request was counted at several.
type Sample []uint32

func (s Sample) with(fingerprint uint32) Sample {
	at, _ := slices.BinarySearch(s, fingerprint)
	s = slices.Insert(s, at, fingerprint)
	return s[:min(len(s), sampleSize)]
}

// Rejected returns how many different requests the doors have rejected. It is an estimate if one has had more than its sample holds.
func (w Witnesses) Rejected() uint64 {
	var total, sampled uint64
	whole, distinct := uint32(math.MaxUint32), map[uint32]bool{} // Up to whole, no sample leaves anything out.
	for _, s := range w {
		if total += uint64(s.Rejected); len(s.Sample) >= sampleSize {
			whole = min(whole, s.Sample[sampleSize-1])
		}
	}
	for _, s := range w {
		for _, fingerprint := range s.Sample[:min(len(s.Sample), sampleSize)] {
			if fingerprint <= whole {
				sampled, distinct[fingerprint] = sampled+1, true
			}
		}
	}
	if sampled == 0 {
		return total
	}
	return total * uint64(len(distinct)) / sampled
}

//go:build !purego

package rules

import (
	"encoding/binary"
	"math/big"

	"golang.org/x/sys/cpu"
)

// kernels returns those that this processor can run, the quickest first.
func kernels() (usable []kernel) {
	if cpu.X86.HasAVX512IFMA {
		usable = append(usable, kernel{lanes, newMontgomery})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		usable = append(usable, kernel{fourierLanes, newFourier})
	}
	return usable
}

// cut returns the limbs of a number that they can hold, the lowest first.
func cut(x *big.Int, limbs, bits int) []uint64 {
	bytes, words := x.FillBytes(make([]byte, limbs*bits/8+8)), make([]uint64, limbs)
	for i := range words {
		words[i] = binary.BigEndian.Uint64(bytes[len(bytes)-8-i*bits/8:]) >> (i * bits % 8) & (1<<bits - 1)
	}
	return words
}

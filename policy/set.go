package policy

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// MaxOperator is the highest operator number. The lowest is 1.
const MaxOperator = 63

// Set is a set of operators: bit i stands for operator i.
// In JSON it is a list of numbers.
type Set uint64

// Has reports whether operator i is in s. Any i may be asked about.
func (s Set) Has(i int) bool { return s>>uint(i)&1 == 1 }

// With returns s with operator i added.
func (s Set) With(i int) Set { return s | 1<<uint(i) }

// Len returns the number of operators in s.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the operators in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// String returns the operators as in "1, 2, 5", or "none".
func (s Set) String() string {
	if s == 0 {
		return "none"
	}
	var numbers []string
	for i := range s.All() {
		numbers = append(numbers, strconv.Itoa(i))
	}
	return strings.Join(numbers, ", ")
}

// MarshalJSON implements json.Marshaler.
func (s Set) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.AppendSeq([]int{}, s.All()))
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Set) UnmarshalJSON(data []byte) error {
	var numbers []int
	if err := json.Unmarshal(data, &numbers); err != nil {
		return err
	}
	*s = 0
	for _, i := range numbers {
		if i < 1 || i > MaxOperator {
			return fmt.Errorf("operator number %d is not in 1 to %d", i, MaxOperator)
		}
		*s = s.With(i)
	}
	return nil
}

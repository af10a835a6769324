package limit

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllowanceIsSpentAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		small, large := Charge{"small", 2, 4}, Charge{"large", 1, 3}
		for range 2 {
			if _, wait := table.Take(large, small); wait != 0 {
				t.Fatalf("within the allowance, the wait is %v", wait)
			}
		}
		if i, wait := table.Take(large, small); i != 1 || wait != 30*time.Minute {
			t.Errorf("past it, charge %d must wait %v", i, wait)
		}
		if _, wait := table.Take(large); wait != 0 {
			t.Error("a refusal made one of its charges")
		}
		time.Sleep(30 * time.Minute)
		if _, wait := table.Check(small); wait != 0 {
			t.Errorf("after the wait, there is another of %v", wait)
		}
		if _, wait := table.Take(Charge{"huge", 100, 5}); wait != 0 {
			t.Error("a cost above the allowance can never be paid")
		}
	})
}

func TestWholeAllowancesTakeNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		for i := range 10_000 {
			time.Sleep(time.Hour)
			table.Take(Charge{strconv.Itoa(i), 1, 1})
		}
		if len(table.whole) > 1024 {
			t.Errorf("%d keys are kept", len(table.whole))
		}
	})
}

func TestWhatWasSpentStaysSpentUnderAnotherLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct{ before, after int }{{1000, 5000}, {5000, 1200}} {
			table := NewTable()
			table.Take(Charge{"a", 1000, c.before})
			_, rest := table.Take(Charge{"a", c.after - 1000, c.after})
			if _, more := table.Take(Charge{"a", 1, c.after}); rest != 0 || more == 0 {
				t.Errorf("from %d to %d an hour, the rest waits %v, and one more %v", c.before, c.after, rest, more)
			}
		}
	})
}

package recent

import "testing"

func TestAMapKeepsTheFirstValuesOfItsLatestKeys(t *testing.T) {
	const size = 10
	m := New[int, int](size)
	for key := range 5 * size {
		if m.Keep(key, key) != key || m.Keep(max(0, key-size+1), -1) != max(0, key-size+1) {
			t.Fatalf("at key %d, a recent value was replaced", key)
		}
		if _, kept := m.Get(key - 2*size); kept {
			t.Fatalf("at key %d, it has more than twice its size", key)
		}
	}
}

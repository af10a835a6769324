package lane

import (
	"encoding/binary"
	"testing"

	"github.com/lantern-trust/lantern/request"
)

// With this many IDs, about thirty pairs share a hash.
func TestTableKeepsIDsApartThatShareAHash(t *testing.T) {
	const count = 500_000
	numbered := func(i int) (id request.ID) {
		binary.BigEndian.PutUint64(id[:], uint64(i))
		return id
	}
	table, slots := newTable(func(request.ID) bool { return false }), make([]Slot, count)
	for i := range slots {
		slots[i] = table.acquire(numbered(i), 1)
	}
	if len(table.chains) == count || table.strangers[1] != count {
		t.Fatalf("%d IDs have %d hashes, and %d are strangers", count, len(table.chains), table.strangers[1])
	}
	for round := range 2 {
		for i := round; i < count; i += 2 {
			table.release(slots[i])
		}
		for i, want := range slots {
			if got, ok := table.Find(numbered(i)); ok != (i%2 > round) || ok && got != want {
				t.Fatalf("after round %d, ID %d of slot %d is found: %v, in slot %d", round, i, want, ok, got)
			}
		}
	}
	if len(table.chains) > 0 || table.len() > 0 || table.strangers[1] > 0 {
		t.Errorf("%d chains, %d slots and %d strangers are left", len(table.chains), table.len(), table.strangers[1])
	}
}

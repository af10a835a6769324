package kv_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lantern-trust/lantern/internal/storage/kv"
)

func TestSalvageGivesNoEarlierValueAndGoesPastTheDamage(t *testing.T) {
	const keys = 200
	dir, version := t.TempDir(), func(i, n int) []byte { return value(i)[n<<10:][:1<<10] }
	db, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks, DisableAutomaticCompactions: true})
	must(t, err)
	for n, step := range []int{2, 1} { // The earlier table has every other key.
		for i := 0; i < keys; i += step {
			must(t, db.Set(key(i), version(i, n), pebble.NoSync))
		}
		must(t, db.Flush())
	}
	must(t, db.Close())
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	data, err := os.ReadFile(tables[1])
	data[len(data)/2] ^= 1
	must(t, err)
	must(t, os.WriteFile(tables[1], data, 0o600))

	found := map[string][]byte{}
	must(t, kv.Salvage(dir, func(k, v []byte) error { found[string(k)] = v; return nil }))
	for i := range keys {
		if v, ok := found[string(key(i))]; ok && !bytes.Equal(v, version(i, 1)) {
			t.Errorf("key %d has not its last value", i)
		}
	}
	if lost := keys - len(found); lost < 2 || lost > 5 {
		t.Errorf("%d keys are lost, and a block has about four", lost)
	}
}

package runner

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStartUndoesHalfADowngrade(t *testing.T) {
	dir := t.TempDir()
	if err := os.MkdirAll(filepath.Join(dir, ordersFolder+".replaced", "mark"), 0o700); err != nil {
		t.Fatal(err)
	}
	store, _, err := openStore(&Options{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	store.Close()
	if _, err := os.Stat(filepath.Join(dir, ordersFolder, "mark")); err != nil {
		t.Errorf("it started with no orders: %v", err)
	}
}

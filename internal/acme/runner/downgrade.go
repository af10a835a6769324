package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// ErrUnsent means that some clients have been told to wait for a request that an earlier
// release would never send.
var ErrUnsent = errors.New("finalized orders have no receipt yet, and an earlier release would not send them")

const replacedSuffix = ".replaced"

// undoHalfADowngrade puts the orders back if a call of Downgrade ended between its two renames.
func undoHalfADowngrade(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(path+replacedSuffix, path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Downgrade rewrites the orders in an operator's ACME folder so that earlier releases read
// them, and returns how many there are. The caller has the data directory's lock. After a
// failure or a crash it may be called again.
func Downgrade(dir string, dropUnsent bool) (int, error) {
	path := filepath.Join(dir, ordersFolder)
	rewritten, replaced := path+".rewritten", path+replacedSuffix
	if err := undoHalfADowngrade(path); err != nil {
		return 0, err
	}
	if err := errors.Join(os.RemoveAll(replaced), os.RemoveAll(rewritten), os.Mkdir(rewritten, 0o700)); err != nil {
		return 0, err
	}
	orders, unsent, err := orderstore.Downgrade(wal.Dir(path), wal.Dir(rewritten))
	if err == nil && unsent > 0 && !dropUnsent {
		err = fmt.Errorf("%d %w", unsent, ErrUnsent)
	}
	if err != nil {
		return 0, errors.Join(err, os.RemoveAll(rewritten))
	}
	if err := os.Rename(path, replaced); err != nil {
		return 0, err
	}
	if err := errors.Join(os.Rename(rewritten, path), wal.Dir(dir).Sync()); err != nil {
		return 0, err
	}
	return orders, os.RemoveAll(replaced)
}

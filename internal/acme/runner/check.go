package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

const (
	ordersFolder  = "orders"
	damagedSuffix = accountstore.DamagedSuffix
)

// Check reports damage in an operator's ACME folder, past or present. It changes
// nothing, and works while the operator runs.
func Check(dir string) error {
	var orders error
	aside := filepath.Join(dir, ordersFolder+damagedSuffix)
	if _, err := os.Stat(aside); err == nil {
		orders = fmt.Errorf("the ACME orders were damaged, and those not yet finalized are lost; look at the disk, then delete %s", aside)
	}
	if err := wal.Check(filepath.Join(dir, ordersFolder)); errors.Is(err, wal.ErrDamaged) {
		orders = errors.Join(orders, fmt.Errorf("some ACME orders are damaged, and those that are finalized are fetched again; look at the disk: %w", err))
	}
	return errors.Join(accountstore.Check(dir), orders)
}

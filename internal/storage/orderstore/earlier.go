package orderstore

import (
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// Earlier reads the orders in an earlier release's write-ahead log, and changes nothing. It is safe for concurrent use.
type Earlier struct {
	Dir string

	mu    sync.Mutex
	tried bool
	log   *wal.Log
}

// Exist reports whether there is such a log. The first call opens it.
func (e *Earlier) Exist() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tried {
		return e.log != nil
	}
	e.tried = true
	files, _ := logFiles(e.Dir) // Open reports what is wrong with the folder.
	return len(files) > 0 && wal.Inspect(e.Dir, func(fs wal.FS) (err error) {
		e.log, err = wal.Open(fs, wal.Skip)
		return err
	}) == nil
}

// Order follows Exist.
func (e *Earlier) Order(id mtc.Hash) (*order.Order, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.log == nil {
		return nil, order.ErrUnsure
	}
	return readLogged(e.log, id)
}

// Close is for good.
func (e *Earlier) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.log != nil {
		_ = e.log.Close() // Nothing was written.
	}
	e.tried, e.log = true, nil
}

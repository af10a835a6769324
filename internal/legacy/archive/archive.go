// Package archive keeps every outcome of formats 1 and 2 for [Retention] after it is
// published, and for as long as its batch is live, on disk, with the request itself
// less its proof. Those and the log are all that an owner's answer is made from, and
// they say which account can revoke an entry.
//
// In a flood, the requests that came to nothing are not kept, nor the lines of those that no
// honest operator has checked: see thin.go. A live batch's list is kept, however
// short the disk: without it, this operator and two liars could stop a revocation by account.
//
// It copies the last lists from the write-ahead log that an earlier release left, and fetches from
// peers the lists that it missed or that have gone bad. Nothing fetched is taken
// on trust: a signed window names the list's header, the header names its pages,
// and a page has each request's ID, which is a hash of the request. Only the names
// of a flooded list's thin pages rest on the word of f+1 peers.
package archive

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Retention is the least time that an outcome is kept after its publication.
const Retention = 7 * 24 * time.Hour

// Folder is the archive's name in a data directory.
const Folder = "outcomes"

var (
	// ErrNotYet means that a list which may have the outcome is still to be copied.
	ErrNotYet = errors.New("the outcome list is not here yet")
	// ErrGone means that the request is too old, or that no operator kept its list.
	ErrGone = errors.New("the outcome list is no longer kept")
	// ErrLapsed means that too few operators gave a verdict on a request, and that a flooded
	// list has left out its rejection.
	ErrLapsed = errors.New("the request has lapsed")
	// ErrUnsure means that a request has either lapsed or was never made.
	ErrUnsure = errors.New("a flooded outcome list may have left the request out")
	// ErrDamaged means that a file is not as it was written.
	ErrDamaged = errors.New("damaged")
)

// A Log has the signed windows. It is a *logstore.Store.
type Log interface {
	Latest() *window.Signed
	Window(n uint64) (*window.Signed, error)
	Changed() <-chan struct{}
}

// Options are an archive's surroundings.
type Options struct {
	Policy *policy.Policy
	Self   int
	Dir    string // made if it is missing
	Disk   disk.Disk
	Log    Log
	// Read returns the body of a message in an earlier release's write-ahead log, and fails as wal.Log.Read does.
	Read func(name mtc.Hash) ([]byte, error)
	// Peer returns a client whose calls go to that operator's [Archive.ServeHTTP].
	Peer func(operator int) *http.Client
	// Caller returns the operator that has made a call of [Archive.ServeHTTP].
	Caller func(*http.Request) int
	Logger *slog.Logger
}

// An Archive is safe for concurrent use.
type Archive struct {
	Options
	toFetch, toMend chan struct{}                         // each wakes its loop
	serving         [policy.MaxOperator + 1]*rate.Limiter // of the bytes sent to each peer

	mu sync.Mutex
	// The lists from floor to next-1 are held, but for the gaps. Until dated is
	// set, lists before floor may be owed too.
	floor, next uint64
	dated       bool
	gaps        map[uint64]*gap
	badMarks    map[uint64]bool // the lists whose marks are damaged
	asked       *uint64         // a gap that an owner is waiting for
	failure     error           // of the last write
}

// A gap is a list that is owed and not held.
type gap struct {
	damaged bool      // its file is there, and may have good parts
	lost    bool      // so many peers lack it that nobody has it
	triedAt time.Time // when it was found to be lost
}

// newest returns the policy as the log has amended it.
func (a *Archive) newest() *policy.Policy { return a.Log.Latest().Newest(a.Policy) }

// Open prepares an archive. It answers once Run has looked at the log.
func Open(o Options) (*Archive, error) {
	if err := o.Disk.MakeDir(o.Dir, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(o.Dir)
	if err != nil {
		return nil, err
	}
	for _, f := range files {
		if strings.HasPrefix(f.Name(), disk.TempPrefix) {
			_ = os.Remove(filepath.Join(o.Dir, f.Name())) // It does no harm if it stays.
		} else if batch, ok := spareOf(f.Name()); ok {
			if err := restoreSpare(o.Dir, batch); err != nil {
				o.Logger.Error("cannot restore an outcome list from its spare", "batch", batch, "error", err)
			}
		}
	}
	// A file that was renamed and not synced must not let the write-ahead log go.
	if err := o.Disk.SyncDir(o.Dir); err != nil {
		return nil, err
	}
	a := &Archive{
		Options: o, gaps: map[uint64]*gap{}, badMarks: map[uint64]bool{},
		toFetch: make(chan struct{}, 1), toMend: make(chan struct{}, 1),
	}
	for peer := range a.serving {
		a.serving[peer] = rate.NewLimiter(servingRate, maxSection)
	}
	return a, nil
}

func pathOf(dir string, batch uint64) string {
	return filepath.Join(dir, strconv.FormatUint(batch, 10))
}

// batchesIn returns the batches that have files in dir.
func batchesIn(dir string) (batches []uint64, _ error) {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		if n, err := strconv.ParseUint(f.Name(), 10, 64); err == nil {
			batches = append(batches, n)
		}
	}
	return batches, err
}

// End returns the first batch of format 3, which has no list. The one after a window always is. w may be nil.
func End(w *window.Window) uint64 {
	switch {
	case w == nil:
		return 0
	case w.Format == window.Format3:
		return w.Boundary3
	}
	return w.Number + 1
}

// Copied reports whether the archive has taken all that it can from the write-ahead log.
func (a *Archive) Copied() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	latest := a.Log.Latest()
	return latest == nil || a.next >= End(latest.Window)
}

// Header returns that of list n, unchecked, if it is on the disk. It needs no Run.
func (a *Archive) Header(n uint64) ([]byte, error) {
	f, err := openFile(a.Dir, n)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.section(headerSection)
}

// Missing returns how many lists are still to be fetched.
func (a *Archive) Missing() (count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, g := range a.gaps {
		if !g.lost {
			count++
		}
	}
	return count
}

// Err says what is broken, for anyone to read, or returns nil.
func (a *Archive) Err() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.failure != nil {
		return fmt.Errorf("the folder %s cannot be written", Folder)
	}
	for n, g := range a.gaps {
		if g.damaged {
			return fmt.Errorf("%s is %w, and is being fetched again", pathOf(Folder, n), ErrDamaged)
		}
	}
	for n := range a.badMarks {
		return fmt.Errorf("%s is %w, and is being fetched again", droppedPath(Folder, n), ErrDamaged)
	}
	return nil
}

// holds returns nil if list n is held, and otherwise ErrNotYet or ErrGone. It
// puts a list that is missing at the front of the queue.
func (a *Archive) holds(n uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	g := a.gaps[n]
	switch {
	case n < a.floor && a.dated:
		return ErrGone
	case n < a.floor || n >= a.next:
		return ErrNotYet
	case g == nil:
		return nil
	}
	a.asked = &n
	pace.Wake(a.toFetch)
	if g.lost {
		return ErrGone
	}
	return ErrNotYet
}

// failedToRead notes an error in reading list n, and returns ErrNotYet if the
// list will be fetched again.
func (a *Archive) failedToRead(n uint64, err error) error {
	missing := errors.Is(err, os.ErrNotExist)
	if !missing && !errors.Is(err, ErrDamaged) {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gaps[n] == nil && n >= a.floor {
		a.Logger.Error("an archived outcome list is damaged, and will be fetched again", "batch", n, "error", err)
		a.gaps[n] = &gap{damaged: !missing}
		pace.Wake(a.toFetch)
	}
	return ErrNotYet
}

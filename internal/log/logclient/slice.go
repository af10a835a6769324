package logclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// One source has sliceTimeout to show its newest slice. After sliceHeadStart the next is asked too.
const sliceHeadStart, sliceTimeout = time.Second, 5 * time.Second

var (
	// ErrTooFew means that some sources have answered, but too few to tell where the open batch ends.
	ErrTooFew = errors.New("its newest entries may have been missed")
	// ErrClosed means that a source has shown a slice of a later batch.
	ErrClosed = errors.New("it has closed meanwhile")
)

// A ClosedError is an [ErrClosed], with the batch of that slice.
type ClosedError struct{ Open uint64 }

func (ClosedError) Error() string { return ErrClosed.Error() }
func (ClosedError) Unwrap() error { return ErrClosed }

// A SliceQuery asks for the newest slice of a batch.
type SliceQuery struct {
	Policy *policy.Policy // with the amendments of the window before the batch
	Batch  uint64
	Size   uint64 // of the log, as far as it is known
	// Lagging is how many honest sources may lack the slice. So many more are asked.
	Lagging int
	// Operators says that those are the sources. Fewer answers are then [ErrTooFew].
	Operators bool
	// Failed, if set, is told of each source that fails.
	Failed func(*Client, error)
}

// Newest returns a verified slice with a larger log, and the source that has it, or nil. It asks in order, and takes
// the newest that more sources show than may lie or lag. With an error there may be a newer one.
func (q SliceQuery) Newest(ctx context.Context, sources []*Client) (newest *window.SignedSlice, at *Client, closed error) {
	var known atomic.Uint64
	known.Store(q.Size)
	ask := func(ctx context.Context, c *Client) (*window.SignedSlice, error) {
		ctx, cancel := context.WithTimeout(ctx, sliceTimeout)
		defer cancel()
		return c.Slice(ctx, q.Policy, q.Batch, known.Load())
	}
	var failures []error
	heard, enough := 0, q.Policy.Faults()+q.Lagging+1
	for source, a := range pace.Ask(ctx, sources, sliceHeadStart, ask) {
		switch s := a.Value; {
		case errors.Is(a.Err, errNotNow), errors.Is(a.Err, errNotFound) && q.Operators:
		case errors.Is(a.Err, errNotFound), errors.Is(a.Err, ErrForbidden) && !q.Operators:
			continue // An export never has a slice, so its word is no news.
		case a.Err != nil:
			if failures = append(failures, fmt.Errorf("%s: %w", source.url, a.Err)); q.Failed != nil {
				q.Failed(source, a.Err)
			}
			continue
		case s.Batch > q.Batch:
			closed = ClosedError{Open: s.Batch}
		case s.Batch == q.Batch && s.Size > known.Load() && !s.Closes():
			newest, at = s, source
			known.Store(s.Size)
		}
		if heard++; heard == enough {
			return newest, at, closed
		}
	}
	switch {
	case heard == 0:
		return nil, nil, errors.Join(failures...)
	case q.Operators && closed == nil && len(failures) > 0:
		return newest, at, fmt.Errorf("%w, since only %d operators answered, and it takes %d: %w", ErrTooFew, heard, enough, errors.Join(failures...))
	}
	return newest, at, closed
}

// Slice returns the source's newest slice, verified, if its log has more than size entries. p has the amendments
// of the window before a batch, so only a slice of that batch is called wrong: another may be under a policy that p lacks.
func (c *Client) Slice(ctx context.Context, p *policy.Policy, batch, size uint64) (*window.SignedSlice, error) {
	path := api.SlicePath(size)
	data, err := fetch(ctx, c, path, window.MaxSignedSliceSize(p), unchecked)
	if err != nil {
		return nil, err
	}
	s, err := window.ParseSignedSlice(p, data)
	if err == nil {
		if err = s.Verify(p); err != nil && s.Batch == batch {
			return nil, &WrongError{Path: path, Served: data, Err: err}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Slices returns those that the source keeps of closed batches, and that verify under the amendments which p has.
func (c *Client) Slices(ctx context.Context, p *policy.Policy) ([]*window.SignedSlice, error) {
	data, err := fetch(ctx, c, api.PathSlices, window.MaxSlices*(4+window.MaxSignedSliceSize(p)), unchecked)
	if err != nil {
		return nil, err
	}
	list, err := window.ParseSlices(p, data)
	return slices.DeleteFunc(list, func(s *window.SignedSlice) bool { return s.Verify(p) != nil }), err
}

package owner

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/window"
)

// A certificate comes in one form, and the site makes the other from the log. The first
// serves meanwhile, so only a failure of the disk is an error.

const (
	buildTries = 3
	// sourceRest keeps sources that cannot be reached from costing each of
	// ten thousand sites its own wait.
	sourceRest = 5 * time.Minute
)

// addStandalone gives k its standalone form, if it lacks that.
func (s *site) addStandalone(ctx context.Context, k *kept) error {
	if k.standalone != nil || k.invalid || !s.isLive(k) {
		return nil
	}
	der := s.standalones.from(ctx, k.compact)
	if der == nil {
		return nil
	}
	if err := s.store(k, standaloneSuffix, der); err != nil {
		return err
	}
	k.standalone = der
	return nil
}

// outliveSigners makes again, on a window, each standalone form that an amendment could end.
// A certificate for which that fails is due at once.
func (s *site) outliveSigners(ctx context.Context, all []*kept) error {
	for _, k := range all {
		if k.standalone == nil || k.compact == nil || !s.isLive(k) || !s.isEndangered(ctx, k.standalone) {
			continue
		}
		der := s.standalones.from(ctx, k.compact)
		if der == nil || s.isEndangered(ctx, der) {
			if from, _ := s.revocations.updater.Verifier().Policy().Replacement(s.batchOf(k)); k.early.IsZero() {
				k.early, k.endangered = cmp.Or(from, k.NotBefore), true
			}
			continue
		}
		if err := s.store(k, standaloneSuffix, der); err != nil {
			return err
		}
		k.standalone = der
	}
	return nil
}

func (s *session) isEndangered(ctx context.Context, standalone []byte) bool {
	c, err := mtc.ParseCertificate(standalone)
	return err == nil && s.newestWindow(ctx).Endangered(s.revocations.updater.Verifier().Policy(), c)
}

// addCompact gives its compact form to each slice's certificate whose batch has closed.
func (s *site) addCompact(ctx context.Context, all []*kept) error {
	for _, k := range all {
		if k.compact != nil || !s.isLive(k) {
			continue
		}
		if s.fresh.is(k) || k.Index >= s.newestWindow(ctx).Size {
			s.once("Note: browsers need a certificate's compact form. lantern renew adds it once batch %d has closed, at %s.",
				s.batchOf(k), s.Policy.Close(s.batchOf(k)).Local().Format("15:04:05 MST"))
			continue
		}
		der := s.compacts.from(ctx, k.standalone)
		if der == nil {
			continue
		}
		if err := s.verify(ctx, der); err != nil {
			s.printf("Warning: %s: the compact form does not verify yet, and lantern renew will try again: %v", s.dir, err)
			continue
		}
		s.noteArrival(ctx, k, s.now())
		if err := errors.Join(s.store(k, compactSuffix, der), s.sync(keptDir)); err != nil {
			return err
		}
		if k.compact = der; k.invalid { // Only the signatures or the path were damaged.
			k.standalone, k.invalid = nil, false
		}
	}
	return nil
}

func (s *site) isLive(k *kept) bool {
	return !k.revoked && !s.now().After(k.NotAfter) && k.issuedUnder(s.Policy)
}

func (s *site) batchOf(k *kept) uint64 {
	batch, _ := s.Policy.BatchOfValidity(k.NotBefore, k.NotAfter)
	return batch
}

// noteArrival works out since when clients can have heard of k's batch. It takes the time at which
// the compact form came, or zero if that is not known. If that was over a period late, either the
// batch was late or only this site was, and the operators' timestamps say which.
func (s *site) noteArrival(ctx context.Context, k *kept, at time.Time) {
	closed := k.NotBefore
	if s.Policy.Sliced(k.NotBefore, k.NotAfter) {
		closed = s.Policy.Close(s.batchOf(k))
		k.arrived = closed
	}
	if at.Sub(closed) <= s.Policy.Period {
		return
	}
	batch := s.batchOf(k)
	ask, _ := s.published.LoadOrStore(batch, sync.OnceValue(func() time.Time { return s.client.Published(ctx, batch) }))
	switch published := ask.(func() time.Time)(); {
	case published.IsZero() || published.After(at):
		k.arrived = at
	case published.After(closed):
		k.arrived = published
	}
}

// soundStandalone reports whether the standalone form on disk is fit to be served.
func (s *site) soundStandalone(k *kept) bool {
	return !k.issuedUnder(s.Policy) || s.holds(standaloneFile, encodeCertificate(k.standalone)) || // two copies agree
		!s.isInvalid(k.standalone)
}

// A maker makes one of the forms, for all the sites of a run.
type maker struct {
	*printer
	what      string
	make      func(context.Context, []byte) ([]byte, error)
	restUntil atomic.Int64 // in Unix nanoseconds
	waited    atomic.Bool  // in vain, for a late signature
}

// from returns a certificate in m's form, or nil.
func (m *maker) from(ctx context.Context, other []byte) []byte {
	for try := 1; time.Now().UnixNano() >= m.restUntil.Load(); try++ {
		der, err := m.make(ctx, other)
		if err == nil || errors.Is(err, window.ErrNoStandalone) {
			return der
		}
		passing := errors.Is(err, mtctls.ErrNoSource) || errors.Is(err, window.ErrNoQuorum) && !m.waited.Load()
		if passing && try < buildTries && pace.For(ctx, 2*time.Second) {
			continue
		}
		if errors.Is(err, mtctls.ErrNoSource) { // One certificate's own fault must not stop the others.
			m.restUntil.Store(time.Now().Add(sourceRest).UnixNano())
		} else if passing {
			m.waited.Store(true)
		}
		m.once("Warning: there is no %s yet, and lantern renew will try again: %v", m.what, err)
		break
	}
	return nil
}

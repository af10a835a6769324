package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const viewTimeout = 10 * time.Second

// A viewSource is the operator that sent some certificates, and so must have
// the windows for them. It is asked at most once for each answer.
type viewSource struct {
	door  *door
	asked bool

	refreshed bool  // the client has looked for newer revocations since the answer
	stale     error // why that failed

	verified map[*window.SignedSlice]error // the slices of its answer

	list    *revocation.List // the last that it was asked for
	listOf  uint64           // its batch, plus one
	listErr error
}

// check returns nil if der is the certificate that r asked for, and verifies.
func (c *Client) check(ctx context.Context, source *viewSource, r *request.Request, der []byte) error {
	if r.Revocation != nil {
		return errors.New("a certificate is no answer to a revocation")
	}
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return err
	}
	if !bytes.Equal(cert.PublicKey, r.Key) || !slices.Equal(cert.Names, r.Names) {
		return errors.New("the certificate is for another key or other names")
	}
	// A renewal may keep its key, so last week's certificate would pass for it.
	if cert.NotAfter.Before(c.policy.NotAfter(r.Batch)) {
		return errors.New("the certificate is older than the request")
	}
	if err := checkNew(ctx, r, cert.Index); err != nil {
		return err
	}
	if len(cert.Signatures) > c.policy.Quorum { // Verifiers ignore them, but every handshake would carry them.
		return errors.New("the certificate is padded with signatures")
	}
	// If our clock is behind, a signed window or slice proves that its validity has begun.
	now := slices.MaxFunc([]time.Time{c.Now(), cert.NotBefore}, time.Time.Compare)
	if err := c.verify(ctx, source, der, now); err != nil {
		return err
	}
	if batch, _ := c.policy.BatchOfValidity(cert.NotBefore, cert.NotAfter); batch >= c.closedBatches() {
		return nil
	}
	if !source.refreshed {
		source.refreshed, source.stale = true, c.refresh(ctx)
	}
	if view := c.verifier.View(); len(view) > 0 {
		if how, revoked := view[0].RevocationOfEither(cert.Index, cert.KeyHash, func() []byte { return cert.PublicKey }); revoked {
			return &verify.RevokedError{Revocation: how}
		}
	}
	return source.stale
}

// verify is the verifier's Verify, with any window that it lacks fetched from source.
func (c *Client) verify(ctx context.Context, source *viewSource, der []byte, now time.Time) (err error) {
	if err = c.verifier.Verify(der, "", now); !verify.NeedsView(err) || source.asked {
		return err
	}

	// Of all who find the same window missing, one fetches it.
	source.door.viewMu.Lock()
	defer source.door.viewMu.Unlock()
	if err = c.verifier.Verify(der, "", now); !verify.NeedsView(err) {
		return err
	}
	source.asked = true
	if err := c.updateView(ctx, source.door); err != nil {
		return fmt.Errorf("fetching the signed window: %w", err)
	}
	return c.verifier.Verify(der, "", now)
}

func (c *Client) updateView(ctx context.Context, d *door) error {
	ctx, log, cancel, err := c.readLog(ctx, d)
	if err != nil {
		return err
	}
	defer cancel()
	view, err := log.Update(ctx, c.verifier.View())
	if errors.Is(err, window.ErrBehind) {
		return nil
	} else if err != nil {
		return err
	}
	return c.Learn(view)
}

// readLog returns a reader of an operator's log, and a context for it. A liar must not keep an
// owner waiting, but a large revocation list may take minutes. So once more operators have been
// slow than may be lying, the context outlasts viewTimeout while lists are arriving.
func (c *Client) readLog(ctx context.Context, d *door) (context.Context, *logclient.Client, context.CancelFunc, error) {
	source, err := logclient.NewSources([]string{d.api.url}, c.inForce(), d.api.http)
	if err != nil {
		return nil, nil, nil, err
	}
	withTimeout := context.WithTimeout
	if slow := slices.DeleteFunc(c.doors(), func(d *door) bool { return !d.slow.Load() }); len(slow) > c.policy.Faults() {
		withTimeout = source.WithTimeout
	}
	ctx, cancel := withTimeout(ctx, viewTimeout)
	return ctx, source.For(c.verifier.View())[0], func() {
		if cancel(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			d.slow.Store(true)
		}
	}, nil
}

package mtctls

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

const (
	// Whoever presents a certificate can cause a round of calls. There may be
	// demandBurst at once, and then demandsPerPeriod.
	demandBurst, demandsPerPeriod = 3, 60
	// handshakeWait is the longest that a handshake waits for sources.
	handshakeWait = 5 * time.Second
)

// Verify is the verifier's Verify at the present time, except that it first
// asks sources if a newer view could change the answer. Calls that arrive
// together share one round of asking, and with hourly batches there is at most
// one round a minute, after the first three.
func (u *Updater) Verify(ctx context.Context, der []byte, name string) error {
	return u.verifyAt(ctx, der, name, u.options.Now())
}

func (u *Updater) verifyAt(ctx context.Context, der []byte, name string, now time.Time) error {
	check := func() error {
		stale := u.checkAge(now) // first, so that no older view than this judges the certificate
		return cmp.Or(u.verifier.Verify(der, name, now), stale)
	}
	if err := check(); !verify.NeedsView(err) {
		return err
	}
	select {
	case u.demand <- struct{}{}:
		defer func() { <-u.demand }()
	case <-ctx.Done():
		return check()
	}
	settled := func() bool { return !verify.NeedsView(check()) }
	if settled() || !u.demands.Allow() {
		return check()
	}
	_, err := u.ask(ctx, round{most: maxAsked, headStart: headStart, enough: settled})
	err = errors.Join(err, u.save())
	if refusal := check(); refusal != nil || errors.As(err, new(*verify.ConflictError)) {
		return errors.Join(refusal, err)
	}
	return nil // Run reports a view that cannot be saved.
}

// Stale reports whether the view is older than [Options.MaxAge] allows.
func (u *Updater) Stale() bool { return u.checkAge(u.options.Now()) != nil }

func (u *Updater) checkAge(now time.Time) error {
	lacked := u.verifier.View().Published()
	if age := now.Sub(u.policy.Close(lacked)); u.options.MaxAge > 0 && age > u.options.MaxAge {
		return fmt.Errorf("%w: the view lacks batch %d, which closed %v ago, and MaxAge is %v",
			verify.ErrWindowTooOld, lacked, age.Round(time.Second), u.options.MaxAge)
	}
	return nil
}

// TLSConfig is the verifier's TLSConfig, except that a handshake which meets a
// newer batch waits up to five seconds for a refresh, as [Updater.Verify] does.
func (u *Updater) TLSConfig(base *tls.Config) *tls.Config {
	return verify.TLSConfig(base, func(der []byte, name string, now time.Time) error {
		ctx, cancel := context.WithTimeout(context.Background(), handshakeWait)
		defer cancel()
		return u.verifyAt(ctx, der, name, now)
	})
}

// TrustAnchors returns the body of the trust_anchors extension for the next
// ClientHello, whose number is [mtc.ExtensionTrustAnchors]. It tells a server
// which batches the verifier has, and whose signatures it lacks.
func (u *Updater) TrustAnchors() []byte {
	view := u.verifier.View()
	if len(view) == 0 {
		return mtc.MarshalTrustAnchors(u.policy.CAID, 0)
	}
	// While a signature is late, some certificates of the newest batch would fail.
	newest := view[0].Number
	if awaitsSigner(view) {
		newest--
	}
	unsigned := view.Newest(u.policy).At(newest).Members() &^ view.Signers(newest)
	return mtc.MarshalTrustAnchors(u.policy.CAID, mtc.Landmark(newest), slices.Collect(unsigned.All())...)
}

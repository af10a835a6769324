package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

// errNoView means that a certificate could not be judged yet.
var errNoView = errors.New("the operator's view could not be fetched")

// verify is check, and reports a good certificate to Verified.
func (l *Load) verify(ctx context.Context, from *member, site *population.Site, t *ticket, der []byte) (uint64, error) {
	batch, err := l.check(ctx, from, site, t, der)
	if err == nil && l.Verified != nil {
		l.Verified(site, der)
	}
	return batch, err
}

// check checks, as a relying party would, that der is the certificate that a
// site asked for, and returns its batch. An operator that hands one out must
// have the view that goes with it.
func (l *Load) check(ctx context.Context, from *member, site *population.Site, t *ticket, der []byte) (uint64, error) {
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return 0, err
	}
	if cert.KeyHash != t.key || !slices.Equal(cert.Names, site.SortedNames()) {
		return 0, fmt.Errorf("it has another key, or other names: %q", cert.Names)
	}
	batch, _ := l.policy.BatchOfValidity(cert.NotBefore, cert.NotAfter) // Verify refuses any other date
	// This machine's clock may be a little behind the operators'.
	now := slices.MaxFunc([]time.Time{time.Now(), cert.NotBefore}, time.Time.Compare)
	if l.verifier.Verify(der, "", now) == nil {
		return batch, nil
	}
	l.updating.Lock()
	defer l.updating.Unlock()
	if l.verifier.Verify(der, "", now) == nil {
		return batch, nil
	}
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	view, err := from.log.View(ctx)
	if err != nil {
		return 0, errors.Join(errNoView, err)
	}
	if err := l.verifier.Update(view); err != nil && !errors.Is(err, verify.ErrRollback) {
		return 0, err
	}
	return batch, l.verifier.Verify(der, "", now)
}

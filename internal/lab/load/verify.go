package load

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// errNoView means that a certificate could not be judged yet.
var errNoView = errors.New("the operator's view could not be fetched")

// A certificate is one that has been verified.
type certificate struct {
	api.Entry
	der        []byte
	standalone bool
}

// receive judges the certificate that a door has given to an owner, counts it, and reports whether it is good.
func (l *Load) receive(ctx context.Context, door int, site *population.Site, t *ticket, der []byte) (c certificate, ok bool) {
	var err error
	pace.Poll(ctx, pollInterval, func() bool {
		// If the door is a liar or is down, its stand-in may be a moment behind it.
		from := l.roster.prefer(door)
		c, err = l.check(ctx, from, site, t, der)
		return !errors.Is(err, errNoView) && (from.number == door || !verify.NeedsView(err))
	})
	if err != nil {
		l.violations.Addf(judge.BadCertificate, "%s, from operator %d: %v", site.Base(), door, err)
		return c, false
	}
	l.issued(door, site, t, c)
	return c, true
}

// check checks, as a relying party would, that der is the certificate that a
// site asked for. An operator that hands one out must have the view that goes with it.
func (l *Load) check(ctx context.Context, from *member, site *population.Site, t *ticket, der []byte) (certificate, error) {
	parsed, err := mtc.ParseCertificate(der)
	if err != nil {
		return certificate{}, err
	}
	if parsed.KeyHash != t.key || !slices.Equal(parsed.Names, site.SortedNames()) {
		return certificate{}, fmt.Errorf("it has another key, or other names: %q", parsed.Names)
	}
	batch, _ := l.policy.BatchOfValidity(parsed.NotBefore, parsed.NotAfter) // The verifier refuses any other date.
	c := certificate{api.Entry{Batch: batch, Index: parsed.Index, Validators: policy.Set(parsed.Validators)}, der, len(parsed.Signatures) > 0}
	if l.verify(parsed, der) == nil {
		return c, nil
	}
	l.updating.Lock()
	defer l.updating.Unlock()
	if err = l.verify(parsed, der); err == nil {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	view, unfetched := from.log.View(ctx)
	if unfetched != nil {
		return c, errors.Join(err, errNoView, unfetched)
	}
	if err := l.verifier.Update(view); err != nil && !errors.Is(err, verify.ErrRollback) {
		return c, err
	}
	return c, l.verify(parsed, der)
}

// A cosigning is all that the signatures of a standalone certificate depend on. Those of one slice mostly share it.
type cosigning struct {
	log        mtc.Subtree
	notAfter   int64
	validators uint64
	signatures uint64 // their hash
}

var signaturesSeed = maphash.MakeSeed()

// verify goes by the view that is held. A standalone certificate must also be good with none.
func (l *Load) verify(c *mtc.Certificate, der []byte) error {
	// This machine's clock may be a little behind the operators'.
	now := slices.MaxFunc([]time.Time{time.Now(), c.NotBefore}, time.Time.Compare)
	log, err := c.Head()
	if err != nil || len(c.Signatures) == 0 {
		return l.verifier.Verify(der, "", now)
	}
	var signatures maphash.Hash
	signatures.SetSeed(signaturesSeed)
	for _, s := range c.Signatures {
		_, _ = signatures.Write(s.Cosigner) // It cannot fail.
		_, _ = signatures.Write(s.Signature)
	}
	_, err = remember(&l.cosigned, cosigning{log, c.NotAfter.Unix(), c.Validators, signatures.Sum64()}, func() (bool, error) {
		err := errors.Join(l.verifier.Verify(der, "", now), window.VerifyStandalone(l.verifier.Policy(), c))
		if err == nil {
			l.claims.addRoot(log)
		}
		return true, err
	})
	return err
}

package slicehost_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

// obtainTwice gets a new site's request two entries, since operator 1 endorses the first and stops before it signs.
// It returns the first one's index, and the certificate.
func (o *owner) obtainTwice() (uint64, *mtc.Certificate) {
	o.Helper()
	r := o.enterShort(o.policy.Members())
	certificates, err := o.certify(2, o.policy.Members(), r)
	logtest.Must(o, err)
	c, err := mtc.ParseCertificate(certificates[0])
	logtest.Must(o, err)
	o.start(1)
	return c.Index - 1, c
}

func TestAnOperatorThatLeaptRevokesARepeatedRequestWhole(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		before := o.obtain(1, 300)
		first, second := o.obtainTwice()
		if first != before.Index+1 {
			t.Fatalf("the certificate has index %d, after %d: the request was not repeated", second.Index, before.Index)
		}
		site := o.sites
		o.awaitClose()
		o.obtain(1, 300)

		o.stop(7)
		time.Sleep(8 * period)
		o.dirs[7] = t.TempDir()
		o.start(7)
		o.awaitClose()
		o.rely(7)
		answers, err := o.ask(7, o.up(), sealtest.Revocation(o.policy, site, o.batch(), first, false).Request)
		if logtest.Must(t, err); answers[0].Stage != slicer.Granted {
			t.Fatalf("the revocation is %v: %v", answers[0].Stage, answers[0].Reasons)
		}
		o.awaitClose()
		if err := o.verifyCompact(7, second); !errors.Is(err, verify.ErrRevoked) {
			t.Errorf("the entry that the revocation did not name gave %v", err)
		}
		logtest.Must(t, o.verifyCompact(7, before))
		o.await("it trusts itself", func() bool { return !o.node(7).Forgetful() })
	})
}

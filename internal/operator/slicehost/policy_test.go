package slicehost_test

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// The log begins in format 2, with no instant certificates. An amendment then brings those, and draft 9.
func TestSlicersGoOnFromFormat2AndAreAmended(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const earlier = 2
		o := &owner{cluster: newStoppedCluster(t, policy.Policy{Start: time.Now().Add(-earlier * period), Period: period})}
		_, keys := policytest.New(policy.Policy{}, operators)
		source := t.TempDir()
		past, err := history.Build(t.Context(), source, o.policy, keys, history.Spec{Batches: earlier, Entries: 300, Revoked: 1})
		logtest.Must(t, err)
		o.first = apply.After(o.policy, past.Latest.Window, past.Lists[len(past.Lists)-1].Edge, 0)
		for number := range o.policy.Members().All() {
			logtest.Must(t, history.Plant(source, filepath.Join(o.dirs[number], "log")))
			o.start(number)
		}
		o.node(3).Do(func(c *slicer.Machine) {
			if err := c.Amend(policytest.Amendment(o.policy, policytest.Instant(true), policytest.FollowDraft(mtc.Draft9))); err != nil {
				t.Error(err)
			}
		})

		certificates, err := o.certify(1, o.up(), o.requests(300)...)
		logtest.Must(t, err)
		if o.batch() == earlier {
			t.Error("a certificate came before its batch had closed")
		}
		waited, err := mtc.ParseCertificate(certificates[299])
		logtest.Must(t, errors.Join(err, verify.New(o.policy).Verify(certificates[299], waited.Names[0], time.Now())))

		o.awaitClose()
		o.stop(7)
		o.start(7)
		batch := o.batch()
		certificates, err = o.certify(7, o.up(), o.requests(1)...)
		logtest.Must(t, err)
		instant, err := mtc.ParseCertificate(certificates[0])
		if err != nil || o.batch() != batch || instant.Draft != mtc.Draft9 || waited.Draft != mtc.Draft5 {
			t.Fatalf("under the amendment, batch %d gave a certificate in batch %d: %v", batch, o.batch(), err)
		}
		o.awaitClose()
		logtest.Must(t, errors.Join(o.verifyCompact(7, waited), o.verifyCompact(7, instant)))
		if w := o.node(7).Store().Latest(); w.FormatOf(earlier-1) != window.Format2 || w.FormatOf(earlier) != window.Format3 {
			t.Errorf("format 3 begins at batch %d", w.Boundary3)
		}
	})
}

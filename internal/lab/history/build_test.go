package history_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func TestAnUpgradedHistoryVerifiesFromItsServedView(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		t.Run(fmt.Sprint(draft), func(t *testing.T) {
			p, keys := policytest.New(policy.Policy{WindowLength: 12}, 7)
			spec := history.Spec{
				Batches: 8, Entries: 300, Format: window.Format3, Format1: 1, Format2: 2, Revoked: 2, Absent: 7,
				Amendment: policytest.Amendment(p, func(next *policy.Policy) { next.Instant, next.MTCDraft = true, draft }),
			}
			dir := t.TempDir()
			_, err := history.Build(t.Context(), dir, p, keys, spec)
			logtest.Must(t, err)
			l := &logtest.Log{Copy: logtest.Open(t, dir, p, logstore.Config{}), Author: &history.Author{Policy: p}}
			client, err := logclient.New(l.URL, p, nil)
			logtest.Must(t, err)
			view, err := client.Update(t.Context(), nil)
			logtest.Must(t, err)
			v := verify.New(p)
			logtest.Must(t, v.Update(view))
			check := func(der []byte, batch uint64, i int) error {
				return v.Verify(der, l.Author.Site(batch, i).Names[0], p.Close(7))
			}
			for batch := range spec.Batches {
				if err := check(l.Certificate(batch, 0), batch, 0); err != nil {
					t.Errorf("batch %d: %v", batch, err)
				}
				if err := check(l.Certificate(batch, 299), batch, 299); errors.Is(err, verify.ErrRevoked) != (batch > 0) {
					t.Errorf("the last entry of batch %d: %v", batch, err)
				}
			}
			logtest.Must(t, check(l.Standalone(7, 5), 7, 5))
			c, err := mtc.ParseCertificate(l.Certificate(6, 0))
			logtest.Must(t, err)
			if c.Draft != draft || (policy.Set(c.Validators)&l.Signers(6)).Len() >= p.Quorum {
				t.Errorf("the entry that should need a slice's signature is of draft %d, by %v", c.Draft, policy.Set(c.Validators))
			}
		})
	}
}

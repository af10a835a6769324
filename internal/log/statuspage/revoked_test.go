package statuspage

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestWhatIsRevokedDoesNotLookGood(t *testing.T) {
	for byKey, why := range map[bool]string{false: "It was revoked in batch 2", true: "Its key was listed as compromised in batch 2"} {
		f := newFixture(t, policy.Policy{})
		c, err := mtc.ParseCertificate(f.certificate)
		logtest.Must(t, err)
		list := revocation.New([]revocation.Range{revocation.One(c.Index)}, nil)
		if byKey {
			list = revocation.New(nil, []mtc.Hash{c.KeyHash})
		}
		f.TakeBack(list)
		f.Publish(everyone)
		page := operatorPage(f.Issuer)
		for _, q := range []string{asPEM("CERTIFICATE", f.certificate), f.issued.ID(f.Policy).String(), strconv.FormatUint(c.Index, 10)} {
			wantText(t, submit(page, asking(q)), 200, "Revoked", why)
		}
		wantText(t, submit(page, asking("issued.test")), 200, "revoked")
		wantText(t, submit(page, asking("site2.test")), 200, "!revoked")
	}
}

func TestAnOperatorsPageMarksAListedKeysNegatedPoint(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	c, err := mtc.ParseCertificate(f.certificate)
	logtest.Must(t, err)
	f.TakeBack(revocation.New(nil, []mtc.Hash{sha256.Sum256(revocation.Negated(c.PublicKey))}))
	f.Publish(everyone)
	keys := map[uint64][]byte{c.Index: c.PublicKey}
	page := New(Options{
		Store: f.Store, Operator: f, KeyOf: func(index uint64) []byte { return keys[index] },
		HTTP: &http.Client{Transport: &consortium{Issuer: f.Issuer}}, Now: time.Now,
	})
	wantText(t, submit(page, asking(strconv.FormatUint(c.Index, 10))), 200, "Revoked", "listed as compromised in batch 2")
	wantText(t, submit(page, asking("issued.test")), 200, "revoked")
	wantText(t, submit(page, asking("site2.test")), 200, "!revoked")
}

// A revoking operator says of every request that it is a revocation.
type revoking struct{ *fixture }

func (r revoking) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := r.fixture.Status(ctx, ids...)
	statuses[0].Revokes = true
	return statuses, errs
}

func TestPendingRevocationPromisesNoCertificate(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	page := New(Options{Store: f.Store, Operator: revoking{f}, HTTP: &http.Client{Transport: &consortium{Issuer: f.Issuer}}, Now: time.Now})
	wantText(t, submit(page, asking(f.pending.ID(f.Policy).String())), 200, "The revocation is due", "!certificate is due")
}

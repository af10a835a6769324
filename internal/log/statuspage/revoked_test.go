package statuspage

import (
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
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

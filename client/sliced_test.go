package client

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func TestCertificatesOfAnUpgradedLogAnswerTheirRequests(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l := logtest.NewUpgraded(t, draft)
		l.AppendStranded(600)
		for batch, der := range map[uint64][]byte{0: l.Certificate(0, 0), 1: l.Certificate(1, 0), 4: l.Standalone(4, 0), 5: l.Certificate(5, 0)} {
			c, site := New(l.Policy().Founding(), Options{}), l.Author.Site(batch, 0)
			check := func(asked uint64) error {
				return c.check(t.Context(), &viewSource{door: c.doors()[0]}, &request.Request{Batch: asked, Key: site.Key, Names: site.Names}, der)
			}
			if err := check(batch); err != nil {
				t.Errorf("draft %d, batch %d: %v", draft, batch, err)
			}
			if err := check(batch + 1); err == nil || !strings.Contains(err.Error(), "older than the request") {
				t.Errorf("draft %d, batch %d, for a later request: %v", draft, batch, err)
			}
		}
	}
}

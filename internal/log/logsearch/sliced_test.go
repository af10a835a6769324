package logsearch

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

func TestSearchAnUpgradedLog(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l := logtest.NewUpgraded(t, draft)
		l.AppendStranded(600)
		log, err := Open(l.Policy().Founding(), nil)
		logtest.Must(t, err)
		found, err := sightings(t, log, Watch{Domains: []string{"test"}})
		if want := 300 + 700 + 5 + 1500 + 600; err != nil || len(found) != want {
			t.Fatalf("draft %d: found %d entries of %d: %v", draft, len(found), want, err)
		}
		for _, s := range found {
			if batch, _, _ := l.Latest().SubtreeOf(s.Index); batch != s.Batch || !s.NotAfter.Equal(l.Policy().NotAfter(batch)) {
				t.Fatalf("draft %d: found %+v in batch %d", draft, s, batch)
			}
		}
		for batch, size := range map[uint64]int{0: 300, 1: 700, 3: 5, 4: 1500, 5: 600} {
			for _, i := range []int{0, size - 1} {
				der, err := log.Rebuild(t.Context(), Query{Key: l.Author.Site(batch, i).Key})
				if err != nil || !bytes.Equal(der, l.Certificate(batch, i)) {
					t.Errorf("draft %d: entry %d of batch %d is not rebuilt: %v", draft, i, batch, err)
				}
			}
		}
		if _, err := log.Rebuild(t.Context(), Query{Key: l.Author.Site(5, 300).Key}); !errors.As(err, new(*verify.MissingSignersError)) {
			t.Errorf("draft %d: of an entry that a validator has not signed: %v", draft, err)
		}
	}
}

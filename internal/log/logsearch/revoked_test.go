package logsearch

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

func TestRevokedEntries(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Truncate(time.Second).Add(-time.Minute), Period: time.Second}, 3)
	site, index := l.Author.Site(0, 1), l.Latest().Head().Start+1
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	told := errors.New("told of the revocation")
	err := open(t, l).Watch(ctx, Watch{
		Domains: site.Names, Follow: true, Warn: func(error) {},
		Report: func(batch, _ uint64, _ []Sighting) error {
			if batch == 0 {
				l.Revoke(0, revocation.New([]revocation.Range{revocation.One(index)}, nil))
			}
			return nil
		},
		Revoked: func(Sighting) error { return told },
	})
	if err == nil || err.Error() != told.Error() {
		t.Errorf("a watch that follows ended with %v", err)
	}
	found, err := sightings(t, open(t, l), Watch{Domains: site.Names})
	if err != nil || len(found) != 1 || found[0].Revoked == nil || found[0].Revoked.Batch != 1 {
		t.Errorf("a later watch found %+v: %v", found, err)
	}
	if _, err := open(t, l).Rebuild(t.Context(), Query{Key: site.Key}); !errors.Is(err, verify.ErrRevoked) {
		t.Errorf("rebuilding it: %v", err)
	}
}

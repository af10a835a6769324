package revoke

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// upgrade opens the archive of the batches so far.
func (w *world) upgrade() {
	w.Origins.Archive = must(archive.Open(archive.Options{
		Policy: w.Policy, Self: 1, Dir: w.Outcomes(), Log: w.Store, Logger: w.Logger,
		Read: func(mtc.Hash) ([]byte, error) { return nil, wal.ErrNotFound },
		Peer: func(int) *http.Client {
			w.calls.Add(1)
			return &http.Client{Transport: noLists{}}
		},
	}))
	go func() { _ = w.Origins.Archive.Run(w.Context()) }()
	time.Sleep(time.Duration(w.Open()) * w.Policy.Period)
}

// noLists is a peer that has kept none.
type noLists struct{}

func (noLists) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

func TestACertificateOfFormat1IsRevokedByItsKey(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		one, two := w.Earlier(window.Format1, site), w.Earlier(window.Format1, site)
		w.upgrade()
		w.Enter(w.order("owner", "site", "a.test")) // a renewal, and no twin
		other := w.order("owner", "other", "a.test")
		others := w.Enter(other)
		for range 2 { // while the newest window is of that format, and after
			w.wantTogether(one, two)
			w.want(w.revocation("site", site, two), "")
			w.want(w.revocation("owner", site, one), "no account is on record")
			w.want(naming(w.revocation("other", other, others), one), "for another key")
			w.next()
		}
	})
}

func TestACertificateOfFormat2IsRevokedByItsAccount(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		one, two := w.Earlier(window.Format2, site), w.Earlier(window.Format2, site)
		w.upgrade()
		w.wantTogether(one, two)
		three := w.Enter(site)
		for range 2 * w.Policy.Lifetime {
			w.wantTogether(one, two, three)
			w.want(w.revocation("owner", site, one), "")
			w.want(w.revocation("thief", site, one), "neither")
			w.next()
		}
		w.want(naming(w.revocation("site", site, one), one, three), "leaves out")
	})
}

func TestWhatADecisionLeavesOfFormat2IsRevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		one, two := w.Earlier(window.Format2, site), w.Earlier(window.Format2, site)
		w.upgrade()
		w.next()
		w.Grant(w.decision(one))
		must(w.sweep(w.Context(), func(_ context.Context, requests []*request.Request) ([]*request.Receipt, error) {
			w.want(requests[0], "")
			w.Grant(requests[0])
			return nil, nil
		}, swept{}))
		if !must(w.Revoking(two)) {
			w.Error("the second entry is still valid")
		}
	})
}

func TestTheKeyRevokesWhetherOrNotAnOperatorHasTheRecord(t *testing.T) {
	for _, lost := range []bool{false, true} {
		inWorld(t, func(w *world) {
			site := w.order("owner", "site", "a.test")
			index := w.Earlier(window.Format2, site)
			if lost {
				must(0, os.RemoveAll(w.Outcomes()))
			}
			w.upgrade()
			r := w.revocation("site", site, index)
			if (r.Revocation.Origin == request.ID{}) != lost {
				w.Fatalf("its origin is %v", r.Revocation.Origin)
			}
			for _, r.Revocation.Origin = range []request.ID{{}, site.ID(w.Policy)} { // as any three others told the owner
				w.want(r, "")
			}
		})
	}
}

func TestASweepHasADamagedListFetchedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		w.Earlier(window.Format2, site)
		w.Earlier(window.Format2, site)
		w.upgrade()
		asked := w.calls.Load()
		logtest.FlipBit(w.T, filepath.Join(w.Outcomes(), "0"), 10)
		must(w.sweep(w.Context(), nil, swept{}))
		if time.Sleep(w.Policy.Period); w.calls.Load() == asked {
			w.Error("no peer is asked for it")
		}
	})
}

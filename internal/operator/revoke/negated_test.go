package revoke

import (
	"context"
	"crypto/sha256"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// listing returns a revocation that has the hash of a key, and not that of its negated point.
func (w *world) listing(site *request.Request, index uint64) *request.Request {
	list := revocation.New([]revocation.Range{revocation.One(index)}, []mtc.Hash{sha256.Sum256(site.Key)})
	return &request.Request{Batch: w.Open(), Method: request.Signature, Account: site.Key, Key: site.Key, Names: site.Names, Revocation: &request.Revocation{List: list}}
}

// sweepABatch runs the sweep across two closes, and returns how many revocations it sent.
func (w *world) sweepABatch() (sent int) {
	ctx, cancel := context.WithCancel(w.Context())
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	defer cancel()
	asked := make(chan []*request.Request, 16)
	sweeping.Go(func() {
		_ = w.Sweep(ctx, func(_ context.Context, requests []*request.Request) ([]*request.Receipt, error) {
			asked <- requests
			return nil, nil
		})
	})
	for range 2 {
		for w.next(); len(asked) > 0; {
			for _, r := range <-asked {
				if sent++; !w.Slices.Revoked().HasIndex(r.Revocation.List.End() - 1) { // It asks again after each close.
					w.want(r, "")
					w.Grant(r)
				}
			}
		}
	}
	return sent
}

// Chromium's profile, a mirror's page and a watch have only an entry's index and its key's hash.
func TestAListOfFormat2GainsANegatedKeysEntries(t *testing.T) {
	for _, format := range []window.Format{window.Format1, window.Format2} {
		inWorld(t, func(w *world) {
			twin := w.order("thief", "site", "b.test")
			twin.Key = revocation.Negated(twin.Key)
			negated := w.Earlier(format, twin)
			site := w.order("owner", "site", "a.test")
			listed := w.Earlier(format, site)
			w.Earlier(window.Format2, w.listing(site, listed))
			bystander := w.order("owner", "other", "b.test")
			sound := w.Earlier(window.Format2, bystander)
			w.upgrade()
			w.want(w.revocation("stranger", bystander, sound), "neither")
			sent := w.sweepABatch()
			if list := w.Store.Revoked(); !list.HasIndex(negated) || list.Count() != 2 {
				w.Errorf("after %d revocations, the list has %d entries; that of the negated key: %v", sent, list.Count(), list.HasIndex(negated))
			}
			if sent := w.sweepABatch(); sent != 0 {
				w.Errorf("a restart sends %d more", sent)
			}
		})
	}
}

// Those would only fill the list.
func TestNoStrangerRevokesAKeyThatIsListedWithItsNegation(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		both := w.decision()
		both.Revocation.List = revocation.New(nil, []mtc.Hash{sha256.Sum256(site.Key), sha256.Sum256(revocation.Negated(site.Key))})
		w.Grant(both)
		w.want(w.revocation("stranger", site, index), "neither")
	})
}

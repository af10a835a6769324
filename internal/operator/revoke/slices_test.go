package revoke

import (
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAnEntryOfTheOpenBatchCanBeRevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 2 { // before the first window, and after it
			site := w.order("owner", "site", "a.test")
			index := w.Enter(site)
			w.want(w.revocation("thief", site, index), "neither")
			w.want(w.decision(index), "")
			r := w.revocation("owner", site, index)
			if w.want(r, ""); must(w.Revoking(index)) || !must(w.RenewEarly(index)).IsZero() {
				w.Error("a mere request has it renewed")
			}
			if w.Grant(r); !must(w.Revoking(index)) || must(w.RenewEarly(index)).IsZero() {
				w.Error("its owner is not told to renew until the close")
			}
			w.want(r, "") // for a client that missed the answer
			w.want(w.revocation("site", site, index), "already revoked")
			w.want(w.decision(index), "already revoked")
			w.next()
		}
	})
}

func TestACMEIsToldThatItHasRevokedAlready(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		r := w.revocation("owner", site, index)
		r.Method, r.Proof = request.ACME, w.askToRevoke("owner", site, index)
		w.want(r, "")
		w.Grant(r)
		w.want(r, "already revoked")
	})
}

func TestAKeyIsRefusedFromTheSliceThatListsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		site := w.order("owner", "site", "a.test")
		index, same, other := w.Enter(site), w.Enter(w.order("owner", "site", "b.test")), w.Enter(w.order("owner", "other", "c.test"))
		w.Grant(w.revocation("site", site, index, sha256.Sum256(site.Key)))
		w.want(w.order("owner", "site", "d.test"), "compromised")
		w.want(w.order("site", "fresh", "d.test"), "the account's key")
		if must(w.RenewEarly(same)).IsZero() || !must(w.RenewEarly(other)).IsZero() {
			w.Error("the key's other certificate is not to be renewed, or a stranger's is")
		}
	})
}

func TestAnEntryOfASliceOnItsWayIsNotDenied(t *testing.T) {
	inWorld(t, func(w *world) {
		w.issue("owner", "site", "a.test")
		index := mtc.DenseStart(w.Store.Latest().Size)
		if _, err := w.Origin(index); !errors.As(err, new(*api.RetryError)) {
			t.Errorf("its origin: %v", err)
		}
		if v := w.Screen(w.decision(index)); v.Yes() || v.Final {
			t.Errorf("its revocation: %+v", v)
		}
		for _, never := range []uint64{index - 1, index + w.Policy.Capacity} {
			if _, err := w.Origin(never); !errors.As(err, new(*api.Problem)) {
				t.Errorf("index %d, which no certificate can have: %v", never, err)
			}
		}
		verdicts := w.submit(w.decision(index))
		time.Sleep(time.Second)
		if w.Enter(w.order("owner", "site", "b.test")); !(<-verdicts).Yes() {
			t.Error("a peer's ask gets no yes once the slice is here")
		}
	})
}

func TestWithoutInstantAnOriginShowsAtTheClose(t *testing.T) {
	inWorldOf(t, policy.Policy{Period: time.Minute}, func(w *world) {
		index := w.Enter(w.order("owner", "site", "a.test"))
		if _, err := w.Origin(index); !errors.As(err, new(*api.Problem)) {
			t.Errorf("before the close: %v", err)
		}
		w.next()
		must(w.Origin(index))
	})
}

func TestAClosedSlicerDeniesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		r := w.revocation("owner", site, index)
		w.Origins.Slices = func() *origins.Origins { return nil }
		if v := w.Screen(r); v.Yes() || v.Final {
			t.Errorf("it says %+v", v)
		}
	})
}

func TestOnlyTheOrderersAuthorityWaitsForTheCopyOfOldRequests(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		byKey, others := w.revocation("site", site, index), []*request.Request{w.revocation("owner", site, index), w.revocation("thief", site, index)}
		w.Leap()
		w.want(byKey, "")
		for _, r := range others {
			if v := w.Screen(r); v.Yes() || v.Final {
				t.Errorf("with no record of who ordered it: %+v", v)
			}
		}
	})
}

func TestAWarrantIsFoundOrInDoubtWithNoIndexOfNames(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		later, _ := w.issue("heir", "new", "a.test")
		unindexed := New(w.Options)
		unindexed.Names = nil
		if id, err := unindexed.Warrant(w.revocation("heir", site, index), index); id != later.ID(w.Policy) || err != nil {
			t.Errorf("the heir's warrant is %v: %v", id, err)
		}
		if id, err := unindexed.Warrant(w.revocation("thief", site, index), index); id != (request.ID{}) || err != nil {
			t.Errorf("a stranger's warrant is %v: %v", id, err)
		}
		q := must(unindexed.inquire())
		defer q.close()
		q.next-- // as if the batch had closed during the search
		var doubt error
		for _, err := range q.issuedFor(site.Names, q.next, q.next) {
			doubt = errors.Join(doubt, err)
		}
		if doubt == nil {
			t.Error("a batch that was not read leaves no doubt")
		}
	})
}

func TestKnownBugARebuiltOperatorEndorsesNoRevocationByTheOrderer(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		r := w.revocation("owner", site, index)
		w.want(r, "")
		w.Leap()
		var failure error
		if v := w.Screen(r); !v.Yes() {
			failure = errors.New(v.Detail)
		}
		knownbug.Shows(w.T, failure)
	})
}

package acme

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// amend publishes an empty batch that records an amendment.
func (w *world) amend(changes ...policytest.Change) {
	defer w.notify()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed(w.ca.Amend(changes, w.unsliced...))
	w.windows = append(w.windows, w.ca.View()[0])
}

func TestOperatorThatIsLeavingStarts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.amend(policytest.Evict(7), policytest.Admit(8))
		w.stop(7)
		w.locked(func() { w.policy = w.ca.Policy })
		w.start(7)
		if url := w.client(7).Directory.NewOrder; url != doorURL(7)+pathNewOrder {
			t.Errorf("its directory has %s", url)
		}
	})
}

func TestDoorFollowsItsAmendedURL(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const moved = "https://01.ca.test" // also operator 1, to RoundTrip
		before := w.owner()
		w.amend(func(next *policy.Policy) { next.Operators[0].URL = moved })
		if url := w.client(1).Directory.NewOrder; !strings.HasPrefix(url, doorURL(1)) {
			t.Errorf("before the amendment is in force the directory has %s", url)
		}
		w.publish()
		if after := w.owner(); !strings.HasPrefix(after.URL, moved) {
			t.Errorf("a new account is at %s", after.URL)
		}
		must(before.Post(w.ctx, before.URL, nil, nil))
		for w.operator(1).Orders.OldestKept() < w.ca.Policy.First() {
			w.publish()
		}
		w.refused(errorOf(before.Post(w.ctx, before.URL, nil, nil)), 401, typeUnauthorized, moved)
	})
}

func TestOrderIsCollectedWhereItWasMadeAfterAMove(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.amend(func(next *policy.Policy) { next.Operators[0].URL = "https://01.ca.test" })
		w.publish()
		if must(a.Collect(w.ctx, o)); !strings.HasPrefix(o.Certificate, doorURL(1)) {
			t.Errorf("its certificate is at %s", o.Certificate)
		}
	})
}

func TestDoorThatMovesByItsSettingKeepsItsOtherURLs(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const second, third = "https://01.ca.test", "https://001.ca.test"
		owners := []*acmeclient.Account{w.owner()}
		for _, w.config.URL = range []string{second, third} {
			w.stop(1)
			w.start(1)
			w.operator(1).server.URLs = []string{second, third}
			owners = append(owners, w.owner())
		}
		for i, base := range []string{doorURL(1), second, third} {
			if o := w.finalized(owners[i], "a.test"); !strings.HasPrefix(o.URL, base) {
				t.Errorf("an order that was made at %s is at %s", base, o.URL)
			}
		}
	})
}

func TestAnAmendmentReplacesTheSettingThatItOutdates(t *testing.T) {
	inWorld(t, Config{URL: doorURL(1)}, func(w *world) {
		const moved = "https://01.ca.test"
		w.amend(func(next *policy.Policy) { next.Operators[0].URL = moved })
		if w.publish(); !strings.HasPrefix(w.owner().URL, moved) {
			t.Error("the directory has the old URL")
		}
	})
}

package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// formerKey is the orders' desk once the account has changed its key.
type formerKey struct{ slicedriver.Desk }

func (formerKey) Facts(*policy.Policy, seal.Item) verdict.Facts {
	return verdict.Facts{Account: verdict.Of(request.Refusal(request.Unauthorized, 0, "replaced")), Order: verdict.Order{Door: 1}}
}

func (h held) item() seal.Item { return seal.Item{Request: h.request, ID: h.ID, Held: true} }

func (o *operator) facts(h held) verdict.Facts {
	return o.Desk(formerKey{}).Facts(o.log.Policy(), h.item())
}

func TestOnlyItsOwnYesOrAQuorumsSettlesTheAccount(t *testing.T) {
	for _, method := range []request.Method{request.HTTP01, request.ACME} {
		inWorld(t, func(w *world) {
			passed, two := w.holdBy(method, "passed", 1, 2, 4), w.holdBy(method, "two", 1, 2, 4)
			w.leave(4) // Its disk is from before its yes.
			w.pass(passed, 1, 2, 4)
			w.pass(two, 1, 4)
			w.leave(1, 2, 3)
			w.start(w.operators...)
			for _, o := range w.operators {
				if !o.facts(passed).Account.Holds() || o.facts(two).Account.Holds() != (o.number == 1) {
					t.Errorf("%v at operator %d: %+v and %+v", method, o.number, o.facts(passed).Account, o.facts(two).Account)
				}
			}
			if emptied := w.operators[3]; !has(&emptied.checked, passed.ID) && emptied.facts(passed).Order.Door == 0 {
				t.Errorf("%v: the peers' word has replaced an operator's own check", method)
			}
		})
	}
}

func TestARevocationThatAQuorumGrantedIsNotJudgedAgain(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		inWorld(t, func(w *world) {
			granted, two := w.refuse(w.pass(w.holdRevocation(1, 1, 2, 4), 1, 2, 4), 3), w.pass(w.holdRevocation(2, 1, 2, 4), 1, 4)
			w.leave(1, 2, 3)
			w.start(w.operators[:3]...)
			w.delay("requests", delay)
			w.start(w.operators[3])
			time.Sleep(10 * delay)
			for _, o := range w.operators {
				if !o.grants(granted) || !o.packs(granted) || o.grants(two) != (o.number == 1) {
					t.Errorf("operator %d, with peers %v away: %+v and %+v", o.number, delay, o.pass(granted), o.pass(two))
				}
			}
		})
	}
}

func TestAnOldDiskLearnsThatAQuorumGrantedARevocation(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.holdRevocation(1, 1, 2, 4)
		w.leave(4)
		w.pass(h, 1, 2, 4)
		w.leave(1, 2)
		if w.start(w.operators...); !w.operators[3].grants(h) || !w.operators[3].packs(h) {
			t.Errorf("the pass is %+v", w.operators[3].pass(h))
		}
	})
}

func TestALiarGrantsNoRevocation(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.pass(w.holdRevocation(1, 1, 2, 3), 1)
		if o := w.hearLiarLast(h, 0, func() {}); !o.Owes(h.ID) || o.grants(h) || o.facts(h).Account.Holds() {
			t.Errorf("%+v", o.facts(h))
		}
	})
}

func TestARejectionHasTheReasonsOfThoseWhoHadSaidYes(t *testing.T) {
	for reason, spoil := range map[string]func(*operator, held){
		"court order": func(o *operator, h held) {
			o.Judged(h.item(), request.Refusal(request.RejectedIdentifier, 0, "court order"))
		},
		"too old": func(o *operator, h held) { time.Sleep(verdict.MaxAge); o.facts(h) },
	} {
		inWorld(t, func(w *world) {
			h := w.pass(w.holdBy(request.ACME, "a", 1, 2, 3), 1, 2, 3, 4)
			w.leave(1, 2, 3, 4)
			w.start(w.operators...)
			spoil(w.operators[0], h)
			spoil(w.operators[1], h)
			for range 4 {
				w.closeSlices(0)
			}
			for _, o := range w.operators {
				s, err := o.Status(h.ID)
				if err != nil || s.State != api.Rejected || s.Barred(w.Policy.Quorum) || !strings.Contains(fmt.Sprint(s.Verdicts), reason) {
					t.Errorf("%s, at operator %d: %+v, %v", reason, o.number, s, err)
				}
			}
		})
	}
}

func TestAReceiptWaitsForALateHolderBesideAnEmptyDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.pass(w.hold("a", 2, 3, 4), 2, 3, 4)
		w.leave(2, 4)
		w.start(w.operators[:3]...)
		for range 6 {
			w.closeSlices(0)
		}
		w.start(w.operators[3])
		for _, o := range w.operators {
			if o.says(h) != "pending" || !o.grants(h) {
				t.Errorf("operator %d says %s", o.number, o.says(h))
			}
		}
	})
}

func TestARejectionOutlastsEveryDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		h := w.refuse(w.hold("mended", 1, 2, 3), 1, 2, 3, 4)
		w.leave(1, 2, 3, 4)
		w.start(w.operators...)
		w.closeSlices(0)
		w.closeSlices(0)
		want, _ := w.operators[0].Status(h.ID)
		for _, o := range w.operators {
			o.stop()
			w.must(os.RemoveAll(filepath.Join(datadir.Layout(o.data).WAL, "held")))
			w.start(o)
			if got, err := o.Status(h.ID); want.State != api.Rejected || !reflect.DeepEqual(got, want) || has(&o.checked, h.ID) {
				t.Errorf("operator %d: got %+v, %v; want %+v", o.number, got, err, want)
			}
		}
	})
}

func TestAHolderCountsItselfBeforeItDisownsARequest(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1), w.operators[0]
		w.leave(1)
		w.start(w.operators[:3]...)
		for range 6 {
			w.closeSlices(0)
		}
		if !strings.Contains(o.says(h), "fetching") {
			t.Errorf("it says %q of a request that operator 4's list would make it adopt", o.says(h))
		}
	})
}

package upgrade_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

const idSize = len(request.ID{})

// lie has an operator list some made-up requests, new ones each time, and then a real one. It says
// that all operators held that and have just passed it, and that it is rejected.
func (w *world) lie(number, madeUp int, h held) {
	mux := http.NewServeMux()
	mux.HandleFunc("/upgrade/held", func(out http.ResponseWriter, _ *http.Request) {
		_, _ = io.Copy(out, io.MultiReader(io.LimitReader(rand.Reader, int64(madeUp*idSize)), bytes.NewReader(h.ID[:])))
	})
	var hold, answer wire.Writer
	hold.Bytes(h.request.Append(nil))
	hold.U64(uint64(set(1, 2, 3, 4)))
	hold.U64(uint64(set(1, 2, 3, 4)))
	hold.Time(time.Now().Unix())
	hold.U8(int(tally.Rejected))
	hold.Bool(true)
	answer.Bytes(hold)
	mux.HandleFunc("/upgrade/requests", func(out http.ResponseWriter, _ *http.Request) { _, _ = out.Write(answer) })
	w.peers[number].Store(mux)
}

func withoutProof(h held) held {
	r := *h.request
	r.Proof = []byte("none")
	return held{h.Outcome, &r}
}

// hearLiarLast has operator 4 hear from operator 1 and from a liar, in that order, and from nobody else.
func (w *world) hearLiarLast(h held, madeUp int, between func()) *operator {
	o := w.operators[3]
	w.decide()
	w.publish(1, 2, 3)
	w.leave(1)
	w.start(w.operators...)
	for _, stopped := range w.operators[1:] {
		stopped.stop()
		w.peers[stopped.number].Store(nil)
	}
	w.start(o)
	between()
	w.lie(2, madeUp, h)
	settle()
	return o
}

func TestALiarGivesNoYesAndNoOutcome(t *testing.T) {
	inWorld(t, func(w *world) {
		bad := w.hold("bad", 1, 2, 3)
		o := w.hearLiarLast(bad, 0, func() {})
		s, err := o.Status(bad.ID)
		if err != nil || o.pass(bad).Holds() || !has(&o.checked, bad.ID) || o.says(bad) != "pending" || len(s.Verdicts) != 1 || s.Verdicts[0].Operator != 2 {
			t.Errorf("%+v, %v, with the pass %+v", s, err, o.pass(bad))
		}
	})
}

func TestALiarCannotSpoilAProof(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.hold("good", 1, 2, 3)
		o := w.hearLiarLast(withoutProof(h), 0, func() {})
		if r, ok := o.checked.Load(h.ID); !ok || !slices.Equal(r.(*request.Request).Proof, h.request.Proof) {
			t.Error("the request was not checked as its owner signed it")
		}
	})
}

// heap is in MiB.
func heap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

func TestALiarsLongListTakesLittleMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		const madeUp = 300_000
		h, before := w.hold("good", 1, 2, 3), 0
		o := w.hearLiarLast(h, madeUp, func() { before = heap() })
		if grown := heap() - before; grown > madeUp*idSize/2>>20 || !o.Owes(h.ID) {
			t.Errorf("the heap has grown by %d MiB, and the list's last request is adopted: %t", grown, o.Owes(h.ID))
		}
	})
}

func TestALiarsListsDoNotAddUp(t *testing.T) {
	inWorld(t, func(w *world) {
		// The one honest holder goes down, so the liar is asked again and again.
		w.hearLiarLast(held{w.hold("good", 1, 2, 3).Outcome, w.hold("other").request}, 5000, func() { w.peers[1].Store(nil) })
		before := heap()
		time.Sleep(3 * time.Minute)
		if grown := heap() - before; grown > 10 {
			t.Errorf("the heap has grown by %d MiB", grown)
		}
	})
}

func TestOneThatHasLeftMakesNoRequestHeld(t *testing.T) {
	inWorld(t, func(w *world) {
		expired := w.hold("expired")
		var err error
		w.Policy, err = w.Policy.Amend(policytest.Amendment(w.Policy, policytest.Evict(4)), 0)
		w.must(err)
		for range 8 {
			w.decide()
			w.publish(1, 2, 3)
		}
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		o := w.operators[0]
		o.stop()
		w.lie(3, 0, expired)
		w.lie(4, 0, expired)
		if w.start(o); o.Holds(expired.ID) || o.pass(expired).Holds() {
			t.Errorf("it is %s, with the pass %+v", o.says(expired), o.pass(expired))
		}
	})
}

func TestALiarsListDoesNotMakeAReceiptUnknown(t *testing.T) {
	inWorld(t, func(w *world) {
		h, never := w.hold("good", 1, 2, 3), w.hold("never")
		if o := w.hearLiarLast(w.hold("other"), 0, func() {}); o.says(h) == unknown || o.says(never) != unknown {
			t.Errorf("of a request that one peer lists: %s; of another: %s", o.says(h), o.says(never))
		}
	})
}

func TestALiarJustWithinASecondDoesNotSlowAnAdoption(t *testing.T) {
	inWorld(t, func(w *world) {
		var all []held
		for i := range 8 * 256 {
			all = append(all, w.hold(fmt.Sprint("a", i), 1, 2, 3))
		}
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		liar, slow := w.peers[2].Load(), http.NewServeMux()
		slow.Handle("/", liar)
		slow.HandleFunc("/upgrade/requests", func(out http.ResponseWriter, r *http.Request) {
			time.Sleep(900 * time.Millisecond)
			liar.ServeHTTP(out, r)
		})
		w.delay("held", 100*time.Millisecond)
		w.peers[2].Store(slow)
		o, took := w.operators[3], time.Duration(0)
		for o.start(); slices.ContainsFunc(all, func(h held) bool { return !o.Owes(h.ID) }); took += time.Second {
			if time.Sleep(time.Second); took > time.Minute {
				t.Fatal("they are never adopted")
			}
		}
		if took > 3*time.Second {
			t.Errorf("with two holders that answer at once, eight calls' worth take %v", took)
		}
	})
}

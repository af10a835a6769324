package archive

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/request"
)

// junk returns pages of rejections of requests for a hundred long names: 12 MiB in each.
func (w *world) junk(pages int) (outcomes []tally.Outcome) {
	for n := range pages * tally.PageSize {
		r := lanetest.Request(0, n)
		for i := range request.MaxNames - 1 {
			r.Names = append(r.Names, fmt.Sprintf("z%03d%s.test", i, strings.Repeat("a", 240)))
		}
		name, body := lanetest.Parcel(0, r)
		w.stored[name] = body
		outcomes = append(outcomes, tally.Outcome{ID: r.ID(w.policy), State: tally.Rejected, FirstChance: true, Parcel: name})
	}
	return outcomes
}

func TestAFloodIsNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		junk, after := w.junk(4), w.outcomes(0, 2)
		w.publish(0, append(junk, after...)...)
		w.fill()
		witness, _ := w.start(Options{Self: 2, Read: w.read})
		absentee, _ := w.start(Options{Self: 1, Read: emptyWAL})
		settle()
		for _, a := range []*Archive{witness, absentee} {
			if info, err := os.Stat(pathOf(a.Dir, 0)); err != nil || info.Size() > 2*failedRoom {
				t.Fatalf("the list is %+v, %v", info, err)
			}
			for id, kept := range map[request.ID]bool{junk[0].ID: true, junk[len(junk)-1].ID: false, after[0].ID: true, after[1].ID: false} {
				if r, results, err := find(a, id); err != nil || (r != nil) != kept || !reflect.DeepEqual(results, w.want[id]) {
					t.Errorf("got %+v, %v; its request is kept: %t", results, err, r != nil)
				}
			}
		}
	})
}

func TestJudgedRejectionsHaveOnlySoMuchMoreRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		junk := w.junk(4)
		for i := 2 * tally.PageSize; i < len(junk); i++ {
			junk[i].Yes = 0b1110
		}
		w.publish(0, junk...)
		w.fill()
		witness, _ := w.start(Options{Self: 2, Read: w.read})
		absentee, _ := w.start(Options{Self: 1, Read: emptyWAL})
		settle()
		for _, a := range []*Archive{witness, absentee} {
			for page, kept := range map[int]bool{2: true, 3: false} {
				if r, _, err := find(a, junk[page*tally.PageSize].ID); err != nil || (r != nil) != kept {
					t.Errorf("page %d keeps its requests: %t, %v", page, r != nil, err)
				}
			}
		}
	})
}

func TestAPeerCannotPassOffLess(t *testing.T) {
	w := newWorld(t, time.Hour)
	w.fill(2)
	from, name := &working{policy: w.policy, read: w.read}, w.windows[0].Outcomes
	header, err := from.header(name)
	must(t, err)
	spare, err := from.piece(0, header.PageNames[0], keepNone)
	must(t, err)
	peer := untrusted{w.policy, func(n int) ([]byte, error) {
		return append([][]byte{nil, spare.page.Body}, spare.groups[:]...)[n], nil
	}, nil}
	for _, keeping := range []thrift{keepAll, keepJudged, keepNone} {
		if _, err := peer.piece(0, header.PageNames[0], keeping); (err != nil) != (keeping == keepAll) {
			t.Errorf("with thrift %d: %v", keeping, err)
		}
	}
}

// A sink is a peer that takes any answer at once.
type sink struct{ http.ResponseWriter }

func (sink) Write(b []byte) (int, error) { return len(b), nil }

func TestOnePeerCannotHoldUpAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.publish(0, w.junk(1)...)
		w.fill()
		a, _ := w.start(Options{Self: 2, Read: w.read})
		settle()
		mux := http.NewServeMux()
		mux.Handle(PeerPattern, a)
		ctx, stop := context.WithCancel(t.Context())
		fetch := func(from string) {
			call := httptest.NewRequestWithContext(ctx, http.MethodGet, "/outcomes/0/0", nil)
			call.Header.Set("From", from)
			mux.ServeHTTP(sink{httptest.NewRecorder()}, call)
		}
		var liars sync.WaitGroup
		for range 64 {
			liars.Go(func() { fetch("a liar") })
		}
		time.Sleep(time.Second)
		began := time.Now()
		if fetch("an honest peer"); time.Since(began) > time.Second {
			t.Errorf("beside a liar's calls, a page takes %v", time.Since(began))
		}
		stop()
		liars.Wait()
	})
}

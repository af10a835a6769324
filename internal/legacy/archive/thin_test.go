package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A flood is a batch in which two liars hold junk, and say no at length to that and to all else.
// They have put some of it into every page.
type flood struct {
	lines []tally.Outcome
	bytes int // of the pages
	// Honest requests, at the end. The slow one waits with no honest verdict, and is then included.
	issued, refused, slow, lapsed tally.Outcome
}

func (w *world) flood(count int) *flood {
	f, entries := &flood{lines: w.outcomes(0, count)}, uint64(0)
	for i := range f.lines {
		o := &f.lines[i]
		o.State, o.Entry, o.Finding = tally.Waiting, 0, tally.Finding{}
		switch {
		case i%100 == 0, i == count-4:
			o.State, o.Yes, o.Entry = tally.Included, 0b111110, entries
			entries++
		case i == count-3:
			o.State, o.No = tally.Rejected, []lane.Objection{{Operator: 3, Verdict: request.Verdict{Problem: request.CAA, Detail: "why"}}}
		}
		for _, liar := range []int{6, 7} {
			o.No = append(o.No, lane.Objection{Operator: liar, Verdict: request.Verdict{Problem: request.DNS, Detail: fmt.Sprintf("%0*d", request.MaxDetailSize, i)}})
		}
	}
	f.issued, f.refused, f.slow, f.lapsed = f.lines[count-4], f.lines[count-3], f.lines[count-2], f.lines[count-1]
	for _, page := range tally.NewList(w.policy, tally.Header{}, f.lines).Pages {
		f.bytes += len(page.Body)
	}
	f.slow.State, f.slow.FirstChance, f.slow.Finding = tally.Included, false, tally.Finding{Yes: w.policy.Members()}

	w.publish(0, f.lines...)
	w.publish(0, f.slow)
	w.fill()
	return f
}

func listOf(t *testing.T, a *Archive) []byte {
	t.Helper()
	data, err := os.ReadFile(pathOf(a.Dir, 0))
	must(t, err)
	return data
}

func TestLiarsLanesDoNotFillTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(150_000)
		a, _ := w.start(Options{Self: 1, Read: w.read})
		settle()
		size := len(listOf(t, a))
		if t.Logf("of %d bytes of pages, the file has %d", f.bytes, size); size > 2*wasteRoom || f.bytes < 4*wasteRoom {
			t.Error("the flood is kept, or too small to show it")
		}
		for _, o := range []tally.Outcome{f.issued, f.refused, f.slow} {
			r, results, err := find(a, o.ID)
			if err != nil || len(results) != 1 || !reflect.DeepEqual(results[0].Outcome, o) || r == nil {
				t.Errorf("got %+v, %v; want %+v", results, err, o)
			}
		}
		if _, results, err := find(a, f.lapsed.ID); !errors.Is(err, ErrLapsed) {
			t.Errorf("a request that may have had a receipt gets %v, %v", results, err)
		}
		r := a.NewReader()
		defer r.Close()
		if id, err := r.RequestOf(0, f.issued.Entry); err != nil || id != f.issued.ID {
			t.Errorf("an entry's request is %v, %v", id, err)
		}
		must(t, Check(a.Dir))
	})
}

func TestEntryIsFoundThoughItsLateFirstChanceIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		for range w.policy.Lifetime - 1 {
			w.publish(0)
		}
		f := w.flood(40_000)
		a, _ := w.start(Options{Self: 1, Read: w.read})
		settle()
		if _, results, err := find(a, f.slow.ID); err != nil || len(results) != 1 || results[0].Batch != w.policy.Lifetime {
			t.Errorf("got %+v, %v", results, err)
		}
	})
}

func TestALiarSpendsOnlyItsOwnRoomForDetails(t *testing.T) {
	long, kept := request.Verdict{Detail: string(make([]byte, request.MaxDetailSize))}, 0
	var thin thinner
	for range 2 * detailRoom / len(long.Detail) {
		kept += len(thin.brief(tally.Outcome{Finding: tally.Finding{No: []lane.Objection{{Operator: 7, Verdict: long}}}}).No[0].Detail)
	}
	honest := tally.Outcome{Finding: tally.Finding{No: []lane.Objection{{Operator: 3, Verdict: long}}}}
	if kept > detailRoom || !reflect.DeepEqual(thin.brief(honest), honest) {
		t.Errorf("a liar has %d bytes kept, or another operator none", kept)
	}
}

// Two liars agree on a list in which a rejection has another reason.
func TestThinPagesTakeTheWordOfThreePeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(40_000)
		honest, _ := w.start(Options{Self: 2, Read: w.read})
		settle()
		stored, err := openFile(honest.Dir, 0)
		must(t, err)
		body, err := stored.section(pageSection(stored.pages - 1))
		must(t, errors.Join(err, stored.Close()))
		forged := replacing("why", "how")(body)
		name := func(body []byte) string { h := wire.Name(w.policy, "outcome page", body); return string(h[:]) }
		liar := changing(changing(honest, replacing(string(body), string(forged))), replacing(name(body), name(forged)))
		namesOnly := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/"+namesPart) {
				honest.ServeHTTP(out, r)
			}
		})
		// Each has an archive of its own, which no answer to another is still on its way to.
		for why, peers := range map[string]map[int]http.Handler{
			"on the word of two":                            {2: liar, 3: liar},
			"on the word of two against two":                {2: liar, 3: liar, 4: honest, 5: honest},
			"from a liar's page, though three name another": {2: liar, 3: liar, 4: namesOnly, 5: namesOnly, 6: namesOnly},
		} {
			w.peers = peers
			a, stop := w.start(Options{Self: 1, Read: emptyWAL})
			time.Sleep(retryPause)
			if _, results, err := find(a, f.refused.ID); !errors.Is(err, ErrNotYet) {
				t.Fatalf("%s: %+v, %v", why, results, err)
			}
			stop()
		}
		w.peers = map[int]http.Handler{2: liar, 3: liar, 4: honest, 5: honest, 6: honest}
		a, stop := w.start(Options{Self: 1, Read: emptyWAL})
		settle()
		good := listOf(t, honest)
		if !bytes.Equal(listOf(t, a), good) {
			t.Fatal("two operators keep different lists")
		}

		// A bad index still needs no peer.
		stop()
		clear(w.peers)
		bad := slices.Clone(good)
		clear(bad[len(bad)-trailerSize-stored.sections()*rowSize-stored.pages*mtc.HashSize-1000:][:500])
		must(t, os.WriteFile(pathOf(a.Dir, 0), bad, 0o600))
		a, _ = w.start(Options{Self: 1, Dir: a.Dir, Read: emptyWAL})
		settle()
		_ = a.failedToRead(0, checkFile(a.Dir, 0))
		if settle(); !bytes.Equal(listOf(t, a), good) {
			t.Error("the index is not made again")
		}
	})
}

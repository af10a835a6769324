package archive

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/request"
)

// withMarks is a peer that has another answer to a call for marks.
func withMarks(peer http.Handler, answer string) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/"+droppedPart) {
			_, _ = out.Write([]byte(answer))
		} else {
			peer.ServeHTTP(out, r)
		}
	})
}

func TestAFloodedListTellsWhatLapsedFromWhatWasNeverMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(40_000)
		never := f.lapsed.ID
		never[10]++
		expect := func(when string, a *Archive, ofLapsed, ofNever error) {
			t.Helper()
			for id, want := range map[request.ID]error{f.lapsed.ID: ofLapsed, never: ofNever} {
				if _, results, err := find(a, id); !errors.Is(err, want) || len(results) > 0 {
					t.Errorf("%s: got %v, %v; want %v", when, results, err, want)
				}
				synctest.Wait()
			}
		}
		witness, _ := w.start(Options{Self: 2, Read: w.read})
		settle()
		expect("at a witness", witness, ErrLapsed, nil)

		liar, released := withMarks(witness, "\x00\x00\x00\x04\x00\x00\x00\x00"), withMarks(witness, "")
		for peer, h := range map[int]http.Handler{3: liar, 4: liar, 5: witness, 6: released} {
			w.setPeer(peer, h)
		}
		a, _ := w.start(Options{Self: 1, Read: emptyWAL})
		settle()
		expect("on the word of two", a, ErrUnsure, ErrUnsure)
		w.setPeer(6, witness)
		time.Sleep(scrubPause)
		expect("on the word of three", a, ErrLapsed, nil)

		must(t, os.Truncate(droppedPath(a.Dir, 0), 1000))
		if !errors.Is(Check(a.Dir), ErrDamaged) {
			t.Error("damaged marks pass the check")
		}
		asked := make(chan struct{}) // The first look-up has the marks fetched again.
		w.setPeer(6, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { <-asked; witness.ServeHTTP(rw, r) }))
		expect("with damaged marks", a, ErrNotYet, ErrNotYet)
		close(asked)
		settle()
		expect("once they are fetched again", a, ErrLapsed, nil)

		for range Retention/w.policy.Period + 10 {
			w.publish(0)
		}
		settle()
		if _, err := os.Stat(droppedPath(a.Dir, 0)); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("the marks outlive their list: %v", err)
		}
	})
}

func TestDamagedMarksAreKeptUntilPeersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(40_000)
		witness, _ := w.start(Options{Self: 2, Read: w.read})
		a, _ := w.start(Options{Self: 1, Read: w.read})
		settle()
		path := droppedPath(a.Dir, 0)
		info, err := os.Stat(path)
		must(t, err)
		if most := int64(40_000 * (markSize + 1)); info.Size() > most {
			t.Errorf("the marks take %d bytes, want at most %d", info.Size(), most)
		}
		// The peers' answers are all cut off after their size, which makes them equal.
		for peer := 2; peer <= 7; peer++ {
			w.setPeer(peer, withMarks(witness, "\x00\x00\x00\x04"))
		}
		must(t, os.Truncate(path, info.Size()-1))
		for range 3 {
			if _, _, err := find(a, f.lapsed.ID); !errors.Is(err, ErrNotYet) || !errors.Is(a.Err(), ErrDamaged) {
				t.Fatalf("with no peer's marks, it says %v, and its health %v", err, a.Err())
			}
			if _, results, err := find(a, f.slow.ID); len(results) == 0 {
				t.Errorf("a request that is in the list gets %v", err)
			}
			time.Sleep(scrubPause)
		}
		for peer := 2; peer <= 4; peer++ {
			w.setPeer(peer, witness)
		}
		time.Sleep(2 * lostPause)
		if _, _, err := find(a, f.lapsed.ID); !errors.Is(err, ErrLapsed) || a.Err() != nil {
			t.Errorf("once they answer, it says %v, and its health %v", err, a.Err())
		}
	})
}

func TestAListWaitsForNoMarksThatTooFewCanHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.flood(40_000)
		witness, _ := w.start(Options{Self: 2, Read: w.read})
		settle()
		for peer := 2; peer <= 6; peer++ {
			w.setPeer(peer, withMarks(witness, ""))
		}
		w.setPeer(7, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		a, _ := w.start(Options{Self: 1, Read: emptyWAL})
		time.Sleep(turnTime / 2)
		if _, err := os.Stat(pathOf(a.Dir, 0)); err != nil {
			t.Errorf("it waits for a peer that hangs: %v", err)
		}
	})
}

func TestMarksThatHaveRunOutOfRoomDenyNothing(t *testing.T) {
	w := newWorld(t, time.Hour)
	junk := w.outcomes(0, 4)
	full := &writer{output: new(output), thinner: thinner{policy: w.policy}, marks: make([]uint64, maxMarks-1)}
	page := tally.NewPage(w.policy, junk)
	full.header = &tally.NewList(w.policy, tally.Header{}, junk).Header
	full.noteDropped(page)
	a := &Archive{Options: Options{Dir: t.TempDir()}}
	must(t, a.storeMarks(0, full.layout, full.marks))
	if last, next := findMark(a.Dir, 0, junk[1].ID), findMark(a.Dir, 0, junk[3].ID); !errors.Is(last, ErrLapsed) || !errors.Is(next, ErrUnsure) {
		t.Errorf("the last that has room gets %v, and the next %v", last, next)
	}
}

// Release 0c3b93c keeps no marks, and nobody can make them from thin pages.
func findWithoutMarks(t *testing.T) error {
	w := newWorld(t, time.Hour)
	f := w.flood(40_000)
	a, _ := w.start(Options{Self: 1, Read: w.read})
	settle()
	must(t, os.Remove(droppedPath(a.Dir, 0)))
	_, _, err := find(a, f.lapsed.ID)
	return err
}

func TestAListWithoutMarksDeniesNoLapsedRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := findWithoutMarks(t); !errors.Is(err, ErrUnsure) {
			t.Errorf("got %v", err)
		}
	})
}

func TestKnownBugAListWithoutMarksCannotRejectALapsedRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := findWithoutMarks(t)
		if errors.Is(failure, ErrLapsed) {
			failure = nil
		}
		knownbug.Shows(t, failure)
	})
}

package chromium

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// TestRevokesWhatLacksSigningValidators looks at the bytes; the drill shows that
// Chromium reads them so.
func TestRevokesWhatLacksSigningValidators(t *testing.T) {
	const firstFive, size = policy.Set(0b111110), 600
	l := logtest.New(t, size)
	var reads atomic.Int32
	var down atomic.Bool
	log, err := logsearch.Open(l.Policy(), []string{logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/outline") {
			reads.Add(1)
		}
		if down.Load() {
			r.URL.Path = "/nothing"
		}
		l.Handler.ServeHTTP(w, r)
	}))})
	logtest.Must(t, err)
	profile := &Profile{Dir: filepath.Join(t.TempDir(), "new"), Policy: l.Policy(), Log: log, Progress: func(int, int) {}}
	now := time.Now()
	written := func() []byte {
		data, err := os.ReadFile(filepath.Join(profile.Dir, headsComponent, componentVersion, "mtc_metadata.pb"))
		logtest.Must(t, err)
		return data
	}
	expect := func(when string, wantReads int32, some bool) {
		t.Helper()
		view := l.View()
		var short []uint64
		for i, head := range view[0].Batches {
			for j := range head.Size() {
				if n := view[0].First() + uint64(i); (l.Author.Site(n, int(j)).Validators & view.Signers(n)).Len() < 5 {
					short = append(short, head.Start+j)
				}
			}
		}
		revoked, err := profile.Write(t.Context(), view, now)
		logtest.Must(t, err)
		if got := reads.Swap(0); got != wantReads || revoked != uint64(len(short)) || (revoked > 0) != some {
			t.Fatalf("%s: read %d batches and revoked %d entries, want %d and %d", when, got, revoked, wantReads, len(short))
		}
		data := written()
		for _, r := range runs(short) {
			if !bytes.Contains(data, message(4, number(1, mtc.Serial(r.Start)), number(2, mtc.Serial(r.End)))) {
				t.Fatalf("%s: %v is not revoked", when, r)
			}
		}
	}
	expect("all have signed", 0, false)
	l.Append(size, firstFive)
	expect("two are down", 1, true)
	l.Append(size, firstFive)
	expect("a batch later", 1, true)
	expect("again", 0, true)

	w, before := l.Append(size, firstFive), written()
	down.Store(true)
	if _, err := profile.Write(t.Context(), l.View(), now); err == nil || !bytes.Equal(written(), before) {
		t.Errorf("with no entries to be had, the profile was written; error %v", err)
	}
	down.Store(false)
	reads.Store(0)
	expect("the source is back", 1, true)
	l.Sign(w, firstFive.With(6))
	expect("one is back", 3, false)
	l.Append(size, firstFive)
	expect("it is down again", 1, true)

	logtest.Must(t, os.Mkdir(filepath.Join(profile.Dir, issuersComponent, "1400"), 0o700))
	if _, err := profile.Write(t.Context(), l.View(), now); err == nil {
		t.Error("wrote a profile that Chromium would pass over")
	}
}

func TestRuns(t *testing.T) {
	if got, want := runs([]uint64{1, 2, 3, 5, 7, 8}), []revocation.Range{{Start: 1, End: 4}, {Start: 5, End: 6}, {Start: 7, End: 9}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

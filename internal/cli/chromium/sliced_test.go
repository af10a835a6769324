package chromium

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func newProfile(t *testing.T, l *logtest.Log) *Profile {
	log, err := logsearch.Open(l.Policy().Founding(), nil)
	logtest.Must(t, err)
	return &Profile{Dir: t.TempDir(), Policy: l.Policy().Founding(), Log: log, Progress: func(int, int) {}}
}

func TestAProfileOfAnUpgradedLog(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l := logtest.NewUpgraded(t, draft)
		head, profile, now := l.AppendStranded(600).Head(), newProfile(t, l), time.Now()
		expect := func(short ...revocation.Range) {
			t.Helper()
			_, err := profile.Write(t.Context(), l.View(), now)
			logtest.Must(t, err)
			data, err := os.ReadFile(filepath.Join(profile.Dir, headsComponent, componentVersion, "mtc_metadata.pb"))
			if logtest.Must(t, err); !bytes.Equal(data, heads(l.Policy(), l.Latest().Window, revocation.New(short, nil), now)) {
				t.Errorf("draft %d: other ranges than %v are revoked", draft, short)
			}
		}
		expect(revocation.One(head.Start + 300))
		l.Slice(5, head.Start+301)
		expect()

		trusted := Subtrees(l.Latest().Window)
		for batch, size := range map[uint64]int{0: 300, 1: 700, 3: 5, 4: 1500, 5: 600} {
			for _, i := range []int{0, size - 1} {
				c, err := mtc.ParseCertificate(l.Certificate(batch, i))
				logtest.Must(t, err)
				if to, _ := c.Head(); !slices.Contains(trusted, Subtree{batch, to}) {
					t.Errorf("draft %d: entry %d of batch %d leads to %v, which is not trusted", draft, i, batch, to)
				}
			}
		}
	}
}

func TestAProfileAnnouncesNoBatchOfDraft9(t *testing.T) {
	if l := logtest.NewDense(t, mtc.Draft9, 3, 3); landmarks(l.Policy(), l.View()[0].Window) != nil {
		t.Error("a log that is all of draft 9 is announced")
	}
	l := logtest.NewDense(t, mtc.Draft5, 3, 3)
	l.Amend(policytest.FollowDraft(mtc.Draft9))
	for range 3 {
		l.Append(3, logtest.Everyone&l.Policy().Members())
	}
	p, last := l.View().Newest(l.Policy()), uint64(0)
	for last < l.View()[0].Number && p.At(last+1).MTCDraft == mtc.Draft5 {
		last++
	}
	if want := message(2, number(2, mtc.Landmark(l.View()[0].First())), number(3, mtc.Landmark(last))); last == l.View()[0].Number || !bytes.Contains(landmarks(p, l.View()[0].Window), want) {
		t.Errorf("the landmarks do not end with batch %d", last)
	}
}

func TestASlowClockDatesNoProfileBeforeItsWindow(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 3)
	p, w, none := l.Policy(), l.View()[0].Window, revocation.New(nil, nil)
	if closed := p.Close(w.Number); !reflect.DeepEqual(files(p, w, none, closed.AddDate(0, -2, 0)), files(p, w, none, closed)) {
		t.Error("Chromium would take the files for stale")
	}
}

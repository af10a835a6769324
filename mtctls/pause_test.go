package mtctls

import (
	"os"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/sitetest"
)

func TestOneStalledLookDoesNotBlindAWatch(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{0: time.Second, 50 * time.Millisecond: 5 * time.Second, time.Minute: 30 * time.Second} {
		if got := lookPause(took); got != want {
			t.Errorf("a look of %v is followed by a pause of %v", took, got)
		}
	}
}

func TestAFileThatMovesAfterItsListingIsNoFault(t *testing.T) {
	f := &folder{path: t.TempDir(), watcher: &watcher{selector: new(Selector), report: func(err error) { t.Error(err) }}}
	sitetest.Write(t, f.path+"/1.pem", sitetest.NewCA(t).Issue(t, "a.test"))
	l := listSite(f.path)
	if err := os.Rename(f.path+"/1.pem", f.path+"/1"+asideSuffix); err != nil {
		t.Fatal(err)
	}
	if choices := f.read(l, nil); len(choices) != 1 || !choices[0].lastResort {
		t.Errorf("got %v", choices)
	}
}

package chromium

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestTheOnlySourceCanHideSignatures(t *testing.T) {
	l := logtest.New(t)
	w := l.Append(600, 0b111110)
	shown := l.View()
	l.Sign(w, l.Policy().Members())
	log, err := logsearch.Open(l.Policy(), nil)
	logtest.Must(t, err)
	profile := &Profile{Dir: t.TempDir(), Policy: l.Policy(), Log: log, Progress: func(int, int) {}}
	marked, err := profile.Write(t.Context(), shown, time.Now())
	if logtest.Must(t, err); marked == 0 {
		t.Error("the profile accepts entries whose quorum it has not seen")
	}
}

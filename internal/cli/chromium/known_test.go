package chromium

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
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

// Such a list stays live for a window's length after an upgrade.
func TestKnownBugAListOfFormat2LacksANegatedKey(t *testing.T) {
	l := withTwins(logtest.New(t))
	l.Revoke(0, revocation.New(nil, []mtc.Hash{sha256.Sum256(sealtest.Key(0))}))
	var failure error
	if marked := markedKeys(t, l); marked != 2 {
		failure = fmt.Errorf("%d of a listed key's two points are marked", marked)
	}
	knownbug.Shows(t, failure)
}

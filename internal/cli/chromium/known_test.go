package chromium

import (
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func profileOf(t *testing.T, l *logtest.Log) *Profile {
	log, err := logsearch.Open(l.Policy(), nil)
	logtest.Must(t, err)
	return &Profile{Dir: t.TempDir(), Policy: l.Policy(), Log: log, Progress: func(int, int) {}}
}

func TestKnownBugTheOnlySourceCanHideSignatures(t *testing.T) {
	l := logtest.New(t)
	w := l.Append(600, 0b111110)
	shown := l.View()
	l.Sign(w, l.Policy().Members())
	marked, failure := profileOf(t, l).Write(t.Context(), shown, time.Now())
	logtest.Must(t, failure)
	if marked > 0 {
		failure = fmt.Errorf("%d entries that verify are marked as revoked", marked)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugTheProfileMissesANegatedKey(t *testing.T) {
	l := logtest.New(t, 600)
	const p256Size = 91
	var listed []mtc.Hash
	for i := range 600 {
		if twin := l.Author.Site(0, i).Key; len(twin) == p256Size { // made up, and so off the curve
			y := twin[p256Size-32:]
			new(big.Int).Sub(elliptic.P256().Params().P, new(big.Int).SetBytes(y)).FillBytes(y)
			listed = append(listed, sha256.Sum256(twin))
		}
	}
	if len(listed) == 0 {
		t.Fatal("no key of the batch has a negated point")
	}
	l.Revoke(0, revocation.New(nil, listed))
	found, failure := profileOf(t, l).compromised(t.Context(), l.View())
	logtest.Must(t, failure)
	if len(found) == 0 {
		failure = errors.New("entries for the negated points of listed keys are not marked")
	}
	knownbug.Shows(t, failure)
}

package chromium

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestKnownBugTheOnlySourceCanHideSignatures(t *testing.T) {
	l := logtest.New(t)
	w := l.Append(600, 0b111110)
	shown := l.View()
	l.Sign(w, l.Policy().Members())
	log, err := logsearch.Open(l.Policy(), nil)
	logtest.Must(t, err)
	profile := &Profile{Dir: t.TempDir(), Policy: l.Policy(), Log: log, Progress: func(int, int) {}}
	marked, failure := profile.Write(t.Context(), shown, time.Now())
	logtest.Must(t, failure)
	if marked > 0 {
		failure = fmt.Errorf("%d entries that verify are marked as revoked", marked)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugTheProfileMissesANegatedKey(t *testing.T) {
	listed, failure := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())
	logtest.Must(t, failure)
	head := mtc.Subtree{End: 2}
	digests := digestsOf(head, []mtc.Hash{sha256.Sum256(listed), sha256.Sum256(revocation.Negated(listed))})
	switch found, _ := match(head, digests, []mtc.Hash{sha256.Sum256(listed)}); len(found) {
	case 0:
		t.Fatal("the listed key's own entry is not found")
	case 1:
		failure = errors.New("the entry for a listed key's negated point is not marked")
	}
	knownbug.Shows(t, failure)
}

package chromium

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

func TestRevokesWhatTheListsCover(t *testing.T) {
	l := logtest.New(t, 600)
	log, err := logsearch.Open(l.Policy(), nil)
	logtest.Must(t, err)
	var reads int
	profile := &Profile{Dir: t.TempDir(), Policy: l.Policy(), Log: log, Progress: func(int, int) { reads++ }}
	keyOf := func(batch uint64, i int) *revocation.List {
		return revocation.New(nil, []mtc.Hash{sha256.Sum256(l.Author.Site(batch, i).Key)})
	}
	expect := func(when string, wantReads int, want ...revocation.Range) {
		t.Helper()
		now := time.Now()
		reads = 0
		_, err := profile.Write(t.Context(), l.View(), now)
		logtest.Must(t, err)
		data, err := os.ReadFile(filepath.Join(profile.Dir, headsComponent, componentVersion, "mtc_metadata.pb"))
		logtest.Must(t, err)
		if reads != wantReads || !bytes.Equal(data, heads(l.Policy(), l.Latest().Window, revocation.New(want, nil), now)) {
			t.Fatalf("%s: read %d batches, want %d; or other ranges than %v are revoked", when, reads, wantReads, want)
		}
	}
	first := l.Latest().Head().Start
	some := revocation.Range{Start: first + 10, End: first + 20}
	second := l.Revoke(300, revocation.New([]revocation.Range{some}, nil)).Head().Start
	expect("a range", 0, some)
	l.Revoke(0, keyOf(0, 20))
	some.End++
	expect("a key", 2, some)
	l.Revoke(1, keyOf(1, 299))
	expect("another key", 1, some, revocation.One(second+299))
	logtest.FlipBit(t, profile.digestsPath(1), 5)
	expect("damaged digests", 1, some, revocation.One(second+299))

	l.Append(1, l.Policy().Members())
	profile.Log = nil
	if _, err := profile.Write(t.Context(), l.View(), time.Now()); err == nil {
		t.Error("wrote a profile without knowing which entries have the keys")
	}
	if _, err := os.Stat(profile.digestsPath(0)); err == nil {
		t.Error("the digests of an expired batch are kept")
	}
}

var entries = flag.Int("entries", 250_000, "the size of BenchmarkCompromised's four batches")

// BenchmarkCompromised is the first profile after a key is listed, and then each later one.
func BenchmarkCompromised(b *testing.B) {
	l := logtest.New(b, *entries, *entries, *entries)
	l.Revoke(*entries, revocation.New(nil, []mtc.Hash{sha256.Sum256(l.Author.Site(1, 7).Key)}))
	log, err := logsearch.Open(l.Policy(), nil)
	logtest.Must(b, err)
	var held int
	newDir := b.TempDir // which outlasts the first
	profile := &Profile{Policy: l.Policy(), Log: log, Progress: func(int, int) { held = max(held, logtest.LiveHeap()) }}
	for _, name := range []string{"first", "later"} {
		b.Run(name, func(b *testing.B) {
			for held = 0; b.Loop(); {
				if name == "first" {
					profile.Dir = newDir()
				}
				if found, err := profile.compromised(b.Context(), l.View()); err != nil || len(found) != 1 {
					b.Fatalf("found %v: %v", found, err)
				}
			}
			b.ReportMetric(float64(held>>20), "live-MiB")
		})
	}
}

func TestAnOlderViewTakesNoRevocationBack(t *testing.T) {
	l := logtest.New(t, 10)
	profile, old, now := &Profile{Dir: t.TempDir(), Policy: l.Policy()}, l.View(), time.Now()
	revoked := revocation.New([]revocation.Range{revocation.One(l.Latest().Head().Start)}, nil)
	l.Revoke(1, revoked)
	_, err := profile.Write(t.Context(), l.View(), now)
	logtest.Must(t, err)
	_, err = profile.Write(t.Context(), old, now)
	data, _ := os.ReadFile(filepath.Join(profile.Dir, headsComponent, componentVersion, "mtc_metadata.pb"))
	if !errors.Is(err, verify.ErrRollback) || !bytes.Equal(data, heads(l.Policy(), l.Latest().Window, revoked, now)) {
		t.Errorf("the profile has gone back: %v", err)
	}
	if !bytes.Equal(heads(l.Policy(), old[0].Window, revoked, now.AddDate(0, 1, 0)), heads(l.Policy(), old[0].Window, revoked, now.AddDate(0, 2, 0))) {
		t.Error("an old window is dated as new")
	}
}

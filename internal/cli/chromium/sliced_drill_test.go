//go:build drill

package chromium_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/chromium"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// TestFormat3InChromium has the browser open sites from a log that was upgraded to format 3, and then amended to draft 9.
func TestFormat3InChromium(t *testing.T) {
	requireVersion(t)
	const sliced, ninth = 3, 6 // batches
	type place struct {
		batch uint64
		i     int
	}
	places := map[string]place{
		goodSite: {0, 0}, "small.example.com": {2, 0}, "left.example.com": {sliced, 0}, "right.example.com": {sliced, 2999},
		"slice.example.com": {sliced, 1}, "cosigned.example.com": {sliced, 2}, "stranded.example.com": {sliced, 2998},
		revokedSite: {sliced, 3}, "ninth.example.com": {ninth, 0},
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	logtest.Must(t, err)
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Truncate(time.Second).Add(-(ninth + 1) * time.Hour), Period: time.Hour})
	l.Author.Sites = func(batch uint64, i int) (history.Site, bool) {
		site := history.Site{Key: issuertest.SPKI(key), Names: []string{"other.example.com"}, Validators: l.Policy().Members()}
		for name, at := range places {
			if at == (place{batch, i}) {
				if site.Names = []string{name}; name == "cosigned.example.com" || name == "stranded.example.com" {
					site.Validators = issuertest.Set(1, 2, 3, 4, 5)
				}
			}
		}
		return site, true
	}
	l.Append(100, logtest.Everyone)
	l.Author.Format = window.Format3
	l.Amend(policytest.Instant(true))
	l.Append(5, logtest.Everyone)
	// Operator 5 signs one slice, and nothing more.
	rest := logtest.Everyone &^ issuertest.Set(5)
	start := l.Append(3000, rest).Head().Start
	l.Slice(5, start+1000)
	l.Enact(policytest.Amendment(l.Author.Policy, policytest.FollowDraft(mtc.Draft9)), rest)
	list := revocation.New([]revocation.Range{revocation.One(start + 3)}, nil)
	bundles := l.Author.NextRevoking(0, list)
	logtest.Must(t, l.StageRevocations(l.Author.Window.Number, list))
	logtest.Must(t, l.Author.Publish(l.Store, l.Author.Window, bundles, rest&l.Policy().Members()))
	l.Append(1, rest)

	both := l.Latest().Subtrees(sliced)
	if len(both) != 2 || both[0].Start >= l.Latest().Batches[2].Start {
		t.Fatalf("the batch must have two subtrees, of which the first reaches back over another's: %v", both)
	}
	p, selector := l.Policy().Founding(), new(mtctls.Selector)
	builder, err := mtctls.NewBuilder(p, mtctls.Options{})
	logtest.Must(t, err)
	for name, at := range places {
		der := l.Certificate(at.batch, at.i)
		if name == "slice.example.com" {
			der = l.Standalone(at.batch, at.i)
		} else if side := slices.Index([]string{"left.example.com", "right.example.com"}, name); side >= 0 {
			der, err = builder.Compact(t.Context(), l.Standalone(at.batch, at.i))
			logtest.Must(t, err)
			if c, _ := mtc.ParseCertificate(der); c.Start != both[side].Start || c.End != both[side].End {
				t.Fatalf("%s leads to [%d, %d)", name, c.Start, c.End)
			}
		}
		logtest.Must(t, selector.Add(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}))
	}
	log, err := logsearch.Open(p, nil)
	logtest.Must(t, err)
	profile := &chromium.Profile{Dir: t.TempDir(), Policy: p, Log: log, Progress: func(int, int) {}}
	_, err = profile.Write(t.Context(), l.View(), time.Now())
	logtest.Must(t, err)

	details := browse(t, profile.Dir, serve(t, p, selector.GetCertificate), map[string]string{
		"small.example.com": "", "left.example.com": "", "right.example.com": "", "cosigned.example.com": "",
		"stranded.example.com": "ERR_CERT_REVOKED", revokedSite: "ERR_CERT_REVOKED",
		"slice.example.com": "ERR_CERT_AUTHORITY_INVALID", "ninth.example.com": "ERR_CERT_AUTHORITY_INVALID",
	})
	// Draft 9 names the issuer in another way, and a slice's certificate lacks a signature by the CA's key.
	for _, reason := range []string{"No matching issuer found", "VerifySignedData failed"} {
		if !bytes.Contains(details, []byte(reason)) {
			t.Errorf("Chromium never says %q", reason)
		}
	}
}

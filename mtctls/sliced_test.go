package mtctls_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

var drafts = []mtc.Draft{mtc.Draft5, mtc.Draft9}

func TestBuilderMakesEitherFormInAnUpgradedLog(t *testing.T) {
	for _, draft := range drafts {
		l := logtest.NewUpgraded(t, draft)
		b, err := mtctls.NewBuilder(l.Policy().Founding(), mtctls.Options{})
		check(t, err)
		for batch, size := range map[uint64]int{0: 300, 1: 700, 3: 5, 4: 1500} {
			for _, i := range []int{0, size / 2, size - 1} {
				want := l.Certificate(batch, i)
				standalone, err := b.Standalone(t.Context(), want)
				check(t, err)
				check(t, verify.New(l.Policy()).Verify(standalone, "", time.Now()))
				if compact, err := b.Compact(t.Context(), standalone); err != nil || !bytes.Equal(compact, want) {
					t.Errorf("draft %d: entry %d of batch %d has another compact form: %v", draft, i, batch, err)
				}
			}
		}
		ahead := l.Fork()
		ahead.Append(1, logtest.Everyone)
		if _, err := b.Compact(t.Context(), ahead.Standalone(5, 0)); !errors.Is(err, mtctls.ErrNoSource) {
			t.Errorf("draft %d: before the close: %v", draft, err)
		}
	}
}

func TestBuilderFallsBackOnALaterWindow(t *testing.T) {
	l := logtest.NewUpgraded(t, mtc.Draft5)
	l.AppendStranded(600)
	l.Append(700, logtest.Everyone)
	b, err := mtctls.NewBuilder(l.Policy().Founding(), mtctls.Options{})
	check(t, err)
	v := verify.New(l.Policy())
	check(t, v.Update(l.View()))
	for _, i := range []int{0, 300} {
		der, err := b.Standalone(t.Context(), l.Certificate(5, i))
		check(t, err)
		check(t, errors.Join(verify.New(l.Policy()).Verify(der, "", time.Now()), v.Verify(der, "", time.Now())))
	}
}

// The fifth validator has signed only a slice.
func TestAStandaloneFormIsMadeWhileAValidatorIsGone(t *testing.T) {
	l := logtest.NewUpgraded(t, mtc.Draft5)
	plain := *l.Author
	l.Author.Sites = func(batch uint64, i int) (history.Site, bool) {
		site := plain.Site(batch, i)
		site.Validators = 0b111110
		return site, true
	}
	plan := l.Plan(600)
	plan.Grow(300, logtest.Everyone)
	plan.Grow(600, logtest.Everyone&^(1<<5))
	plan.Close(logtest.Everyone &^ (1 << 5))
	b, err := mtctls.NewBuilder(l.Policy().Founding(), mtctls.Options{})
	check(t, err)
	der, err := b.Standalone(t.Context(), l.Certificate(5, 299))
	check(t, err)
	v := verify.New(l.Policy())
	check(t, errors.Join(v.Verify(der, "", time.Now()), v.Update(l.View()), v.Verify(der, "", time.Now())))
	if _, err = b.Standalone(t.Context(), l.Certificate(5, 300)); !errors.Is(err, window.ErrNoQuorum) {
		t.Errorf("beyond the slice: %v", err)
	}
}

func TestAnUpdaterKeepsASignatureOnASlice(t *testing.T) {
	for _, draft := range drafts {
		l := logtest.NewUpgraded(t, draft)
		options := mtctls.Options{StateFile: filepath.Join(t.TempDir(), "view")}
		u, err := mtctls.NewUpdater(l.Policy().Founding(), options)
		check(t, err)
		check(t, u.Verify(t.Context(), l.Certificate(0, 0), ""))
		l.AppendStranded(600)
		check(t, u.Verify(t.Context(), l.Certificate(5, 0), ""))
		if err := u.Verify(t.Context(), l.Certificate(5, 300), ""); !errors.As(err, new(*verify.MissingSignersError)) {
			t.Errorf("draft %d: beyond the slice: %v", draft, err)
		}
		l.Slice(5, l.Latest().Size)
		check(t, u.Refresh(t.Context()))
		restarted, err := mtctls.NewUpdater(l.Policy().Founding(), options)
		check(t, err)
		check(t, restarted.Verifier().Verify(l.Certificate(5, 300), "", time.Now()))
	}
}

func TestSelectorInFormat3(t *testing.T) {
	for _, draft := range drafts {
		ca, key := policytest.NewCA(policy.Policy{Instant: true, MTCDraft: draft}), issuertest.NewKey()
		ca.Format = window.Format3
		subject := policytest.Subject{Key: issuertest.SPKI(key), Names: []string{site}, Validators: ca.Policy.Members()}
		standalones := ca.Slice(subject, subject)
		ca.Issue()
		var now time.Time
		s := &mtctls.Selector{Now: func() time.Time { return now }}
		for _, der := range [][]byte{standalones[0], ca.Compact(standalones[0]), standalones[1], ca.Compact(standalones[1])} {
			check(t, s.Add(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}))
		}
		for after, want := range map[time.Duration][]byte{-time.Second: standalones[1], 0: ca.Compact(standalones[1])} {
			now = ca.Policy.Close(0).Add(mtctls.DefaultLag + after)
			got, err := s.GetCertificate(&tls.ClientHelloInfo{ServerName: site, SupportedVersions: []uint16{tls.VersionTLS13}})
			if check(t, err); !bytes.Equal(got.Certificate[0], want) {
				t.Errorf("draft %d: %v from the lag's end, it serves serial %v in %d bytes", draft, after, got.Leaf.SerialNumber, len(got.Certificate[0]))
			}
		}
	}
}

// handshakeInASlice returns a Go client's error for a slice's certificate.
func handshakeInASlice(t *testing.T, draft mtc.Draft) error {
	ca, key := policytest.NewCA(policy.Policy{Instant: true, MTCDraft: draft, Start: time.Now().Truncate(time.Second)}), issuertest.NewKey()
	ca.Format = window.Format3
	s := new(mtctls.Selector)
	der := ca.Slice(policytest.Subject{Key: issuertest.SPKI(key), Names: []string{site}, Validators: ca.Policy.Members()})
	check(t, s.Add(tls.Certificate{Certificate: der, PrivateKey: key}))
	_, err := handshake(t, &tls.Config{GetCertificate: s.GetCertificate}, verify.New(ca.Policy).TLSConfig(&tls.Config{ServerName: site}))
	return err
}

func TestAClientWithNoViewTakesASlicesCertificate(t *testing.T) {
	check(t, handshakeInASlice(t, mtc.Draft5))
}

// crypto/tls parses a certificate before any callback sees it, and crypto/x509 refuses the issuer's name.
func TestKnownBugAGoClientCannotParseDraft9(t *testing.T) {
	knownbug.Shows(t, handshakeInASlice(t, mtc.Draft9))
}

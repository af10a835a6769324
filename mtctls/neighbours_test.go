package mtctls_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

// certify returns a certificate that is valid for some days. With no names it is a CA's, and with no issuer self-signed.
func certify(t *testing.T, by *tls.Certificate, subject string, days int, names ...string) *tls.Certificate {
	key := sitetest.NewKey(t)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: subject}, DNSNames: names, IsCA: names == nil, BasicConstraintsValid: true,
		NotBefore: time.Now().AddDate(0, 0, days-90), NotAfter: time.Now().AddDate(0, 0, days),
	}
	by = cmp.Or(by, &tls.Certificate{Leaf: template, PrivateKey: key})
	der, err := x509.CreateCertificate(rand.Reader, template, by.Leaf, key.Public(), by.PrivateKey)
	check(t, err)
	leaf, err := x509.ParseCertificate(der)
	check(t, err)
	return &tls.Certificate{Certificate: [][]byte{der}, Leaf: leaf, PrivateKey: key}
}

// wantServed checks what a server that starts on dir gives to a stock client.
func wantServed(t *testing.T, dir, name string, want ...*tls.Certificate) (passedOver bool) {
	t.Helper()
	s := new(mtctls.Selector)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	check(t, s.Watch(ctx, func(err error) {
		if passedOver = strings.Contains(err.Error(), "passed over"); !passedOver {
			t.Error(err)
		}
	}, dir))
	if !slices.EqualFunc(chainFor(s, name), want, func(der []byte, c *tls.Certificate) bool { return bytes.Equal(der, c.Certificate[0]) }) {
		t.Errorf("%s gets another chain", name)
	}
	return passedOver
}

func TestStaleCopiesOfAWildcardHideNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir, root := t.TempDir(), certify(t, nil, "Root", 80)
		copies := func(c *tls.Certificate) {
			for i := range 30 {
				sitetest.Write(t, fmt.Sprintf("%s/%d/ordinary.pem", dir, i), *c)
			}
		}
		own := certify(t, root, "Own", 30, "*.test")
		sitetest.Write(t, dir+"/site/ordinary.pem", *own)
		sitetest.Write(t, dir+"/site/certs/1.pem", issue(t, ca, site))
		copies(certify(t, root, "Expired", -1, "*.test"))
		wantServed(t, dir, site, own)
		wantServed(t, dir, "other.test", own)
		copies(certify(t, root, "Not yet valid", 100, "*.test"))
		wantServed(t, dir, site, own)
	})
}

func TestAFolderNamedCertsHidesNoSite(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir, ours, shared := t.TempDir(), issue(t, ca, site), certify(t, certify(t, nil, "Root", 80), "Shared", 30, "other.test")
		sitetest.Write(t, dir+"/site/certs/1.pem", ours)
		sitetest.Write(t, dir+"/certs/shared.pem", *shared)
		wantServed(t, dir, site, &ours)
		wantServed(t, dir, "other.test", shared)
	})
}

func TestABackupInASiteIsNotServed(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir, ours := t.TempDir(), issue(t, ca, site)
		sitetest.Write(t, dir+"/certs/20000101T000000Z-256.pem", ours)
		sitetest.Write(t, dir+"/old/ordinary.pem", sitetest.NewCA(t).Issue(t, site))
		wantServed(t, dir, site, &ours)
	})
}

func TestAChainIsPutTogether(t *testing.T) {
	inBubble(t, func(t *testing.T, _ *policytest.CA, _ *mirrors) {
		root := certify(t, nil, "Root", 80)
		upper := certify(t, root, "Upper", 80)
		lower := certify(t, upper, "Lower", 80)
		leaf := certify(t, lower, "Leaf", 30, site)
		for _, files := range [][][]*tls.Certificate{{{leaf}, {lower}, {upper}}, {{leaf}, {root, upper, lower}}, {{leaf, lower}, {upper}}} {
			dir := t.TempDir()
			sitetest.Write(t, dir+"/key.pem", tls.Certificate{PrivateKey: leaf.PrivateKey})
			for i, file := range files {
				var all tls.Certificate
				for _, c := range file {
					all.Certificate = append(all.Certificate, c.Certificate...)
				}
				sitetest.Write(t, fmt.Sprintf("%s/%d.pem", dir, i), all)
			}
			wantServed(t, dir, site, leaf, lower, upper)
		}
	})
}

func TestAPlaceholderIsNoOrdinaryCertificate(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		for _, issuer := range []*tls.Certificate{nil, certify(t, nil, "(STAGING) Pretend Pear", 80)} {
			dir, ours, placeholder := t.TempDir(), issue(t, ca, site), certify(t, issuer, site, 80, site)
			sitetest.Write(t, dir+"/placeholder.pem", *placeholder)
			wantServed(t, dir, site, placeholder)
			sitetest.Write(t, dir+"/certs/1.pem", ours)
			if !wantServed(t, dir, site, &ours) {
				t.Error("nothing says that it is passed over")
			}
			sitetest.Write(t, dir+"/ordinary.pem", *placeholder)
			wantServed(t, dir, site, placeholder)
			check(t, os.Remove(dir+"/ordinary.pem"))
			check(t, os.WriteFile(dir+"/renewal.toml", []byte(`ordinary = ["placeholder.pem"]`), 0o600))
			wantServed(t, dir, site, placeholder)
		}
	})
}

func TestAMisspeltListOfFilesIsReported(t *testing.T) {
	inBubble(t, func(t *testing.T, _ *policytest.CA, _ *mirrors) {
		dir, fault := t.TempDir(), error(nil)
		check(t, os.WriteFile(dir+"/renewal.toml", []byte(`ordinery = ["a.crt"]`), 0o600))
		check(t, new(mtctls.Selector).Watch(t.Context(), func(err error) { fault = err }, dir))
		if fault == nil || !strings.Contains(fault.Error(), `"ordinery"`) {
			t.Errorf("got %v", fault)
		}
	})
}

func TestNothingIsReportedOnceAWatchHasEnded(t *testing.T) {
	inBubble(t, func(t *testing.T, _ *policytest.CA, _ *mirrors) {
		dir, reports := t.TempDir(), 0
		sitetest.Write(t, dir+"/a/empty.pem", tls.Certificate{})
		sitetest.Write(t, dir+"/b/empty.pem", tls.Certificate{})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		if check(t, new(mtctls.Selector).Watch(ctx, func(error) { reports++; stop() }, dir)); reports != 1 {
			t.Errorf("%d reports", reports)
		}
	})
}

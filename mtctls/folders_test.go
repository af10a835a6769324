package mtctls_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/mtctls"
)

func certificatePEM(c tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate[0]})
}

func keyPEM(t testing.TB, c tls.Certificate) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	check(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

func TestWatchFollowsFolders(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir := t.TempDir()
		write := func(name string, parts ...[]byte) {
			check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
			check(t, os.WriteFile(filepath.Join(dir, name), bytes.Join(parts, nil), 0o600))
		}
		selector, reports := &mtctls.Selector{Lag: time.Nanosecond}, make(chan error, 100)
		expect := func(name string, want tls.Certificate, fault string) {
			t.Helper()
			time.Sleep(time.Minute)
			synctest.Wait()
			got, err := selector.GetCertificate(&tls.ClientHelloInfo{ServerName: name, SupportedVersions: []uint16{tls.VersionTLS13}})
			if (err != nil) != (want.Certificate == nil) || err == nil && !bytes.Equal(got.Certificate[0], want.Certificate[0]) {
				t.Fatalf("%s: not the certificate expected; error %v", name, err)
			}
			if fault != "" && (len(reports) != 1 || !strings.Contains((<-reports).Error(), fault)) || len(reports) > 0 {
				t.Fatalf("%s: want one report only for the fault %q", name, fault)
			}
		}
		first, second, wild := issue(t, ca, site), issue(t, ca, site), issue(t, ca, "*.wild.test")
		time.Sleep(3 * time.Hour)

		write("a/cert.pem", bytes.ReplaceAll(certificatePEM(first), []byte("\n"), []byte("\r\n")))
		write("a/privkey.pem", []byte("\ufeff"), keyPEM(t, first))
		write("a/csr.pem", []byte("-----BEGIN CERTIFICATE REQUEST-----\n-----END CERTIFICATE REQUEST-----\n"))
		if selector.Watch(t.Context(), nil, filepath.Join(dir, "missing")) == nil {
			t.Error("a missing directory is no error")
		}
		check(t, selector.Watch(t.Context(), func(err error) { reports <- err }, dir))
		expect("Site.Test.", first, "")
		expect("", first, "")

		write("a/cert.pem", certificatePEM(second)[:100])
		expect(site, first, "damaged")
		write("a/cert.pem", certificatePEM(second))
		expect(site, first, "no .pem file has a key")
		write("a/privkey.pem", keyPEM(t, second))
		expect(site, second, "")

		check(t, os.Symlink("loop.pem", filepath.Join(dir, "a/loop.pem")))
		expect(site, second, "loop.pem")

		write("b/certs/1.pem", certificatePEM(wild), keyPEM(t, wild))
		write("b/previous.pem", certificatePEM(first)) // whose key is gone
		expect("x.wild.test", wild, "")
		expect("x.y.wild.test", tls.Certificate{}, "")

		moved := dir + ".moved"
		check(t, errors.Join(os.Rename(dir, moved), os.Symlink(dir, dir))) // which not even root can list
		expect("x.wild.test", wild, dir)
		check(t, errors.Join(os.Remove(dir), os.Rename(moved, dir)))

		late := issue(t, ca, "*.wild.test")
		time.Sleep(3 * time.Hour)
		synctest.Wait() // for the look that is due at the same instant
		write("b/certs/2.pem", userfile.ArrivalLine(time.Now()), certificatePEM(late), keyPEM(t, late))
		selector.Lag = 90 * time.Second
		expect("x.wild.test", wild, "")
		expect("x.wild.test", late, "")
		check(t, os.Remove(filepath.Join(dir, "b/certs/2.pem")))

		check(t, os.RemoveAll(filepath.Join(dir, "a")))
		expect(site, tls.Certificate{}, "")
		expect("", wild, "")

		write("b/server.pem", certificatePEM(wild), keyPEM(t, wild))
		check(t, os.Remove(filepath.Join(dir, "b/previous.pem")))
		check(t, os.Rename(filepath.Join(dir, "b/certs/1.pem"), filepath.Join(dir, "b/certs/1.revoked")))
		expect("x.wild.test", tls.Certificate{}, "")
	})
}

func TestARevokedCertificateIsTheLastResort(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir := t.TempDir()
		in := func(name string) string { return filepath.Join(dir, "certs", name) }
		write := func(name string, parts ...[]byte) { check(t, os.WriteFile(in(name), bytes.Join(parts, nil), 0o600)) }
		selector := new(mtctls.Selector)
		expect := func(want tls.Certificate, why string) {
			time.Sleep(time.Minute)
			got, err := selector.GetCertificate(&tls.ClientHelloInfo{ServerName: "a.test", SupportedVersions: []uint16{tls.VersionTLS13}})
			if err != nil || !bytes.Equal(got.Certificate[0], want.Certificate[0]) {
				t.Errorf("%s, it serves another: %v", why, err)
			}
		}
		first, second := issue(t, ca, "a.test"), issue(t, ca, "a.test")
		time.Sleep(2 * ca.Policy.Period)
		third := issue(t, ca, "a.test")
		check(t, os.Mkdir(in(""), 0o700))
		write("1.revoked", certificatePEM(first))
		write("1.pem.aside", certificatePEM(first), keyPEM(t, first))
		check(t, selector.Watch(t.Context(), func(error) {}, dir))
		expect(first, "with nothing else for a redirect of the challenge")
		write("2.pem", certificatePEM(second), keyPEM(t, second))
		write("keyless.pem", certificatePEM(issue(t, ca, "a.test")))
		expect(second, "beside a revoked one")
		write("3.pem", certificatePEM(third), keyPEM(t, third))
		check(t, os.Remove(in("2.pem")))
		expect(third, "after a removal from a folder with a fault")
	})
}

func TestACertificateThatIsLeavingComesBeforeAnExpiredOne(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir := t.TempDir()
		write := func(name string, parts ...[]byte) {
			check(t, os.WriteFile(filepath.Join(dir, name), bytes.Join(parts, nil), 0o600))
		}
		expired, leaving, revoked := issue(t, ca, site), issue(t, ca, site), issue(t, ca, site)
		write("1.pem", certificatePEM(expired), keyPEM(t, expired))
		write("2.pem", certificatePEM(leaving), keyPEM(t, leaving))
		write("3.pem.aside", certificatePEM(revoked), keyPEM(t, revoked))
		write("2.leaving")
		now := time.Now()
		selector := &mtctls.Selector{Now: func() time.Time { return now }}
		check(t, selector.Watch(t.Context(), func(err error) { t.Error(err) }, dir))
		first, err := x509.ParseCertificate(expired.Certificate[0])
		check(t, err)
		now = first.NotAfter.Add(time.Second)
		got, err := selector.GetCertificate(&tls.ClientHelloInfo{ServerName: site, SupportedVersions: []uint16{tls.VersionTLS13}})
		if check(t, err); !bytes.Equal(got.Certificate[0], leaving.Certificate[0]) {
			t.Errorf("it serves the certificate that ends at %v; it is %v", got.Leaf.NotAfter, now)
		}
	})
}

func TestAFolderWithOnlyUnreadCertificatesIsReported(t *testing.T) {
	inBubble(t, func(t *testing.T, _ *policytest.CA, _ *mirrors) {
		dir, reports := t.TempDir(), make(chan error, 10)
		write := func(name, text string) { check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
		c := sitetest.NewCA(t).Issue(t, site)
		write("site.crt", string(certificatePEM(c)))
		write("site.key", string(keyPEM(t, c)))
		selector := new(mtctls.Selector)
		check(t, selector.Watch(t.Context(), func(err error) { reports <- err }, dir))
		if len(reports) != 1 || !strings.Contains((<-reports).Error(), "site.crt") {
			t.Error("site.crt is passed over in silence")
		}
		write("renewal.toml", `ordinary = ["site.crt", "site.key"]`)
		time.Sleep(time.Minute)
		_, err := selector.GetCertificate(&tls.ClientHelloInfo{ServerName: site, SupportedVersions: []uint16{tls.VersionTLS13}})
		if check(t, err); len(reports) > 0 {
			t.Error(<-reports)
		}
	})
}

package mtctls_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// offered returns the certificate for a client that sends these trust anchors.
func offered(t *testing.T, p *policy.Policy, s *mtctls.Selector, anchors []byte) (der []byte) {
	near, far := net.Pipe()
	defer near.Close()
	conn, _ := mtctls.Listener(p, pipeListener{conn: far}).Accept()
	go func() { _ = tls.Server(conn, &tls.Config{GetCertificate: s.GetCertificate}).Handshake() }() // The client reports a failure.
	config := &tls.Config{ServerName: site, InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		der = s.PeerCertificates[0].Raw
		return nil
	}}
	_, err := dial.Client(t.Context(), near, config, func() []byte { return anchors })
	check(t, err)
	return der
}

// browser returns the anchors without Lantern's own ID, which is the second.
func browser(anchors []byte) []byte {
	size := 1 + anchors[2]
	return append([]byte{0, size}, anchors[2:2+size]...)
}

func TestOnlyAClientThatCanCheckACertificateGetsIt(t *testing.T) {
	ca, key := policytest.NewCA(policy.Policy{Instant: true, Start: time.Now().Truncate(time.Second)}), issuertest.NewKey()
	ca.Format = window.Format3
	ca.Issue()
	standalone := ca.Slice(policytest.Subject{Key: issuertest.SPKI(key), Names: []string{site}, Validators: ca.Policy.Members()})[0]
	ca.Issue()
	chain, now := sitetest.NewCA(t).Issue(t, "*.TEST"), ca.Policy.Close(100)
	forms := map[string][]byte{"standalone": standalone, "compact": ca.Compact(standalone)}
	s := &mtctls.Selector{Now: func() time.Time { return now }}
	for _, der := range forms {
		check(t, s.Add(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}))
	}
	forms["ordinary"] = chain.Certificate[0]
	fresh, old := mtc.MarshalTrustAnchors(ca.Policy.CAID, mtc.Landmark(1)), mtc.MarshalTrustAnchors(ca.Policy.CAID, mtc.Landmark(0))
	expect := func(when string, want ...string) {
		for i, anchors := range [][]byte{fresh, old, browser(fresh), browser(old), mtc.MarshalTrustAnchors("32473.99", 500), {0, 0}} {
			if !bytes.Equal(offered(t, ca.Policy, s, anchors), forms[want[i]]) {
				t.Errorf("%s, client %d does not get the %s certificate", when, i, want[i])
			}
		}
	}
	expect("with no ordinary one", "compact", "standalone", "compact", "standalone", "compact", "compact")
	check(t, s.Add(chain))
	expect("with an ordinary one", "compact", "standalone", "compact", "ordinary", "ordinary", "ordinary")
	now = ca.Policy.NotAfter(1).Add(-time.Minute)
	expect("near the end", "ordinary", "ordinary", "ordinary", "ordinary", "ordinary", "ordinary")

	if s.Remove("Site.Test."); !s.Has(site) || !bytes.Equal(offered(t, ca.Policy, s, fresh), forms["ordinary"]) {
		t.Error("the wildcard went with the name")
	}
	if s.Remove("*.test"); s.Has(site) || s.Has("") {
		t.Error("a removed name is still there")
	}
}

func chainFor(s *mtctls.Selector, name string) [][]byte {
	c, err := s.GetCertificate(&tls.ClientHelloInfo{ServerName: name, SupportedVersions: []uint16{tls.VersionTLS13}})
	if err != nil {
		return nil
	}
	return c.Certificate
}

func TestWatchFindsOrdinaryCertificates(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir, other, s, reports := t.TempDir(), sitetest.NewCA(t), new(mtctls.Selector), make(chan error, 9)
		in := func(name string) string { return filepath.Join(dir, name) }
		expect := func(want tls.Certificate, fault string) {
			t.Helper()
			time.Sleep(time.Minute)
			synctest.Wait()
			if !reflect.DeepEqual(chainFor(s, site), want.Certificate) {
				t.Error("it serves another chain")
			}
			if _, faulty := s.Count(); faulty != len(reports) || faulty != min(len(fault), 1) || fault != "" && !strings.Contains((<-reports).Error(), fault) {
				t.Fatalf("want one report only for the fault %q", fault)
			}
		}
		ours, first, second := issue(t, ca, site), other.Issue(t, site), other.Issue(t, site)
		sitetest.Write(t, in("a/certs/1.pem"), ours)
		sitetest.Write(t, in("a/previous.pem"), second) // what lantern request replaced
		check(t, s.Watch(t.Context(), func(err error) { reports <- err }, in("a")))
		time.Sleep(time.Millisecond) // so that no look meets a change
		expect(ours, "")
		sitetest.Write(t, in("a/alone.pem"), tls.Certificate{Certificate: first.Certificate[:1]})
		sitetest.Write(t, in("a/chain.pem"), tls.Certificate{Certificate: first.Certificate[1:]})
		sitetest.Write(t, in("a/ordinary.pem"), first)
		expect(first, "")
		check(t, os.Remove(in("a/alone.pem")))
		expect(first, "")
		check(t, os.Truncate(in("a/ordinary.pem"), 700))
		expect(first, "damaged or cut short")

		check(t, os.Remove(in("a/ordinary.pem")))
		settings := func(text string) { check(t, os.WriteFile(in("a/renewal.toml"), []byte(text), 0o600)) }
		settings(`ordinary = "x"`)
		expect(first, "must be a list")
		settings(fmt.Sprintf("\ufeffnames = [%q]\r\nordinary = [\"../live/site.crt\", %q]\r\n", site, in("live/site.key")))
		expect(first, "there is no file")
		for _, c := range []tls.Certificate{second, first} {
			sitetest.Write(t, in("next/site.crt"), tls.Certificate{Certificate: c.Certificate})
			sitetest.Write(t, in("next/site.key"), tls.Certificate{PrivateKey: c.PrivateKey})
			check(t, os.RemoveAll(in("live")))
			check(t, os.Rename(in("next"), in("live")))
			expect(c, "")
		}
		settings("")
		expect(ours, "")
	})
}

func TestMoreSitesThanStayInMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		dir, key, shared := t.TempDir(), issuertest.NewKey(), sitetest.NewCA(t).Issue(t, "*.shared.test")
		subjects := make([]policytest.Subject, 1100)
		for i := range subjects {
			subjects[i] = policytest.Subject{Key: issuertest.SPKI(key), Names: []string{fmt.Sprintf("s%d.test", i)}, Validators: 0b111110}
		}
		certificates := ca.Issue(subjects...)
		write := func(folder, i int) {
			sitetest.Write(t, fmt.Sprintf("%s/%d/1.pem", dir, folder), tls.Certificate{Certificate: certificates[i : i+1], PrivateKey: key})
		}
		for i := range subjects {
			write(i, i)
			sitetest.Write(t, fmt.Sprintf("%s/%d/ordinary.pem", dir, i), shared)
		}
		s := new(mtctls.Selector)
		check(t, s.Watch(t.Context(), func(err error) { t.Error(err) }, dir))
		for i, subject := range subjects {
			if got := chainFor(s, subject.Names[0]); !reflect.DeepEqual(got, certificates[i:i+1]) {
				t.Fatalf("site %d has another certificate", i)
			}
		}
		// The first hundred are no longer in memory.
		check(t, os.RemoveAll(dir+"/1"))
		write(0, 1)
		time.Sleep(1500 * time.Millisecond)
		if names, _ := s.Count(); names != len(subjects) || s.Has("s0.test") || !reflect.DeepEqual(chainFor(s, "s1.test"), certificates[1:2]) {
			t.Errorf("a change was missed: there are %d names", names)
		}
		if !reflect.DeepEqual(chainFor(s, "www.shared.test"), shared.Certificate) {
			t.Error("the wildcard is not served")
		}
		if n := testing.AllocsPerRun(1, func() { chainFor(s, "www.shared.test") }); n > 1000 {
			t.Errorf("a handshake reads every copy of a wildcard: it makes %v allocations", n)
		}
	})
}

func TestASiteIsServedWhileOthersAreRead(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, _ *mirrors) {
		slow, dir, other, s := t.TempDir(), t.TempDir(), sitetest.NewCA(t), new(mtctls.Selector)
		own, elsewhere, resume := other.Issue(t, "www.a.test"), other.Issue(t, "b.test"), make(chan struct{})
		sitetest.Write(t, slow+"/empty.pem", tls.Certificate{})
		sitetest.Write(t, dir+"/a.test/ordinary.pem", own)
		sitetest.Write(t, dir+"/b.test/1.pem", issue(t, ca, "b.test"))
		sitetest.Write(t, dir+"/c/ordinary.pem", elsewhere)
		check(t, s.Watch(t.Context(), func(error) { <-resume }, slow, dir))
		if !reflect.DeepEqual(chainFor(s, "www.a.test"), own.Certificate) || !s.Has("www.a.test") {
			t.Error("a site is not found in the folder of its name")
		}
		time.AfterFunc(time.Second, func() { close(resume) })
		if !reflect.DeepEqual(chainFor(s, "b.test"), elsewhere.Certificate) {
			t.Error("a client does not wait for the only certificate that it takes")
		}
	})
}

func TestOrdinaryFilesAsOwnersSaveThem(t *testing.T) {
	inBubble(t, func(t *testing.T, _ *policytest.CA, _ *mirrors) {
		dir, whole, s, reports := t.TempDir(), sitetest.NewCA(t).Issue(t, site), new(mtctls.Selector), make(chan error, 9)
		leaf, middle := whole.Certificate[0], whole.Certificate[1]
		expect := func(fault string) {
			t.Helper()
			time.Sleep(time.Minute + time.Millisecond)
			synctest.Wait()
			if !reflect.DeepEqual(chainFor(s, site), whole.Certificate) {
				t.Error("it does not serve the whole chain")
			}
			if len(reports) != min(len(fault), 1) || fault != "" && !strings.Contains((<-reports).Error(), fault) {
				t.Errorf("want one report only for the fault %q", fault)
			}
		}
		sitetest.Write(t, dir+"/another.pem", tls.Certificate{Certificate: sitetest.NewCA(t).Issue(t, site).Certificate[1:]})
		sitetest.Write(t, dir+"/chain.pem", tls.Certificate{Certificate: [][]byte{middle}})
		sitetest.Write(t, dir+"/site.pem", tls.Certificate{Certificate: [][]byte{leaf}, PrivateKey: whole.PrivateKey})
		check(t, os.WriteFile(dir+"/dh.pem", []byte("-----BEGIN DH PARAMETERS-----\nAAAA\n-----END DH PARAMETERS-----\n"), 0o600))
		check(t, s.Watch(t.Context(), func(err error) { reports <- err }, dir))
		expect("")
		sitetest.Write(t, dir+"/site.pem", tls.Certificate{Certificate: [][]byte{middle, leaf}, PrivateKey: whole.PrivateKey})
		expect("must come before")
		check(t, os.WriteFile(dir+"/site.pem", make([]byte, 1500), 0o600))
		expect("found neither")
	})
}

func TestAClientThatLacksAValidatorsSignatureGetsTheStandaloneForm(t *testing.T) {
	for missing, standalone := range map[int]bool{5: true, 7: false} {
		ca := policytest.NewCA(policy.Policy{})
		u, err := mtctls.NewUpdater(ca.Policy, mtctls.Options{})
		check(t, err)
		signers := slices.Collect((ca.Policy.Members() &^ policy.Set(0).With(missing)).All())
		c, now := issue(t, ca, site), ca.Policy.Close(1) // operators 1 to 5 validated it
		s := &mtctls.Selector{Now: func() time.Time { return now }}
		check(t, s.Add(c))
		check(t, s.Add(tls.Certificate{Certificate: [][]byte{ca.Standalone(c.Certificate[0])}, PrivateKey: c.PrivateKey}))
		ca.Issue()
		check(t, u.Verifier().Update(window.View{ca.Sign(signers...)}))
		der := offered(t, ca.Policy, s, u.TrustAnchors())
		if err := u.Verifier().Verify(der, site, now); err != nil || bytes.Equal(der, c.Certificate[0]) == standalone {
			t.Errorf("without operator %d, it gets %d bytes: %v", missing, len(der), err)
		}
	}
}

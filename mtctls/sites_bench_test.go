package mtctls_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sitetest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
)

const manySites = 20_000

func siteName(i int) string { return fmt.Sprintf("site%d.test", i) }

// writeSites gives each site both forms of two certificates, an ordinary one, and its settings.
func writeSites(b *testing.B, ca *policytest.CA, dir string) {
	key, other := sitetest.NewKey(b), sitetest.NewCA(b)
	subjects := make([]policytest.Subject, manySites)
	for i := range subjects {
		subjects[i] = policytest.Subject{Key: issuertest.SPKI(key), Names: []string{siteName(i), "www." + siteName(i)}, Validators: 0b111110}
		sitetest.Write(b, filepath.Join(dir, siteName(i), "ordinary.pem"), other.Issue(b, subjects[i].Names...))
		check(b, os.WriteFile(filepath.Join(dir, siteName(i), "renewal.toml"), fmt.Appendf(nil, "names = [%q]\nwebroot = %q\n", siteName(i), dir), 0o600))
	}
	for batch := range 2 {
		certificates, signed := ca.Issue(subjects...), ca.View()[0]
		for i, compact := range certificates {
			standalone, err := signed.Standalone(ca.Policy, compact)
			check(b, err)
			for suffix, der := range map[string][]byte{".pem": compact, ".standalone.pem": standalone} {
				sitetest.Write(b, filepath.Join(dir, siteName(i), "certs", fmt.Sprint(batch, suffix)), tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})
			}
		}
	}
}

// handshakes times both ends of full ones, over loopback, with a client that checks nothing but the key.
func handshakes(wrap func(net.Listener) net.Listener, config *tls.Config, next func() int) func(*testing.B) {
	return func(b *testing.B) {
		inner, err := net.Listen("tcp", "127.0.0.1:0")
		check(b, err)
		defer inner.Close()
		go func(l net.Listener) {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				_ = tls.Server(conn, config).Handshake() // The client reports a failure.
				conn.Close()
			}
		}(wrap(inner))
		for b.Loop() {
			conn, err := tls.Dial("tcp", inner.Addr().String(), &tls.Config{ServerName: siteName(next()), InsecureSkipVerify: true})
			check(b, err)
			conn.Close()
		}
	}
}

func BenchmarkManySites(b *testing.B) {
	ca, dir := policytest.NewCA(policy.Policy{Start: time.Now().Add(-2 * time.Hour).Truncate(time.Second)}), b.TempDir()
	writeSites(b, ca, dir)
	watch := func() *mtctls.Selector {
		ctx, stop := context.WithCancel(b.Context())
		defer stop()
		s := new(mtctls.Selector)
		check(b, s.Watch(ctx, func(err error) { b.Error(err) }, dir))
		return s
	}
	config := new(tls.Config)
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			began := time.Now()
			s := watch()
			if chainFor(s, siteName(9999)) == nil {
				b.Fatal("the last site has no certificate")
			}
			b.ReportMetric(time.Since(began).Seconds(), "s-to-serve")
			s.Has("unknown.test") // which waits until all are read
			config.GetCertificate = s.GetCertificate
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
	})
	record := func(l net.Listener) net.Listener { return mtctls.Listener(ca.Policy, l) }
	plain := &tls.Config{Certificates: []tls.Certificate{sitetest.NewCA(b).Issue(b, siteName(0))}}
	zipf, first := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, manySites-1), func() int { return 0 }
	b.Run("plain-server", handshakes(func(l net.Listener) net.Listener { return l }, plain, first))
	b.Run("one-site", handshakes(record, config, first))
	b.Run("uneven", handshakes(record, config, func() int { return int(zipf.Uint64()) }))
	b.Run("even", handshakes(record, config, func() int { return rand.N(manySites) }))
}

package checking

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"fmt"
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/request"
)

// BenchmarkCore finds how fast a core gives verdicts when its four workers' steps cost nothing.
// Each request has two names and a key of its own.
func BenchmarkCore(b *testing.B) {
	c := startCore(b)
	for n := range 4 {
		transport := link.NewTransport(c.address, c.admit(fmt.Sprint("w", n), credential.Check).TLS())
		c.background(func(ctx context.Context) {
			defer transport.CloseIdleConnections()
			l := link.Dial[task, report](transport, Path)
			l.Send(&report{Room: &validate.Room{Sockets: 10_000, Ahead: 1024}})
			_ = l.Run(ctx, func(t *task) error {
				if t.Step != nil {
					l.Send(&report{ID: t.ID})
					l.Send(&report{ID: t.ID, Result: success(t)})
				}
				return nil
			})
		})
	}
	c.await("they are hired", func() bool { return c.validator.Sockets() == 40_000 })
	modulus := must(rsa.GenerateKey(rand.Reader, 2048)).N
	verdicts, jobs := make(chan request.Verdict, b.N), make([]validate.Job, b.N)
	for i := range jobs {
		r := &request.Request{Method: request.HTTP01, Account: spki(newKey()), Key: spki(newKey()), Names: []string{fmt.Sprintf("site-%d.test", i), fmt.Sprintf("www.site-%d.test", i)}}
		if i%4 == 0 {
			r.Key = must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: modulus, E: 65537 + 2*i}))
		}
		jobs[i] = validate.Job{ID: r.ID(c.policy), Request: r, Need: func() validate.Need { return validate.Urgent }, Done: func(v request.Verdict) { verdicts <- v }}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, job := range jobs {
		c.validator.Submit(job)
	}
	for range jobs {
		if v := <-verdicts; !v.Yes() {
			b.Fatal(v)
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}

func success(t *task) *validate.Result {
	if t.Step.Kind == validate.Visit {
		url := "http://" + t.Step.Name + "/.well-known/acme-challenge/" + t.Step.Thumbprint
		return &validate.Result{Hops: []challenge.Hop{{URL: url, Address: netip.AddrPortFrom(t.Step.Addresses[0], 80), Status: 200}}}
	}
	return &validate.Result{Addresses: []netip.Addr{netip.AddrFrom4([4]byte{127, 1, byte(t.ID >> 8), byte(t.ID)})}}
}

package owner

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A world is an owner with a web root, and a consortium on a simulated clock.
type world struct {
	*testing.T
	Job
	issuer *issuertest.Issuer
	net    *issuertest.Network
	root   string
	said   strings.Builder
	bad    sync.Map // names
}

func simulate(t *testing.T, name string, test func(*world)) {
	simulateUnder(t, name, policy.Policy{}, test)
}

func simulateUnder(t *testing.T, name string, template policy.Policy, test func(*world)) {
	simulateBy(t, name, issuertest.NewSliced, template, test)
}

func simulateBy(t *testing.T, name string, newIssuer func(testing.TB, policy.Policy) *issuertest.Issuer, template policy.Policy, test func(*world)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &world{T: t, issuer: newIssuer(t, template), root: t.TempDir()}
			s.net = s.issuer.Network()
			s.Job = Job{
				Options:   Options{Policy: s.issuer.Policy, Progress: &s.said, Client: client.Options{HTTP: &http.Client{Transport: s.net}}},
				Challenge: Challenge{WebRoot: s.root}, Names: []string{"a.test"}, Dir: filepath.Join(t.TempDir(), "out"),
			}
			test(s)
		})
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func passAll(*request.Request) policy.Set { return issuertest.Everyone }

// issue runs the job through a close.
func (s *world) issue() *mtc.Certificate {
	s.Helper()
	go s.issuer.RunBatch(s.Context(), issuertest.Everyone)
	path, err := Run(s.Context(), s.Job)
	if err != nil {
		s.Fatalf("%v\n%s", err, &s.said)
	}
	s.wantLeft(0, false)
	return must(mtc.ParseCertificate(must(userfile.Load(path, userfile.Certificate))))
}

func (s *world) interrupt() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	if _, err := Run(ctx, s.Job); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "resume") {
		s.Fatalf("got %v", err)
	}
	s.wantLeft(1, true)
}

func (s *world) wantLeft(responses int, pending bool) {
	s.Helper()
	up, _ := os.ReadDir(filepath.Join(s.root, ".well-known/acme-challenge"))
	if _, err := os.Stat(filepath.Join(s.Dir, pendingFile)); len(up) != responses || (err == nil) != pending {
		s.Errorf("%d responses are up, want %d; pending file: %v", len(up), responses, err)
	}
}

func (s *world) wantSaid(phrases ...string) {
	s.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(s.said.String(), phrase) {
			s.Errorf("no %q in:\n%s", phrase, &s.said)
		}
	}
}

func (s *world) file(data []byte) string {
	path := filepath.Join(s.TempDir(), "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		s.Fatal(err)
	}
	return path
}

func csr(template x509.CertificateRequest) []byte {
	return must(x509.CreateCertificateRequest(rand.Reader, &template, issuertest.NewKey()))
}

func TestRun(t *testing.T) {
	simulate(t, "first run and renewal", func(s *world) {
		s.Operator, s.net.Handlers[1], s.issuer.AtOnce = 1, nil, passAll
		first := s.issue()
		s.wantSaid("Operator 1: ", "Receipt verified", "Waiting: batch 0 closes", "Issued and verified")
		path := filepath.Join(s.Dir, keyFile)
		key := issuertest.SPKI(must(userfile.Load(path, userfile.PrivateKey)))
		if mode := must(os.Stat(path)).Mode(); mode != 0o600 || !bytes.Equal(first.PublicKey, key) {
			s.Errorf("the key has mode %v, or is not the certificate's", mode)
		}
		if second := s.issue(); !bytes.Equal(second.PublicKey, key) || !second.NotAfter.After(first.NotAfter) {
			s.Error("the renewal has another key, or is no newer")
		}
	})
	simulate(t, "a second run at once", func(s *world) {
		other := s.Job
		other.Names, other.Progress = []string{"b.test"}, new(strings.Builder)
		time.AfterFunc(time.Minute, func() {
			if _, err := Run(s.Context(), other); err == nil || !strings.Contains(err.Error(), "another lantern request") {
				s.Errorf("got %v, after: %s", err, other.Progress)
			}
		})
		s.issue()
	})
	simulate(t, "rejected", func(s *world) {
		go s.issuer.RunBatch(s.Context(), issuertest.Set(1, 2, 3, 4))
		if _, err := Run(s.Context(), s.Job); !errors.As(err, new(*client.RejectedError)) {
			s.Errorf("got %v", err)
		}
		s.wantLeft(0, false)
	})
	simulate(t, "a common name that is not among the names", func(s *world) {
		subject := pkix.Name{CommonName: "shop.test", Organization: []string{"Shop Ltd."}}
		s.Names, s.CSR = nil, s.file(csr(x509.CertificateRequest{Subject: subject, DNSNames: []string{"www.shop.test"}}))
		if cert := s.issue(); !slices.Equal(cert.Names, []string{"shop.test", "www.shop.test"}) {
			s.Errorf("got %v", cert.Names)
		}
		s.wantSaid(`will not have the CSR's ["Shop Ltd."]`)
	})
	simulate(t, "an ML-DSA key", func(s *world) {
		_, key := mldsa65.Scheme().DeriveKey(make([]byte, mldsa65.SeedSize))
		s.Key = s.file(must(userfile.EncodePrivateKey(key)))
		if cert := s.issue(); !isKey(key, cert.PublicKey) {
			s.Error("the certificate has another key")
		}
	})
	simulate(t, "files as people save them", func(s *world) {
		der := csr(x509.CertificateRequest{DNSNames: []string{"WWW.a.test"}})
		block := pem.EncodeToMemory(&pem.Block{Type: "NEW CERTIFICATE REQUEST", Bytes: der})
		s.CSR = s.file([]byte("Here it is:\r\n" + strings.ReplaceAll(string(block), "\n", "\r\n")))
		s.NamesFile = s.file([]byte("\ufeffBücher.test.\r\n\r\nA.TEST\r\n"))
		cert := s.issue()
		if want := []string{"a.test", "www.a.test", "xn--bcher-kva.test"}; !slices.Equal(cert.Names, want) {
			s.Errorf("got %v, want %v", cert.Names, want)
		}
		if !bytes.Equal(cert.PublicKey, must(x509.ParseCertificateRequest(der)).RawSubjectPublicKeyInfo) {
			s.Error("the key is not the CSR's")
		}
	})
}

func TestResume(t *testing.T) {
	simulate(t, "with a receipt", func(s *world) {
		s.issuer.AtOnce = passAll
		s.interrupt()
		s.issue()
		s.wantSaid("Resuming")
		if receipts := strings.Count(s.said.String(), "Receipt verified"); receipts != 1 || s.issuer.Store.Latest().Head().Size() != 1 {
			s.Errorf("the request was sent again:\n%s", &s.said)
		}
	})
	simulate(t, "after a publication", func(s *world) {
		s.interrupt()
		s.issuer.RunBatch(s.Context(), issuertest.Everyone)
		if cert := s.issue(); !cert.NotAfter.Equal(s.Policy.NotAfter(0)) {
			s.Errorf("got a certificate of %v", cert.NotBefore)
		}
	})
	simulate(t, "too late", func(s *world) {
		honest := s.net.Handlers
		s.net.Handlers = nil
		s.interrupt()
		synctest.Wait() // for the calls that were abandoned
		s.net.Handlers = honest
		for range s.Policy.Lifetime {
			s.issuer.RunBatch(s.Context(), 0)
		}
		s.issue()
		s.wantSaid("Sending a new one")
	})
	simulate(t, "not with --new", func(s *world) {
		s.interrupt()
		s.New = true
		s.issue()
		s.wantSaid("Dropping the unfinished request")
	})
	simulate(t, "with other names", func(s *world) {
		s.interrupt()
		s.Names = []string{"b.test"}
		if cert := s.issue(); cert.Names[0] != "b.test" {
			s.Errorf("got %v", cert.Names)
		}
	})
}

func TestBadInputNamesItsCause(t *testing.T) {
	damaged := csr(x509.CertificateRequest{DNSNames: []string{"a.test"}})
	damaged[len(damaged)-1] ^= 1
	key := must(x509.MarshalPKCS8PrivateKey(issuertest.NewKey()))
	extension := func(s *world, value []byte, id ...int) string {
		return s.file(csr(x509.CertificateRequest{ExtraExtensions: []pkix.Extension{{Id: id, Value: value}}}))
	}
	for cause, spoil := range map[string]func(*world){
		"no names":           func(s *world) { s.Names = nil },
		"not a DNS name":     func(s *world) { s.Names = []string{"../a.test"} },
		"use --dns-hook":     func(s *world) { s.Names = []string{"a.test", "*.a.test"} },
		"no operator 8":      func(s *world) { s.Operator = 8 },
		"does not verify":    func(s *world) { s.CSR = s.file(damaged) },
		"IP address":         func(s *world) { s.CSR = s.file(csr(x509.CertificateRequest{IPAddresses: []net.IP{net.IPv6loopback}})) },
		"Must-Staple":        func(s *world) { s.CSR = extension(s, []byte{0x30, 3, 2, 1, 5}, 1, 3, 6, 1, 5, 5, 7, 1, 24) },
		"a CA's certificate": func(s *world) { s.CSR = extension(s, []byte{0x30, 3, 1, 1, 0xff}, 2, 5, 29, 19) },
		"only DNS names":     func(s *world) { s.CSR = extension(s, []byte{0x30, 3, 0x88, 1, 42}, 2, 5, 29, 17) },
		"only you can":       func(s *world) { s.Key, s.NewKey = s.file(key), true },
		"path of a program":  func(s *world) { s.Challenge = Challenge{DNSHook: "/bin/sh hook.sh"} },
		"no such file":       func(s *world) { s.Key = filepath.Join(s.root, "absent") },
		"two different keys": func(s *world) { s.Key, s.Account = s.file(key), s.file(key) },
		"web root":           func(s *world) { s.WebRoot = filepath.Join(s.root, "absent") },
		"rejectedIdentifier": func(s *world) { s.Names = []string{"a.internal"} },
	} {
		simulate(t, "case", func(s *world) {
			spoil(s)
			if _, err := Run(s.Context(), s.Job); err == nil || !strings.Contains(err.Error(), cause) {
				s.Errorf("got %v, want %q", err, cause)
			}
		})
	}
}

func TestProgressSaysEachThingOnce(t *testing.T) {
	simulate(t, "verdicts", func(s *world) {
		p := must(newSession(s.Context(), s.Options)).newProgress(false)
		status := &api.Status{Verdicts: []api.Verdict{{Operator: 1, Yes: true}, {Operator: 99, Yes: true}, {Operator: 2, Problem: "dns", Detail: "SERVFAIL"}}}
		for range 2 {
			p.observe(client.Exchange{Statuses: []*api.Status{status}, Errs: []error{nil}})
		}
		if want := "Operator 2 says no: dns: SERVFAIL (it may try again)\nValidated by operators 1 (5 are needed).\n"; s.said.String() != want {
			s.Errorf("got %q, want %q", &s.said, want)
		}
	})
}

func FuzzParsePending(f *testing.F) {
	issuer := issuertest.New(f, policy.Policy{})
	reqs := issuer.Requests("a.test")
	seed := newPending(issuer.Policy, reqs[0])
	seed.Receipt = &request.Receipt{Index: 256}
	f.Add(must(json.Marshal(seed)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parsePending(data); err == nil && !bytes.Equal(p.request.Append(nil), p.Request) {
			t.Error("the request changed in parsing")
		}
	})
}

package owner

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A site is an owner with a web root, and a consortium on a simulated clock.
type site struct {
	*testing.T
	Job
	issuer *issuertest.Issuer
	net    *issuertest.Network
	root   string
	said   strings.Builder
}

func simulate(t *testing.T, name string, test func(*site)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &site{T: t, issuer: issuertest.New(t, policy.Policy{}), root: t.TempDir()}
			s.net = s.issuer.Network()
			s.Job = Job{
				Policy: s.issuer.Policy, Solver: client.WebRoot(s.root), Names: []string{"a.test"},
				Dir: filepath.Join(t.TempDir(), "out"), Progress: &s.said,
				Client: client.Options{HTTP: &http.Client{Transport: s.net}},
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

// issue runs the job through a close.
func (s *site) issue() *mtc.Certificate {
	s.Helper()
	go s.issuer.RunBatch(s.Context(), issuertest.Everyone)
	path, err := Run(s.Context(), s.Job)
	if err != nil {
		s.Fatalf("%v\n%s", err, &s.said)
	}
	s.wantLeft(0, false)
	return must(mtc.ParseCertificate(must(userfile.Load(path, userfile.Certificate))))
}

func (s *site) interrupt() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	if _, err := Run(ctx, s.Job); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "resume") {
		s.Fatalf("got %v", err)
	}
	s.wantLeft(1, true)
}

func (s *site) wantLeft(responses int, pending bool) {
	s.Helper()
	up, _ := os.ReadDir(filepath.Join(s.root, ".well-known/acme-challenge"))
	if _, err := os.Stat(filepath.Join(s.Dir, pendingFile)); len(up) != responses || (err == nil) != pending {
		s.Errorf("%d responses are up, want %d; pending file: %v", len(up), responses, err)
	}
}

func (s *site) wantSaid(phrases ...string) {
	s.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(s.said.String(), phrase) {
			s.Errorf("no %q in:\n%s", phrase, &s.said)
		}
	}
}

func (s *site) file(data []byte) string {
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
	simulate(t, "first run and renewal", func(s *site) {
		s.Operator, s.net.Handlers[1] = 1, nil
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
	simulate(t, "a second run at once", func(s *site) {
		other := s.Job
		other.Names, other.Progress = []string{"b.test"}, new(strings.Builder)
		time.AfterFunc(time.Minute, func() {
			if _, err := Run(s.Context(), other); err == nil || !strings.Contains(err.Error(), "another lantern request") {
				s.Errorf("got %v, after: %s", err, other.Progress)
			}
		})
		s.issue()
	})
	simulate(t, "rejected", func(s *site) {
		go s.issuer.RunBatch(s.Context(), issuertest.Set(1, 2, 3, 4))
		if _, err := Run(s.Context(), s.Job); !errors.As(err, new(*client.RejectedError)) {
			s.Errorf("got %v", err)
		}
		s.wantLeft(0, false)
	})
	simulate(t, "files as people save them", func(s *site) {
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
	simulate(t, "with a receipt", func(s *site) {
		s.interrupt()
		s.issue()
		s.wantSaid("Resuming")
		if receipts := strings.Count(s.said.String(), "Receipt verified"); receipts != 1 || s.issuer.Store.Latest().Head().Size() != 1 {
			s.Errorf("the request was sent again:\n%s", &s.said)
		}
	})
	simulate(t, "after a publication", func(s *site) {
		s.interrupt()
		s.issuer.RunBatch(s.Context(), issuertest.Everyone)
		if cert := s.issue(); !cert.NotBefore.Equal(s.Policy.Close(0)) {
			s.Errorf("got a certificate of %v", cert.NotBefore)
		}
	})
	simulate(t, "too late", func(s *site) {
		honest := s.net.Handlers
		s.net.Handlers = nil
		s.interrupt()
		synctest.Wait() // for the calls that were abandoned
		s.net.Handlers = honest
		for range s.Policy.Lifetime {
			s.issuer.RunBatch(s.Context(), 0)
		}
		s.issue()
		s.wantSaid("too old to resume")
	})
	simulate(t, "not, if it is doomed", func(s *site) {
		time.AfterFunc(time.Second, func() { s.issuer.Judge(0, "", s.issuer.Pending()...) })
		s.interrupt()
		s.wantSaid("add --new")
		s.New = true
		s.issue()
	})
	simulate(t, "with other names", func(s *site) {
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
	for cause, spoil := range map[string]func(*site){
		"no names":           func(s *site) { s.Names = nil },
		"not a DNS name":     func(s *site) { s.Names = []string{"../a.test"} },
		"use --dns-hook":     func(s *site) { s.Names = []string{"a.test", "*.a.test"} },
		"no operator 8":      func(s *site) { s.Operator = 8 },
		"does not verify":    func(s *site) { s.CSR = s.file(damaged) },
		"IP address":         func(s *site) { s.CSR = s.file(csr(x509.CertificateRequest{IPAddresses: []net.IP{net.IPv6loopback}})) },
		"no such file":       func(s *site) { s.Key = filepath.Join(s.root, "absent") },
		"two different keys": func(s *site) { s.Key, s.Account = s.file(key), s.file(key) },
		"web root":           func(s *site) { s.Solver = client.WebRoot(filepath.Join(s.root, "absent")) },
		"rejectedIdentifier": func(s *site) { s.Names = []string{"a.internal"} },
	} {
		simulate(t, "case", func(s *site) {
			spoil(s)
			if _, err := Run(s.Context(), s.Job); err == nil || !strings.Contains(err.Error(), cause) {
				s.Errorf("got %v, want %q", err, cause)
			}
		})
	}
}

func TestProgressSaysEachThingOnce(t *testing.T) {
	simulate(t, "verdicts", func(s *site) {
		p := newProgress(s.Policy, &s.said)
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
	seed.Receipt = must(issuer.Submit(f.Context(), reqs))[0]
	f.Add(must(json.Marshal(seed)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parsePending(data); err == nil && !bytes.Equal(p.request.Append(nil), p.Request) {
			t.Error("the request changed in parsing")
		}
	})
}

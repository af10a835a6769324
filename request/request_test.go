package request_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func seededKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func spki(key crypto.Signer) []byte { return must(x509.MarshalPKIXPublicKey(key.Public())) }

func accounts() map[string]crypto.Signer {
	return map[string]crypto.Signer{
		"Ed25519": seededKey(1),
		"P-256":   must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		"P-384":   must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)),
		"RSA":     must(rsa.GenerateKey(rand.Reader, 2048)),
	}
}

// signed returns count requests under one signature.
func signed(t testing.TB, p *policy.Policy, account crypto.Signer, count int) []*request.Request {
	t.Helper()
	reqs, key := make([]*request.Request, count), spki(seededKey(2))
	for i := range reqs {
		name := fmt.Sprintf("site%d.test", i)
		reqs[i] = &request.Request{Batch: 7, Method: request.HTTP01, Key: key, Names: []string{name, "www." + name}, Salt: []byte("salt")}
	}
	if err := request.Sign(p, account, reqs...); err != nil {
		t.Fatal(err)
	}
	return reqs
}

func TestSignedRequestsVerifyAfterTravelling(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	verifier := request.NewVerifier(p)
	for name, account := range accounts() {
		for _, count := range []int{1, 2, 5, 64} {
			for _, sent := range signed(t, p, account, count) {
				got, err := request.Parse(sent.Append(nil))
				if err != nil || !reflect.DeepEqual(got, sent) {
					t.Fatalf("%s: parsed %+v, %v; want %+v", name, got, err, sent)
				}
				if err := verifier.Verify(got, got.ID(p)); err != nil {
					t.Errorf("%s, one of %d: %v", name, count, err)
				}
			}
		}
	}
}

// The verifier has just seen the good request each time, so this also shows
// that its memory lets nothing else through.
func TestEveryBitIsCovered(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	good := signed(t, p, seededKey(1), 5)[2]
	verifier, encoded := request.NewVerifier(p), good.Append(nil)
	for bit := range 8 * len(encoded) {
		if err := verifier.Verify(good, good.ID(p)); err != nil {
			t.Fatal(err)
		}
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		if r, err := request.Parse(changed); err == nil && verifier.Verify(r, r.ID(p)) == nil {
			t.Errorf("the request verifies with bit %d flipped", bit)
		}
	}
}

func TestRequestIsBoundToItsPolicy(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	other, _ := policytest.New(policy.Policy{CAID: "32473.2"}, 7)
	r := signed(t, p, seededKey(1), 1)[0]
	if request.NewVerifier(other).Verify(r, r.ID(other)) == nil {
		t.Error("the request verifies for another consortium")
	}
}

func TestWhatTheIDsCover(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	r := signed(t, p, seededKey(1), 1)[0]
	if got := r.ID(p).Batch(); got != r.Batch {
		t.Errorf("the ID is for batch %d, want %d", got, r.Batch)
	}
	unsigned, rekeyed := *r, *r
	unsigned.Proof, rekeyed.Key = nil, spki(seededKey(3))
	if unsigned.ID(p) != r.ID(p) {
		t.Error("the ID covers the proof")
	}
	if rekeyed.OrderID(p) != r.OrderID(p) || rekeyed.ID(p) == r.ID(p) {
		t.Error("the subject key must change the ID, and not the order ID")
	}
}

func TestCheckNamesTheCause(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for want, spoil := range map[string]func(*request.Request){
		"too large":    func(r *request.Request) { r.Batch = 1 << 32 },
		"method 9":     func(r *request.Request) { r.Method = 9 },
		"account key":  func(r *request.Request) { r.Account = nil },
		"subject key":  func(r *request.Request) { r.Key = make([]byte, request.MaxKeySize+1) },
		"key":          func(r *request.Request) { r.Key = []byte("not DER") },
		"salt":         func(r *request.Request) { r.Salt = make([]byte, request.MaxSaltSize+1) },
		"proof":        func(r *request.Request) { r.Proof = make([]byte, request.MaxProofSize+1) },
		"0 names":      func(r *request.Request) { r.Names = nil },
		"101 names":    func(r *request.Request) { r.Names = make([]string, 101) },
		"254 bytes":    func(r *request.Request) { r.Names = []string{strings.Repeat("a", 254)} },
		"repeated":     func(r *request.Request) { r.Names[1] = r.Names[0] },
		"out of order": func(r *request.Request) { slices.Reverse(r.Names) },
	} {
		r := signed(t, p, seededKey(1), 1)[0]
		spoil(r)
		if err := r.Check(); err == nil || !strings.Contains(strings.ToLower(err.Error()), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestSignRefusesUnfitAccounts(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	r := signed(t, p, seededKey(1), 1)[0]
	if request.Sign(p, seededKey(9), r) == nil {
		t.Error("signed for another account")
	}
	for _, key := range []crypto.Signer{must(rsa.GenerateKey(rand.Reader, 1024)), must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))} {
		r.Account = nil
		if request.Sign(p, key, r) == nil {
			t.Errorf("signed with an unfit %T", key)
		}
		if _, err := request.Thumbprint(spki(key)); err == nil {
			t.Errorf("an unfit %T has a thumbprint", key)
		}
	}
}

func TestThumbprintAgreesWithJOSE(t *testing.T) {
	for name, account := range accounts() {
		jwk := jose.JSONWebKey{Key: account.Public()}
		want := base64.RawURLEncoding.EncodeToString(must(jwk.Thumbprint(crypto.SHA256)))
		if got, err := request.Thumbprint(spki(account)); got != want {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for _, account := range accounts() {
		f.Add(signed(f, p, account, 3)[1].Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := request.Parse(b)
		if err != nil {
			return
		}
		if !bytes.Equal(r.Append(nil), b) || r.Size() != len(b) {
			t.Error("a request has two encodings")
		}
		if _, err := mtc.AppendSubject(nil, r.Key, r.Names); err != nil {
			t.Errorf("a request that parses has no entry: %v", err)
		}
		if request.NewVerifier(p).Verify(r, r.ID(p)) == nil {
			if _, err := request.Thumbprint(r.Account); err != nil {
				t.Errorf("an account that can sign has no thumbprint: %v", err)
			}
		}
	})
}

// BenchmarkAccept is what each operator spends on a request before validating it.
func BenchmarkAccept(b *testing.B) {
	p, _ := policytest.New(policy.Policy{}, 7)
	account := accounts()["P-256"]
	var single []*request.Request
	for range 2 {
		single = append(single, signed(b, p, account, 1)...)
	}
	var dealt []*request.Request // two calls' requests, as a line gives them turns
	for calls, i := [][]*request.Request{signed(b, p, account, 50), signed(b, p, account, 50)}, 0; i < 100; i++ {
		dealt = append(dealt, calls[i%2][i/2])
	}
	for name, reqs := range map[string][]*request.Request{"single": single, "bulk": signed(b, p, account, 1000), "dealt": dealt} {
		b.Run(name, func(b *testing.B) {
			var encoded [][]byte
			for _, r := range reqs {
				encoded = append(encoded, r.Append(nil))
			}
			verifier := request.NewVerifier(p)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				r := must(request.Parse(encoded[i%len(encoded)]))
				if err := verifier.Verify(r, r.ID(p)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

package population

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

const mixed = `
seed = 7
class = [
  { behavior = "not-found", share = 0.2, expect = "rejected", to_random = 3 },
  { behavior = "cname", share = 0.1, expect = "issued" },
]
[load]
sizes = [8000, 0, 1]
burst = [{ size = 400, at = "-1s", over = "1s", batches = [0] }]
names = { 1 = 5, 2 = 4, 100 = 0.1 }
methods = { http-01 = 1, dns-01 = 1 }
keys = { p256 = 4, p384 = 1, ed25519 = 1, rsa2048 = 1, ml-dsa-44 = 1 }
wildcards = 0.5
providers = 0.5
shared_domains = 0.5
hosts = { count = 100, skew = 1 }
`

func newPopulation(t *testing.T) *Population {
	s, err := scenario.Parse([]byte(mixed))
	if err != nil {
		t.Fatal(err)
	}
	p, _ := policytest.New(policy.Policy{Period: 5 * time.Second}, 7)
	pop, err := New(s, p)
	if err != nil {
		t.Fatal(err)
	}
	return pop
}

func TestBatchesHaveExactlyTheirGoodRequests(t *testing.T) {
	pop := newPopulation(t)
	for batch, want := range []int{8400, 0, 1} {
		good := 0
		for index := range pop.Count(batch) {
			s := pop.Site(NewSerial(batch, index))
			if s.Class.Expect == scenario.Issued {
				good++
			} else if s.Audience.Len() != 3 {
				t.Fatalf("%s lies to %v, want three operators", s.Base(), s.Audience)
			}
			if open := pop.Policy().OpenBatch(s.Due.Add(time.Nanosecond)); open != uint64(batch) {
				t.Fatalf("%s of batch %d is due in batch %d", s.Base(), batch, open)
			}
		}
		if good != want {
			t.Errorf("batch %d has %d good requests, want %d", batch, good, want)
		}
	}
}

func TestLoadIsSkewed(t *testing.T) {
	pop, busiest := newPopulation(t), 0.0
	for index := range pop.Count(0) {
		if pop.Site(NewSerial(0, index)).Host == 0 {
			busiest += 1 / float64(pop.Count(0))
		}
	}
	if want := math.Log(2) / math.Log(101); math.Abs(busiest-want) > 0.02 {
		t.Errorf("the busiest of 100 hosts has a share of %.3f, want about %.3f", busiest, want)
	}
}

func TestEveryNameLeadsBackToItsSite(t *testing.T) {
	pop := newPopulation(t)
	for index := range 2000 {
		s := pop.Site(NewSerial(0, index))
		for position := range s.Names {
			name, wildcard := strings.CutPrefix(s.Name(position), "*.")
			found, at, prefix, ok := pop.Lookup("_acme-challenge." + name)
			if !ok || found.Serial != s.Serial || prefix != "_acme-challenge" || at != position && !wildcard {
				t.Fatalf("%s: found site %d, position %d, prefix %q, %v", name, found.Serial, at, prefix, ok)
			}
		}
		if _, _, _, ok := pop.Lookup("x" + s.Base()); ok {
			t.Fatalf("x%s was taken for a site", s.Base())
		}
		if _, parent, _ := strings.Cut(s.Base(), "."); pop.IsDomain(parent) == (parent == Suffix) {
			t.Fatalf("IsDomain(%q) is wrong", parent)
		}
	}
}

// The load and the observers are separate processes that must agree.
func TestRequestsAreAcceptableDistinctAndRepeatable(t *testing.T) {
	pop, other := newPopulation(t), newPopulation(t)
	keys, otherKeys := pop.SubjectKeys(), other.SubjectKeys()
	seen, rules := make(map[string]bool), validate.DefaultRules(pop.Policy())
	for index := range 300 {
		s, again := pop.Site(NewSerial(0, index)), other.Site(NewSerial(0, index))
		r, repeat := pop.Request(&s), other.Request(&again)
		r.Key, repeat.Key = keys.SPKI(&s), otherKeys.SPKI(&again)
		if !bytes.Equal(r.Append(nil), repeat.Append(nil)) || seen[string(r.Key)] {
			t.Fatalf("the request of %s differs between populations, or repeats a key", s.Base())
		}
		seen[string(r.Key)] = true
		if verdict := rules.Screen(r); !verdict.Yes() {
			t.Fatalf("%s: %+v", s.Base(), verdict)
		}
	}
}

func TestShardText(t *testing.T) {
	var s Shard
	if err := s.UnmarshalText([]byte("2/3")); err != nil || s != (Shard{1, 3}) {
		t.Errorf("2/3 gives %+v, %v", s, err)
	}
	for _, text := range []string{"", "0/3", "4/3", "1", "1/2/3", "-1/-1"} {
		if s.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func BenchmarkRSASignature(b *testing.B) {
	key, digest := new(Population).drawPrimes().accountKey(1), sha256.Sum256(nil)
	for b.Loop() {
		_, _ = key.Sign(nil, digest[:], crypto.SHA256)
	}
}

func TestRSAKeysSignAndHaveAllTheirBits(t *testing.T) {
	pools := newPopulation(t).primes()
	for n := range 200 {
		key, digest := pools.subjectKey(n*10_007), sha256.Sum256([]byte{byte(n)})
		signature, err := key.Sign(nil, digest[:], crypto.SHA256)
		if err != nil || key.public.N.BitLen() != rsaBits || rsa.VerifyPKCS1v15(&key.public, crypto.SHA256, digest[:], signature) != nil {
			t.Fatalf("key %d has %d bits, and its signature is bad (%v)", n, key.public.N.BitLen(), err)
		}
	}
}

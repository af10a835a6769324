package operator

import (
	"crypto/ed25519"
	"crypto/x509"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestOnlyTheOwnersOwnRequestsAreProven(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	account := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, spoil := range map[string]func(*request.Request){
		"":              func(*request.Request) {},
		"another name":  func(r *request.Request) { r.Names = []string{"other.test"} },
		"a bit flipped": func(r *request.Request) { r.Proof[len(r.Proof)-1] ^= 1 },
		"as ACME":       func(r *request.Request) { r.Method = request.ACME },
	} {
		r := sealtest.Item(p, 1, 0).Request
		r.Account, _ = x509.MarshalPKIXPublicKey(account.Public())
		if err := request.Sign(p, account, r); err != nil {
			t.Fatal(err)
		}
		o := new(Operator)
		o.proven, _ = lru.New[mtc.Hash, struct{}](provenKept)
		prove := func() error { return o.prove(p, []*request.Request{nil, r}, []request.ID{{}, r.ID(p)}, nil)[1] }
		logtest.Must(t, prove()) // which it remembers
		spoil(r)
		for range 2 { // A bad proof must not be remembered as good.
			if err := prove(); (err == nil) != (name == "") {
				t.Errorf("%q: %v", name, err)
			}
		}
	}
}

func TestDoorRestsOnlyIfItHasNoSlicerToLeave(t *testing.T) {
	o := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for cores, want := range map[int]time.Duration{2: 0, 1: time.Millisecond} {
		runtime.GOMAXPROCS(cores)
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if (screen{o}).Prove(nil, nil, nil); time.Since(began) != want {
				t.Errorf("with %d cores, proofs waited %v", cores, time.Since(began))
			}
		})
	}
}

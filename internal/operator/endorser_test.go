package operator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"golang.org/x/sync/semaphore"
)

// A passingDesk has passed every request.
type passingDesk struct{ asked, synced int }

func (d *passingDesk) Stamp(_ *request.Request, batch uint64) uint64 { return batch }
func (d *passingDesk) Sync() error                                   { d.synced++; return nil }

func (d *passingDesk) Grant(seal.Ref, seal.Item, verdict.Order) request.Verdict {
	return request.Verdict{}
}

func (d *passingDesk) Facts(*policy.Policy, seal.Item) verdict.Facts {
	d.asked++
	return verdict.Facts{Pass: verdict.Yes(time.Now())}
}

func TestAnEndorserChecksTheProofTheRulesAndTheRation(t *testing.T) {
	p, _ := policytest.New(policy.Policy{TestSuffixes: []string{"test"}}, 4)
	o, account := idleOperator(t, p, "127.0.0.1:1", 0), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	item := func(name string) seal.Item {
		r := sealtest.Item(p, 1, 0).Request
		r.Names = []string{name}
		r.Account, _ = x509.MarshalPKIXPublicKey(account.Public())
		logtest.Must(t, request.Sign(p, account, r))
		return seal.Item{Request: r, ID: r.ID(p)}
	}
	good, forged, suffix := item("a.test"), item("b.test"), item("co.uk")
	forged.Request.Proof = good.Request.Proof
	parcel, cores := &seal.Parcel{Ref: seal.Ref{Door: 2}, Items: []seal.Item{good, forged, suffix}}, semaphore.NewWeighted(1)
	e := o.newEndorser(&slicer.Examine{Policy: p, Parcels: []*seal.Parcel{parcel}}, cores).(*endorser)
	var native, orders passingDesk
	e.desks[nativeKind], e.desks[orderKind] = &native, &orders

	if f := e.Facts(p, forged); !f.Proof.Verdict.Final || native.asked > 0 {
		t.Errorf("a forged request has the proof %+v, and its desk was asked %d times", f.Proof, native.asked)
	}
	if f := e.Facts(p, suffix); !f.Proof.Holds() || f.Rules.Holds() {
		t.Errorf("a public suffix has %+v", f)
	}
	if f := e.Facts(p, good); !f.Proof.Holds() || !f.Rules.Holds() || !f.Pass.Holds() || f.Account.Known {
		t.Errorf("with the accounts closed, a good request has %+v", f)
	}
	if v := e.Grant(parcel.Ref, good, verdict.Order{}); !v.Yes() || e.Sync() != nil || native.synced != 1 || orders.synced != 0 {
		t.Errorf("it gets %+v, with %d syncs of its own desk and %d of another", v, native.synced, orders.synced)
	}
	if refuseAccount(t, o.validator.Rules, "any"); e.Facts(p, good).Rules.Holds() {
		t.Error("the refusals are passed by an account that could not be looked up")
	}
	o.rations.Turn(p, 0, 0)
	var v request.Verdict
	for granted := 0; v.Yes(); granted++ {
		if granted*good.Request.Size() > 8<<20 {
			t.Fatal("a full disk takes 8 MiB of requests")
		}
		binary.BigEndian.PutUint64(good.ID[16:], uint64(granted))
		v = e.Grant(parcel.Ref, good, verdict.Order{})
	}
	if v.Final {
		t.Errorf("the request is blamed: %+v", v)
	}
}

// Anyone who has a key can make an ACME account with it, and deactivate that.
func TestOnlyAnAccountsOwnRevocationsEndWithIt(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	o, cores := idleOperator(t, p, "127.0.0.1:1", 0), semaphore.NewWeighted(1)
	secret, sweeps := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, c := range map[string]struct {
		signer         ed25519.PrivateKey
		byKey, ignored bool
	}{"an account": {secret, false, false}, "its key": {secret, true, true}, "a sweep": {sweeps, false, true}} {
		r := sealtest.Revocation(p, 1, 0, 256, false).Request
		r.Method = request.Signature
		if r.Account, _ = x509.MarshalPKIXPublicKey(c.signer.Public()); c.byKey {
			r.Key = r.Account
		}
		logtest.Must(t, request.Sign(p, c.signer, r))
		parcel := &seal.Parcel{Items: []seal.Item{{Request: r, ID: r.ID(p)}}}
		f := o.newEndorser(&slicer.Examine{Policy: p, Parcels: []*seal.Parcel{parcel}}, cores).Facts(p, parcel.Items[0])
		if !f.Proof.Holds() || f.Account.Holds() != c.ignored {
			t.Errorf("with no account confirmed, a revocation by %s has the proof %+v and the account %+v", name, f.Proof, f.Account)
		}
	}
}

// Any other door could cite an authorization that its owner has deactivated.
func TestOnlyAnOrdersOwnDoorMayCiteItInARevocation(t *testing.T) {
	o := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	logtest.Must(t, o.openACME())
	t.Cleanup(o.acme.Orders.Store.Close)
	var cited *order.Order
	o.acme.Orders.Look(func(m *order.Machine) {
		cited = m.Draft(&account.Account{}, []string{"a.test"}, order.Wishes{}, order.Random{})
	})
	logtest.Must(t, o.acme.Orders.Store.Commit([]*order.Order{cited}, nil))
	r := &request.Request{Method: request.ACME, Names: cited.Names, Proof: []byte(`{}`), Revocation: &request.Revocation{List: new(revocation.List)}}
	logtest.Must(t, order.CiteOrders(r, []mtc.Hash{cited.ID}))
	for door, refused := range map[int]bool{1: false, 2: true} {
		got := o.newEndorser(nil, nil).Grant(seal.Ref{Door: door}, seal.Item{Request: r}, verdict.Order{})
		if strings.Contains(got.Detail, "own orders") != refused {
			t.Errorf("door %d gets %+v", door, got)
		}
	}
}

package ration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func lastLabel(name string) string { return name[strings.LastIndexByte(name, '.')+1:] }

func revoking(payer, name string, method request.Method) Claim {
	c := ClaimOf(&request.Request{Method: method, Names: []string{name}, Revocation: (&api.Origin{Indexes: []uint64{1 << 28}}).Revocation()})
	c.Payer = payer
	return c
}

// spend adds a claim until it is refused, and returns the bytes of lists that it has had.
func (g *Clients) spend(c Claim) (entries int) {
	for ; g.lists(c); entries += c.Entries {
		g.Charge(c)
	}
	return entries
}

func TestOwnersCannotKeepOthersFromTheList(t *testing.T) {
	for name, c := range map[string]struct {
		count   int
		hostile func(i int) Claim
	}{
		"any number of addresses": {20_000, func(i int) Claim { return revoking(fmt.Sprint(i), "a.evil", request.Signature) }},
		"any number of domains":   {20_000, func(i int) Claim { return revoking("there", fmt.Sprint("a.", i), request.Signature) }},
		"4,000 of each":           {4_000, func(i int) Claim { return revoking(fmt.Sprint(i), fmt.Sprint("a.", i), request.Signature) }},
		"a name under its own":    {4_000, func(i int) Claim { return revoking(fmt.Sprint(i), "evil.bank", request.Signature) }},
		"its name, with no proof": {20_000, func(i int) Claim { return revoking(fmt.Sprint(i), "www.bank", request.DNS01) }},
	} {
		g, ledger, total := NewClients(lastLabel), newDisk(100*gb), 0
		for i := range c.count {
			total += g.spend(c.hostile(i))
		}
		own := g.spend(revoking("here", "www.bank", request.Signature))
		if ledger.next(); own < littleEntries/2 || !ledger.Take(1, Cost{Entries: total + own}) {
			t.Errorf("beside %s, an owner has %d bytes, and the door lets in %d", name, own, total+own)
		}
	}
}

func TestWhatIsRefundedTakesNoRoom(t *testing.T) {
	g, c := NewClients(lastLabel), revoking("here", "a.test", request.Signature)
	g.Charge(c)()
	if got, want := g.spend(c), NewClients(lastLabel).spend(c); got != want {
		t.Errorf("there is room for %d bytes of %d", got, want)
	}
}

func TestWhateverIsEndorsedFitsTheList(t *testing.T) {
	taken := func(door int) (size int) {
		d := newDisk(100 * gb)
		d.next()
		for _, c := range []Cost{{Keys: 64}, {Entries: 64}} {
			for size < revocation.MaxSize && d.Take(door, c) {
				size += c.Entries + 2*c.Keys // A key is listed with its negation.
			}
		}
		return size
	}
	// Five honest doors, and two liars who give each of five operators other parcels to endorse.
	most := (5 + 2*5) * taken(1)
	if most > revocation.MaxSize/2 || most+request.MaxDecisionSize > revocation.MaxSize { // The other half is the operators' reserve.
		t.Errorf("owners can have %d bytes granted, beside the largest decision", most)
	}
}

// An ACME client is charged for its order, and the operators see nothing until its challenges.
func TestOrdersThatHaveYetToRunLeaveLess(t *testing.T) {
	g, left, total := NewClients(lastLabel), Left{Bytes: 100e6}, 0
	g.Left = left
	for range 1000 {
		c := Claim{Cost: Cost{Issues: true}}
		c.Bytes = int(g.bytesFor(c, 0))
		g.Charge(c)
		total += c.Bytes
	}
	if total > left.Bytes {
		t.Errorf("%d bytes are promised of %d", total, left.Bytes)
	}
}

// With two operators out, the busiest door has half of 1,500 certificates a second, and a provider a fifth of those.
// Each claim stands for a hundred, with 2.4 names and a third of the keys ML-DSA.
func TestTheDefaultsLetADoorReplaceEveryCertificateInADay(t *testing.T) {
	const perHour, atDoor, onDisk = 2_700_000 / 100, 100 * 1800, 100 * 1500
	p, _ := policytest.New(policy.Policy{Capacity: policy.DefaultCapacity}, 7)
	ledger, door, spare := Open(nil), NewClients(lastLabel), 300*gb
	for batch := range uint64(24) {
		for i := range perHour {
			if i%100 == 0 {
				ledger.Turn(p, batch, spare)
			}
			door.Left = Left{Bytes: ledger.Left(1), Spent: ledger.Spent(1)}
			c := Claim{Cost: Cost{Bytes: atDoor, Issues: true}, Payer: fmt.Sprint(i)}
			if i%5 == 0 {
				c.Payer, c.Weight = "provider", 1_300_000/5000
			}
			if why, _ := door.Check(p, p.Opening(batch).Add(p.Period/perHour*time.Duration(i)), c); why != "" || !ledger.Take(1, Cost{Bytes: onDisk, Issues: true}) {
				t.Fatalf("in hour %d, %s is refused: %v", batch, c.Payer, why)
			}
			door.Charge(c)
			spare -= 2 * onDisk
		}
		if ledger.RequestsLeft(1) < 100*perHour {
			t.Fatalf("its quota is %d", ledger.RequestsLeft(1))
		}
	}
}

func TestADoorForgetsOnlySmallPayers(t *testing.T) {
	door := NewClients(lastLabel)
	door.Charge(Claim{Cost: Cost{Bytes: 10_000}, Payer: "large"})
	for i := range 3 * mostPayers {
		door.Charge(Claim{Cost: Cost{Bytes: 1000 + i%1000}, Count: 1, Payer: fmt.Sprint(i)})
	}
	if !door.HasRevoked("large") || max(len(door.bytes), len(door.requests)) > mostPayers {
		t.Errorf("it knows %d payers, and the large one: %v", len(door.bytes), door.HasRevoked("large"))
	}
}

func TestAPayersPartDoesNotGrowWithTheCapacity(t *testing.T) {
	door := NewClients(lastLabel)
	door.Left.Bytes = policy.DefaultCapacity << 10 / 3
	for _, issues := range []bool{true, false} {
		if window := door.bytesFor(Claim{Cost: Cost{Issues: issues}}, 0) * 7 * 336; window > 51e9 {
			t.Errorf("one address can store %.0f GB through seven doors", window/1e9)
		}
	}
}

func TestARefundToAForgottenPayerIsNoCredit(t *testing.T) {
	a := NewClients(func(name string) string { return name })
	refund := a.Charge(Claim{Payer: "first", Count: 1, Cost: Cost{Bytes: usual, Issues: true}})
	for n := range mostPayers {
		a.Charge(Claim{Payer: fmt.Sprint(n), Count: 1, Cost: Cost{Bytes: usual, Issues: true}})
	}
	if refund(); a.requests["first"] != 0 || a.bytes[balance{"first", true}] != 0 {
		t.Errorf("it has had %d requests", a.requests["first"])
	}
}

package ration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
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

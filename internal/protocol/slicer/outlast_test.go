package slicer

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Four of the entry's validators have signed. The operators that return first cannot pass the request.
func TestAnAcknowledgedRequestOutlastsAnyOutage(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	r := c.request()
	acknowledged := c.expect(c.op(1).submit(r), 2*time.Second, Included)
	for _, a := range c.actors {
		a.crash()
		a.stalls, a.refuses = nil, request.Refusal(request.CAA, 0, "forbidden")
	}
	c.wait(9 * time.Hour)
	for _, a := range c.actors[2:] {
		a.boot()
	}
	c.wait(time.Minute)
	if w := c.op(7).windows[0]; w == nil || w.Size != acknowledged.Entry.Index+1 || !w.Signers().Has(5) {
		t.Errorf("the entry is at %d, and its window is %+v", acknowledged.Entry.Index, w)
	}
}

// ballast returns the items that take most memory for their bytes: many short names, or many ranges.
func (c *cast) ballast(revokes bool) (items []seal.Item) {
	var ranges []revocation.Range
	for index := range uint64(request.MaxOwnEntries) * 16 {
		ranges = append(ranges, revocation.One(2*index))
	}
	for site := range seal.MaxItems {
		r := c.request()
		for r.Names = nil; len(r.Names) < request.MaxNames; {
			r.Names = append(r.Names, fmt.Sprintf("%02d.%x", len(r.Names), site))
		}
		it := sealtest.Wrap(c.founding, r)
		if revokes {
			it = sealtest.Revocation(c.founding, site, 0, 1, false)
			it.Related = revocation.New(ranges, nil)
		}
		items = append(items, it)
	}
	items[0].Related = nil // so that it gets a yes
	return items
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Parcels that others have endorsed can take as much again.
func TestTwoLiarsTakeBoundedMemory(t *testing.T) {
	for _, revokes := range []bool{false, true} {
		if revokes && testing.Short() {
			break
		}
		c := newCast(t, hourly, 7)
		c.op(6).crash()
		c.op(7).crash()
		seals := slices.Repeat([]*seal.Seal{c.sealAs(7, set(2, 3, 4, 5), sealtest.Wrap(c.founding, c.request()))}, 7*apply.MaxDoorSeals)
		items, before := c.ballast(revokes), liveHeap()
		for liar := 6; liar <= 7; liar++ {
			for serial, sent := uint64(0), 0; sent < Budget*5/4; serial++ {
				parcel := seal.Pack(c.founding, liar, 0, serial, items, sealtest.Signer(c.founding, liar))
				c.forge(liar, 1, message.SliceParcel, parcel)
				body, err := message.ParseSliced(c.founding, frame(message.SliceBody, &apply.Proposal{Rules: seal.CurrentRules, Number: 9 + serial, Time: c.clock, Seals: seals}))
				c.check(err)
				c.op(1).event(func(machine *Machine) { machine.Receive(liar, body) })
				c.settle()
				c.op(1).wal, sent = nil, sent+parcel.Size
			}
		}
		added, unsettled := liveHeap()-before, c.op(1).summary().Unsettled[6]
		if t.Logf("revocations %t: %d MiB", revokes, added>>20); added > 192<<20 || unsettled < Budget-seal.MaxParcelSize {
			t.Errorf("they have added %d MiB, with %d MiB of parcels each", added>>20, unsettled>>20)
		}
	}
}

func TestABusyDoorsFoldedParcelsAreEntered(t *testing.T) {
	c := newCast(t, hourly, 4)
	for range 2 * unfolded / (2 * seal.MaxParcelSize) {
		c.op(1).burst()
	}
	if c.wait(5 * time.Second); int(c.op(2).summary().Entries) != c.sites {
		t.Errorf("%d of %d requests have an entry", c.op(2).summary().Entries, c.sites)
	}
}

func TestASignedSliceIsWholeThoughNoStoreHadIt(t *testing.T) {
	c := newCast(t, hourly, 4)
	for _, a := range c.actors {
		a.stalls = is[*Append]
	}
	r := c.request()
	if c.expect(c.op(1).submit(r), 2*time.Second, Sealed); c.op(2).summary().Published != 1 {
		t.Fatal("the signatures wait for the stores")
	}
	for _, a := range c.actors {
		a.crash()
		a.stalls, a.refuses = nil, notYet("not yet")
	}
	for _, a := range c.actors[1:] {
		a.boot()
	}
	c.op(2).certificate(c.expect(c.op(2).submit(r), 2*time.Second, Complete))
}

package order_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
)

func TestRemindersOfALargeOrderTakeLittleOfALink(t *testing.T) {
	c := castWithCapacity(250_000)
	store, _, err := orderstore.Open(orderstore.Options{Dir: t.TempDir(), Period: c.policy.Period})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	m, o := c.operators[2].machine, c.longOrder(0, 60)
	m.Storage = store
	for name := range o.Names {
		m.Receive(1, order.Renounce{Terms: o.Terms, Name: name})
	}
	var link wire.Writer
	for now := time.Second; now <= time.Minute; now += time.Second {
		m.Tick(c.policy.Opening(o.Batch).Add(now), now)
		ready := m.Ready()
		if err := store.Commit(ready.Orders); err != nil {
			t.Fatal(err)
		}
		for _, s := range ready.Send {
			if s.To == 3 {
				s.Message.Write(&link)
			}
		}
	}
	if rate := len(link) / 60; rate == 0 || rate > 5000 {
		t.Errorf("they take %d bytes a second", rate)
	}
}

// A lying door has told only operator 3.
func TestAPeerPaysNothingForRemindersThatAreNotStored(t *testing.T) {
	c := castWithCapacity(500)
	m, reminder := c.operators[2].machine, order.Renounce{Terms: c.longOrder(0, 60).Terms}
	for range 1000 {
		m.Receive(3, reminder)
	}
	reminder.Terms = c.longOrder(1, 1).Terms
	m.Receive(3, reminder)
	if m.Receive(4, reminder); len(m.Ready().Orders) != 1 {
		t.Error("its word no longer counts")
	}
}

// repeatsAfter reports whether operator 2 repeats a deactivation of door 1 at its first turn, after a flood.
func repeatsAfter(flood func(c *cast, m *order.Machine)) bool {
	c := castWithCapacity(250_000)
	m, o := c.operators[2].machine, c.longOrder(0, 1)
	m.Receive(1, order.Renounce{Terms: o.Terms})
	flood(c, m)
	m.Ready()
	m.Tick(c.policy.Opening(o.Batch), time.Minute)
	return slices.ContainsFunc(m.Ready().Send, func(s order.Addressed) bool {
		r, ok := s.Message.(order.Renounce)
		return ok && r.Terms.Hash(c.policy) == o.ID
	})
}

func floodFrom(peer int) func(*cast, *order.Machine) {
	return func(c *cast, m *order.Machine) {
		for i := range 4096 {
			m.Receive(peer, order.Renounce{Terms: c.longOrder(1+i, 1).Terms})
		}
	}
}

func TestALiarCrowdsOutNoReminder(t *testing.T) {
	if !repeatsAfter(floodFrom(3)) {
		t.Error("the deactivation is no longer repeated")
	}
}

func TestKnownBugAFloodAtItsOwnDoorCrowdsOutAReminder(t *testing.T) {
	var failure error
	if !repeatsAfter(floodFrom(1)) {
		failure = errors.New("the deactivation is no longer repeated")
	}
	knownbug.Shows(t, failure)
}

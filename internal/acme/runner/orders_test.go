package runner

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestPeersAndResultsDoNotQueueBehindClients(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	store, _, err := orderstore.Open(orderstore.Options{Dir: t.TempDir(), Period: p.Period})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	s := &Orders{
		Options: &Options{Policy: p, Now: time.Now}, Store: store,
		machine: order.New(order.Config{Policy: p, Self: 1, Storage: store, Log: new(ordertest.Log), Up: p.Members, Doubted: func() policy.Set { return 0 }, Busy: func() bool { return false }}),
	}
	s.posted.handle, s.clients = s.deliver, newCalls(s.enter)
	s.clients.busy = true // so that every client waits

	sent := make(chan int, 1)
	go func() {
		s.receive(2, []order.Message{order.Mark{}})
		s.post(mtc.Hash{}, func(m *order.Machine) {
			sent <- len(slices.DeleteFunc(m.Ready().Send, func(a order.Addressed) bool { return a.Message != order.Marked{} }))
		})
	}()
	select {
	case answers := <-sent:
		if answers != 1 {
			t.Errorf("the mark got %d answers", answers)
		}
	case <-time.After(time.Minute):
		t.Error("they wait for the clients")
	}
}

func TestAPollIsWokenOnlyByItsOwnName(t *testing.T) {
	s := &Orders{watches: map[mtc.Hash][]watch{}}
	first, second := s.watch(order.AuthzID{Name: 0}), s.watch(order.AuthzID{Name: 1})
	isOver := func(watch context.Context) bool { return watch.Err() != nil }
	for _, states := range [][2]order.State{{order.Processing, order.Processing}, {order.Processing, order.Valid}, {order.Deactivated, order.Valid}} {
		s.endWaits(&order.Ready{Orders: []*order.Order{{Authzs: []order.Authz{{State: states[0]}, {State: states[1]}}}}})
		if isOver(first) != (states[0] != order.Processing) || isOver(second) != (states[1] != order.Processing) {
			t.Errorf("with the names %v, the polls are over: %v, %v", states, isOver(first), isOver(second))
		}
	}
	if len(s.watches) > 0 {
		t.Errorf("left are %v", s.watches)
	}
}

func TestPeersStreamDoesNotWaitForTheOrders(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	store, _, err := orderstore.Open(orderstore.Options{Dir: t.TempDir(), Period: p.Period})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	r := newRunner(nil, &Orders{
		Options: &Options{Policy: p, Now: time.Now}, Store: store,
		machine: order.New(order.Config{Policy: p, Self: 1, Storage: store, Log: new(ordertest.Log)}),
	})
	r.Orders.mu.Lock()
	defer r.Orders.mu.Unlock()
	packet, read := wire.Writer{forOrders}, make(chan struct{})
	order.Marked{}.Write(&packet)
	go func() {
		r.Receive(2, packet)
		close(read)
	}()
	select {
	case <-read:
	case <-time.After(30 * time.Second):
		t.Error("what follows for the accounts waits too")
	}
}

package desk

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// joinCrowded puts so many of an account's orders in line for the host with a queue. Each says its account at its turn.
func (o *office) joinCrowded(account string, count int, turns chan<- string) (leave []func() bool) {
	for range count {
		leave = append(leave, o.Join(line.Owner{Source: account, Account: account}, []string{"crowded"}, request.HTTP01, func(bool) { turns <- account }))
	}
	return leave
}

func TestPlacesThatWaitForAHostCostNothingAndTakeTurnsByAccount(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		o.allow(10)
		turns := make(chan string, 1001)
		o.joinCrowded("provider", 1000, turns)
		time.Sleep(30 * time.Second)
		o.joinCrowded("small", 1, turns)
		time.Sleep(30 * time.Second)
		if located := locked(o, &o.located); located != 1001 || len(turns) > 0 {
			t.Fatalf("1,001 orders were looked up %d times, and %d had turns", located, len(turns))
		}
		set(o, &o.hostRoom, 3)
		time.Sleep(time.Second)
		if len(turns) != 3 {
			t.Fatalf("%d orders had turns, with room for three", len(turns))
		}
		if first := []string{<-turns, <-turns, <-turns}; !slices.Contains(first, "small") {
			t.Errorf("the turns went to %v", first)
		}
	})
}

func TestOrdersThatLeaveTakeNoRoomAtTheirHost(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		o.allow(10)
		leave := o.joinCrowded("a", 100, nil)
		time.Sleep(time.Second)
		for _, leave := range leave {
			leave()
		}
		set(o, &o.hostRoom, 5)
		time.Sleep(time.Second)
		o.mu.Lock()
		defer o.mu.Unlock()
		if room := locked(o, &o.hostRoom); room != 5 || len(o.hosts) > 0 {
			t.Errorf("the host has room for %d of 5, and %d hosts have lines", room, len(o.hosts))
		}
	})
}

func TestAnOverdueOrderWaitsOnWhileItsHostServesOthers(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		set(o, &o.serves, true)
		o.allow(10)
		turns := make(chan string, 1)
		o.joinCrowded("a", 1, turns)
		if time.Sleep(2 * line.Patience); len(turns) > 0 {
			t.Fatal("it jumps its host's queue")
		}
		set(o, &o.serves, false)
		if time.Sleep(2 * line.Span); len(turns) == 0 {
			t.Error("it still waits for a host that serves nobody")
		}
	})
}

func TestNamesAtAHostThatThrottlesTakeNoRoomFromABusyValidator(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		idle := o.roomForChallenges(true)
		for i := range 3000 {
			o.Watch(validate.Challenge{Door: 1, Name: fmt.Sprint(i)})
		}
		if set(o, &o.aside, 3000); o.roomForChallenges(true) != idle {
			t.Errorf("their door has room for %d, and had %d", o.roomForChallenges(true)[1], idle[1])
		}
	})
}

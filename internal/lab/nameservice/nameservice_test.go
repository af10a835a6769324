package nameservice

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func serving(addresses ...string) *Service {
	servers := []Server{{Public: "a core whose workers serve"}}
	for _, address := range addresses {
		servers = append(servers, Server{Shared: address})
	}
	return New(servers)
}

func TestAllAreListedWhileFewerThanThreeOfSevenAreHealthy(t *testing.T) {
	for healthy, want := range map[string]int{"abc": 3, "ab": 7} {
		synctest.Test(t, func(t *testing.T) {
			s := serving(strings.Split("abcdefg", "")...)
			go s.Watch(t.Context(), func(_ context.Context, address string) bool { return strings.Contains(healthy, address) })
			if time.Sleep(time.Minute); len(s.Lookup()) != want {
				t.Errorf("with %s healthy, the answer is %v", healthy, s.Lookup())
			}
		})
	}
}

func TestEachAddressComesFirstInTurn(t *testing.T) {
	s, first := serving("a", "b", "c"), map[string]int{}
	for range 30 {
		first[s.Lookup()[0]]++
	}
	if first["a"] != 10 || first["b"] != 10 || first["c"] != 10 {
		t.Errorf("they came first %v times", first)
	}
}

func TestAnAddressLeavesOnlyAfterItsChecksAndTheTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hung atomic.Value
		hung.Store([]string{"a"})
		s := serving("a", "b")
		go s.Watch(t.Context(), func(ctx context.Context, address string) bool {
			if slices.Contains(hung.Load().([]string), address) {
				<-ctx.Done()
			}
			return ctx.Err() == nil
		})
		const lookups = 1000
		after := func(d time.Duration, least, most int) {
			t.Helper()
			time.Sleep(d)
			listed := 0
			for range lookups {
				if slices.Contains(s.Lookup(), "a") {
					listed++
				}
			}
			if listed < least || listed > most {
				t.Errorf("%d answers have it, want %d to %d", listed, least, most)
			}
		}
		after(checkEvery+checkTimeout-1, lookups, lookups)
		after(TTL/2, lookups/3, lookups*2/3)
		after(TTL/2+2, 0, 0)
		hung.Store([]string{"a", "b"})
		after(time.Minute, lookups, lookups)
		hung.Store([]string{})
		after(time.Minute, lookups, lookups)
	})
}

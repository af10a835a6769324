package client

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneProgramHasOneLaneWhateverItsPath(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	hook, soft, hard, other := filepath.Join(dir, "hook"), filepath.Join(dir, "soft"), filepath.Join(dir, "hard"), filepath.Join(dir, "other")
	if err := errors.Join(os.WriteFile(hook, nil, 0o755), os.WriteFile(other, nil, 0o755), os.Symlink(hook, soft), os.Link(hook, hard)); err != nil {
		t.Fatal(err)
	}
	seen := make(programs)
	for _, path := range []string{hook, soft, hard, "hook", other} {
		if shares := seen.laneOf(DNSHook{Program: path}) == seen.laneOf(&DNSHook{Program: hook}); shares != (path != other) {
			t.Errorf("%s shares the lane: %v", path, shares)
		}
	}
}

// finishing starts orders in sequence, each with calls of the given lengths, and returns when each ends.
func finishing(t *testing.T, orders ...[]time.Duration) []time.Duration {
	ends := make([]time.Duration, len(orders))
	synctest.Test(t, func(t *testing.T) {
		ctx, start := withFloor(t.Context(), time.Minute), time.Now()
		var running sync.WaitGroup
		for i, calls := range orders {
			running.Go(func() {
				ctx, leave := asProgram(ctx, strconv.Itoa(i))
				defer leave()
				for range inTurn(ctx, make([]Challenge, len(calls))) {
					time.Sleep(calls[0])
					calls = calls[1:]
				}
				ends[i] = time.Since(start)
			})
			synctest.Wait()
		}
		running.Wait()
	})
	return ends
}

func TestNoHookRunsBesideALongCall(t *testing.T) {
	if ends := finishing(t, []time.Duration{90 * time.Second}, []time.Duration{time.Second}); ends[1] != 91*time.Second {
		t.Errorf("they ended after %v", ends)
	}
}

func TestAProgramThatHangsDelaysOthersOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := withFloor(t.Context(), time.Minute), time.Now()
		sites := func(program string, each time.Duration) {
			ctx, leave := asProgram(ctx, program)
			defer leave()
			for range 100 {
				for range inTurn(ctx, make([]Challenge, 2)) {
					time.Sleep(each)
				}
			}
		}
		var running sync.WaitGroup
		running.Go(func() { sites("hung", hookTimeout) })
		synctest.Wait()
		if sites("quick", time.Second); time.Since(start) != hookTimeout+200*time.Second {
			t.Errorf("the other's sites took %v", time.Since(start))
		}
		running.Wait()
	})
}

func TestSlowHooksStarveNoOrder(t *testing.T) {
	const call = 45 * time.Second
	slow := func(names int) []time.Duration { return slices.Repeat([]time.Duration{call}, names) }
	if ends := finishing(t, slow(3), slow(3), slow(3)); !slices.Equal(ends, []time.Duration{3 * call, 6 * call, 9 * call}) {
		t.Errorf("slow orders ended after %v", ends)
	}
	if ends := finishing(t, slow(100), make([]time.Duration, 100)); ends[1] > 11*time.Minute {
		t.Errorf("a quick order ended after %v", ends[1])
	}
}

func TestAQuickHookGoesBetweenTheCallsOfSlowOnes(t *testing.T) {
	const call = 45 * time.Second
	slow, quick := slices.Repeat([]time.Duration{call}, 10), []time.Duration{time.Second}
	if ends := finishing(t, slow, quick); ends[1] > 2*time.Minute {
		t.Errorf("a hook that takes a second ended after %v", ends[1])
	}
	// Each slow order has one call, which shows that it is slow. They then end one by one.
	ends := finishing(t, slow, slow, slow, quick)
	if want := []time.Duration{12*call + time.Second, 21*call + time.Second, 30*call + time.Second, 3*call + time.Second}; !slices.Equal(ends, want) {
		t.Errorf("they ended after %v, want %v", ends, want)
	}
}

func TestLongOrdersTakeTurns(t *testing.T) {
	calls := func(n int, each time.Duration) []time.Duration { return slices.Repeat([]time.Duration{each}, n) }
	if ends := finishing(t, calls(100, 45*time.Second), calls(10, 30*time.Second)); ends[1] > 17*time.Minute {
		t.Errorf("beside a longer one, an order ended after %v", ends[1])
	}
	if ends := finishing(t, append(calls(9, 30*time.Second), hookTimeout), calls(10, 30*time.Second)); ends[1] > hookTimeout+10*time.Minute {
		t.Errorf("beside one that hangs, an order ended after %v", ends[1])
	}
}

func TestAStreamOfShortOrdersStarvesNoLongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := withFloor(t.Context(), time.Minute), time.Now()
		order := func(names int, each time.Duration) {
			for range inTurn(ctx, make([]Challenge, names)) {
				time.Sleep(each)
			}
		}
		var running sync.WaitGroup
		running.Go(func() {
			for range 40 {
				order(10, 9*time.Second)
			}
		})
		if order(100, 3*time.Second); time.Since(start) > 15*time.Minute {
			t.Errorf("five minutes of calls took %v", time.Since(start))
		}
		running.Wait()
	})
}

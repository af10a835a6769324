package day

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

const outage = 45 * time.Second

// A fault befalls one operator for the length of an outage.
type fault struct {
	kind string // "paused", "killed" or "cut off"
	from time.Duration
}

// witness runs seven recorders through their faults.
func witness(t *testing.T, faults map[int]fault) (*policy.Policy, Witnesses) {
	p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
	began, dir := time.Now(), t.TempDir()
	suffers := func(number int) string {
		if f := faults[number]; time.Since(began) >= f.from && time.Since(began) < f.from+outage {
			return f.kind
		}
		return ""
	}
	var running sync.WaitGroup
	var spans [8]Span
	for number := range p.Members().All() {
		path := filepath.Join(dir, string(rune('0'+number)))
		runUntil := func(end time.Duration) {
			ctx, cancel := context.WithDeadline(t.Context(), began.Add(end))
			defer cancel()
			r := Open(path, p, time.Now)
			r.Run(ctx, func() api.Health {
				woken := false
				for ; suffers(number) == "paused"; woken = true {
					time.Sleep(time.Second)
				}
				h := api.Health{Operator: number}
				for peer := range (p.Members() &^ policy.Set(0).With(number)).All() {
					h.Peers = append(h.Peers, api.Peer{Operator: peer, Up: !woken && suffers(number)+suffers(peer) == ""})
				}
				return h
			})
			spans[number] = r.report[0]
		}
		running.Go(func() {
			if f := faults[number]; f.kind == "killed" {
				runUntil(f.from)
				time.Sleep(outage)
			}
			runUntil(10 * time.Minute)
		})
	}
	running.Wait()
	all := Witnesses{}
	for number := range p.Members().All() {
		all[number] = spans[number]
	}
	return p, all
}

func TestAnOutageIsToldAsItWas(t *testing.T) {
	for name, c := range map[string]struct {
		kind      string
		operators []int
		apart     time.Duration
		stops     bool
	}{
		"four are paused":         {"paused", []int{4, 5, 6, 7}, 0, true},
		"all are paused":          {"paused", []int{1, 2, 3, 4, 5, 6, 7}, 0, true},
		"three are killed":        {"killed", []int{5, 6, 7}, 0, true},
		"six are killed":          {"killed", []int{2, 3, 4, 5, 6, 7}, 0, true},
		"all are killed":          {"killed", []int{1, 2, 3, 4, 5, 6, 7}, 0, true},
		"all are killed in turns": {"killed", []int{1, 2, 3, 4, 5, 6, 7}, time.Minute, false},
		"one is cut off":          {"cut off", []int{7}, 0, false},
		"four are cut off":        {"cut off", []int{4, 5, 6, 7}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				faults := map[int]fault{}
				for i, number := range c.operators {
					faults[number] = fault{c.kind, 10*time.Second + time.Duration(i)*c.apart}
				}
				p, w := witness(t, faults)
				fits := func(seconds uint32, lasted bool) bool {
					return !lasted && seconds == 0 || lasted && (time.Duration(seconds)*time.Second-outage).Abs() <= lookSeconds*time.Second
				}
				if got := w.Stopped(p); !fits(got, c.stops) {
					t.Errorf("issuance was stopped for %d s", got)
				}
				for number := range p.Members().All() {
					if got := w.Absent(number); !fits(got, slices.Contains(c.operators, number)) {
						t.Errorf("operator %d was absent for %d s", number, got)
					}
				}
			})
		})
	}
}

func TestARejectionOutlastsAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
		path := filepath.Join(t.TempDir(), File)
		r := Open(path, p, time.Now)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { r.Run(ctx, func() api.Health { return api.Health{} }) })
		time.Sleep(10 * time.Second)
		for n := range byte(4) {
			r.Rejected([]byte{31: n})
			synctest.Wait()
		}
		if got := Open(path, p, time.Now).report[0].Rejected; got != 4 {
			saved, _ := os.ReadFile(path)
			t.Errorf("a new process would know of %d, from %s", got, saved)
		}
	})
}

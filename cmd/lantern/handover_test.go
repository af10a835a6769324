package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/amend"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// overdue returns a log with window 0, whose next batches all closed long ago. It saves
// the founding policy.
func overdue(t *testing.T) *logtest.Log {
	t.Chdir(t.TempDir())
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: logtest.WindowLength, Start: start, Period: time.Second}, 1)
	saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal()})
	return l
}

func TestOldKeysAreKeptUntilAWindowFollowsThem(t *testing.T) {
	l := overdue(t)
	logtest.Must(t, errors.Join(policytest.Keys(5, 0).Save("5.key"), policytest.Keys(5, 1).Save("next.key"), policytest.Keys(6, 0).Save("6.key")))
	retired := func(key string, succeeds bool, text string) {
		t.Helper()
		expectRun(t, "amend retired --policy policy.toml --key "+key, succeeds, text)
	}
	old := window.VerifierKey(l.Policy().Operator(6))
	retired("5.key", false, "the newest policy lists them")
	retired("next.key", false, "may yet bring them in")
	l.Amend(policytest.Rotate(5), policytest.Evict(6))
	for range policy.Delay {
		retired("5.key", false, "keep these keys until window 3 is published")
		retired("6.key", false, "keep these keys until window 3 is published")
		expectRun(t, "vkeys --policy policy.toml", true, old)
		l.Append(0, logtest.Everyone)
	}
	retired("5.key", true, "may be destroyed")
	retired("6.key", true, "may be destroyed")
	retired("next.key", false, "the newest policy lists them")
	if keys := expectRun(t, "vkeys --policy policy.toml", true, ""); strings.Contains(string(keys), old) {
		t.Error("vkeys has the key of an operator that has left")
	}
}

func TestOldKeysAreKeptUntilTheyHaveSignedWhatTheyMissed(t *testing.T) {
	for _, expires := range []bool{false, true} {
		t.Run(fmt.Sprint("expires ", expires), func(t *testing.T) { testMissedWindow(t, expires) })
	}
}

func testMissedWindow(t *testing.T, expires bool) {
	l := overdue(t)
	logtest.Must(t, errors.Join(policytest.Keys(5, 0).Save("5.key"), policytest.Keys(6, 0).Save("6.key")))
	const others, retired = policy.Set(0b10011110), "amend retired --policy policy.toml --key "
	l.Amend(policytest.Rotate(5), policytest.Evict(6))
	missed := l.Append(1, others)
	l.Append(0, others)
	expectRun(t, retired+"5.key", false, "have their signature on window 2")
	expectRun(t, retired+"6.key", false, "have their signature on window 2")
	if expires {
		for range logtest.WindowLength - 1 {
			l.Append(0, others)
		}
	} else {
		l.Sign(missed, logtest.Everyone)
	}
	expectRun(t, retired+"5.key", true, "may be destroyed")
	expectRun(t, retired+"6.key", true, "may be destroyed")
}

func TestOldKeysAreKeptUntilThePeersHaveTheirSignatures(t *testing.T) {
	for name, change := range map[string]policytest.Change{"rotation": policytest.Rotate(5), "departure": policytest.Evict(5)} {
		t.Run(name, func(t *testing.T) {
			l := overdue(t)
			var copies [8]atomic.Pointer[logtest.Log] // what each operator serves, if it is up
			var moves []policytest.Change
			for number := 1; number <= 7; number++ {
				url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if served := copies[number].Load(); served != nil {
						served.Handler.ServeHTTP(w, r)
					} else {
						w.WriteHeader(http.StatusBadGateway)
					}
				}))
				moves = append(moves, func(p *policy.Policy) { p.Operators[number-1].URL = url })
			}
			l.Amend(moves...)
			l.Append(0, logtest.Everyone)
			l.Amend(change)
			const others, retired = policy.Set(0b11011110), "amend retired --policy policy.toml --key 5.key"
			late := l.Append(1, others)
			l.Append(0, others)
			saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal()})
			logtest.Must(t, policytest.Keys(5, 0).Save("5.key"))
			without := l.Fork()
			l.Sign(late, logtest.Everyone)
			for number := range others.All() {
				copies[number].Store(without)
			}
			expectRun(t, retired, false, "signature on window 4")
			for _, number := range []int{5, 1, 2} {
				copies[number].Store(l)
				expectRun(t, retired, false, "signature on window 4")
				expectRun(t, retired+" --source "+l.URL, false, "signature on window 4")
			}
			copies[3].Store(l)
			expectRun(t, retired, true, "may be destroyed")
		})
	}
}

func TestFetchDoesNotTakeSilenceForADenial(t *testing.T) {
	t.Chdir(t.TempDir())
	var (
		l       *logtest.Log
		deniers atomic.Int32 // the others are catching up
		moves   []policytest.Change
	)
	l = logtest.New(t, 1)
	for number := 1; number <= 7; number++ {
		url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if number <= int(deniers.Load()) {
				l.Handler.ServeHTTP(w, r)
			} else {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		moves = append(moves, func(p *policy.Policy) { p.Operators[number-1].URL = url })
	}
	saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal()})
	l.Amend(moves...)
	for count, want := range []int{unsureStatus, unsureStatus, unsureStatus, 0} {
		deniers.Store(int32(count))
		var out, said strings.Builder
		root := newRootCommand()
		root.SetArgs(strings.Fields("amend fetch --policy policy.toml"))
		root.SetOut(&out)
		root.SetErr(&said)
		status := 0
		if cmd, err := root.ExecuteContextC(t.Context()); err != nil {
			status = exitStatus(cmd, err)
		}
		if status != want || out.String() != string(l.Policy().Marshal()) {
			t.Errorf("%d operators deny a second amendment: status %d, want %d with the amended file: %s", count, status, want, &said)
		}
	}
}

func TestAnAmendmentExpiresByTheLogAndNotByTheClock(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		t.Run(fmt.Sprint("recorded ", recorded), func(t *testing.T) {
			l := overdue(t)
			p := l.Policy()
			proposal, err := amend.Draft(p, amend.Changes{Capacity: 500}, p.Close(2))
			logtest.Must(t, err)
			for number := 1; number <= 5; number++ {
				_, err := proposal.Sign(policytest.Keys(number, 0))
				logtest.Must(t, err)
			}
			c, err := amend.Reach(p, nil)
			logtest.Must(t, err)
			l.Append(0, logtest.Everyone)
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if _, err := c.Await(ctx, proposal); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("while window 2 is overdue: %v", err)
			}
			want := policy.ErrExpired
			if recorded {
				want = nil
				l.Enact(proposal.Amendment, logtest.Everyone)
			} else {
				l.Append(0, logtest.Everyone)
			}
			if _, err := c.Await(t.Context(), proposal); !errors.Is(err, want) {
				t.Errorf("after window 2: got %v, want %v", err, want)
			}
		})
	}
}

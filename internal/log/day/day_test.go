package day

import (
	"context"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func TestADayIsCountedOnceAndOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
		path := filepath.Join(t.TempDir(), File)
		r, good, bad := Open(path, p, time.Now), []byte{31: 1}, []byte{31: 2}
		for range 2 {
			r.Began(good)
			r.Rejected(bad)
			time.Sleep(2 * time.Second)
		}
		for _, id := range [][]byte{good, good, bad, {31: 3}} {
			r.Issued(id)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var slice uint64
		r.Run(ctx, func() api.Health {
			slice += 3
			return api.Health{Slice: slice, Peers: []api.Peer{{Operator: 2}, {Operator: 3, Up: true}, {Operator: 4, Up: true, Slice: slice - 1}}}
		})
		want := Span{Rejected: 1, Sample: Sample{2}, Stopped: 9, Waits: Waits{8: 1}, Absent: map[int]uint32{2: 9}, Behind: map[int]uint32{3: 6}}
		if r = Open(path, p, time.Now); !reflect.DeepEqual(r.report, Report{0: want}) {
			t.Errorf("got %+v, want %+v", r.report, want)
		}
		time.Sleep(24 * time.Hour)
		if r.Rejected(bad); len(r.report) != 1 || r.report[24].Rejected != 1 {
			t.Errorf("a day later it has %+v", r.report)
		}
	})
}

func TestWithin(t *testing.T) {
	all := []Waits{{4: 60, 20: 1}, {12: 39}, nil}
	for share, want := range map[float64]time.Duration{0.5: 2, 0.99: 8, 1: 32} {
		if got := Within(share, all...); got != want*time.Second {
			t.Errorf("%v of them are within %v", share, got)
		}
	}
}

func TestAnOutageIsRememberedByThoseWhoStayedAndThoseWhoWereDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now().Add(-time.Hour)}, 7)
		path := filepath.Join(t.TempDir(), File)
		runFor := func(d time.Duration, published uint64) Report {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			r := Open(path, p, time.Now)
			r.Run(ctx, func() api.Health {
				return api.Health{Published: published, Peers: []api.Peer{{Operator: 2}, {Operator: 3, Up: true}, {Operator: 4, Up: true}}}
			})
			return r.report
		}
		runFor(100*time.Second, 0)
		time.Sleep(time.Hour)
		if got := runFor(time.Second, 2); got[1].Down != 3500 || got[2].Down != 100 || got[1].Stopped != 99 {
			t.Errorf("after an hour's stop it has %+v", got)
		}
		time.Sleep(48 * time.Hour)
		got := runFor(time.Second, 50)
		if want := (Span{HeldUp: map[uint64]policy.Set{0: policy.Set(0).With(2)}}); !reflect.DeepEqual(got[1], want) || len(got) != Spans+1 {
			t.Errorf("two days later it has %d spans, and the first is %+v", len(got), got[1])
		}
	})
}

func TestARequestThatSeveralDoorsRejectCountsOnce(t *testing.T) {
	for _, requests := range []uint64{4, 5000} {
		doors := Witnesses{}
		for n := range requests {
			for _, door := range []uint64{n % 7, (n + 1) % 7, (n + 3) % 7} {
				s := doors[int(door)]
				doors[int(door)] = Span{Rejected: s.Rejected + 1, Sample: s.Sample.with(uint32(n * 2654435761))}
			}
		}
		if got := doors.Rejected(); got != requests {
			t.Errorf("%d count as %d", requests, got)
		}
	}
}

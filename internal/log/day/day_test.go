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
		want := Span{Rejected: 1, Waits: Waits{8: 1}, Absent: map[int]uint32{2: 9}, Behind: map[int]uint32{3: 6}}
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

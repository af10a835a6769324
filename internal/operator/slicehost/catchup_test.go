package slicehost_test

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
)

// BenchmarkCatchUp has one core miss the entries of ten minutes at 1,500 a second, which the others
// issue as fast as they can. It then times its return under that load. Links have no delay.
func BenchmarkCatchUp(b *testing.B) {
	const rate, call, away = 1500, 250, operators
	c := newCluster(b, time.Hour)
	_, err := c.certify(1, c.up(), sealtest.Item(c.policy, 0, 0).Request)
	logtest.Must(b, err)
	c.stop(away)
	var calls errgroup.Group
	var sites atomic.Int64
	calls.SetLimit(240)
	issue, passers := func(count int, certify func(int, []*request.Request) error) {
		for i := range count / call {
			calls.Go(func() error {
				requests := make([]*request.Request, call)
				for j := range requests {
					requests[j] = sealtest.Item(c.policy, int(sites.Add(1)), 0).Request
				}
				return certify(1+i%(operators-1), requests)
			})
		}
	}, c.up()
	var longest atomic.Int64
	certify := func(door int, requests []*request.Request) error {
		asked := time.Now()
		_, err := c.certify(door, passers, requests...)
		longest.Store(max(longest.Load(), int64(time.Since(asked))))
		return err
	}
	issue(600*rate, certify)
	logtest.Must(b, calls.Wait())
	longest.Store(0)
	began := time.Now()
	c.start(away)
	for behind := true; behind; behind = c.node(away).View().Stored+2 < c.node(1).View().Stored {
		issue(rate, certify)
		time.Sleep(time.Second)
	}
	b.ReportMetric(time.Since(began).Seconds(), "catch-up-s")
	logtest.Must(b, calls.Wait())
	b.ReportMetric(time.Duration(longest.Load()).Seconds(), "longest-wait-s")
}

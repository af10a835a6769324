//go:build drill

package client_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// These benchmarks run against real operators. Give them -benchtime 1x.

var owners = flag.Int("owners", 20_000, "certificates in BenchmarkAllOwnersAsk")

const callers = 256

func check(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

func pooled() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}}
}

// goodRequests returns requests that the lab's DNS will validate.
func goodRequests(b *testing.B, lab *rig.Rig, c *client.Client, count int) []*request.Request {
	account, key := issuertest.NewKey(), issuertest.SPKI(issuertest.NewKey())
	reqs := make([]*request.Request, count)
	for i, name := range names(count) {
		r, err := c.NewRequest(account.Public(), key, request.DNS01, "owner-"+name)
		check(b, err)
		challenges, err := client.Challenges(lab.Policy, r)
		check(b, err)
		check(b, lab.Sites.AddRecord(fmt.Sprintf("_acme-challenge.%s TXT %q", r.Names[0], request.TXTValue(challenges[0].KeyAuthorization))))
		check(b, request.Sign(lab.Policy, account, r))
		reqs[i] = r
	}
	return reqs
}

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for unit, at := range map[string]int{"p50-ms": len(times) / 2, "p99-ms": len(times) * 99 / 100, "max-ms": len(times) - 1} {
		b.ReportMetric(times[at].Seconds()*1000, unit)
	}
}

// Owners who do not share a client all try operator 1 first, 200 a second for
// six seconds. After two, it fails. The operators are 200 ms apart.
func BenchmarkFrontDoorDies(b *testing.B) {
	for _, action := range []scenario.Action{scenario.Kill, scenario.Pause} {
		b.Run(string(action), func(b *testing.B) {
			lab := labtest.Start(b, labtest.Options{Scenario: "[consortium]\nperiod = '30s'\n[network]\nround_trip = '200ms'\n"})
			options := client.Options{HTTP: pooled()}
			reqs := goodRequests(b, lab, client.New(lab.Policy, options), 1200)
			times, tick := make([]time.Duration, len(reqs)), time.Tick(5*time.Millisecond)
			var group errgroup.Group
			for i, r := range reqs {
				if <-tick; i == len(reqs)/3 {
					_, err := lab.Strike(scenario.Event{Action: action, Operators: []int{1}})
					check(b, err)
				}
				group.Go(func() error {
					defer func(start time.Time) { times[i] = time.Since(start) }(time.Now())
					return client.New(lab.Policy, options).Submit(b.Context(), 1, r)[0].Err
				})
			}
			check(b, group.Wait())
			reportTimes(b, times)
			lab.Operator(1).Kill()
		})
	}
}

// The time of one operation is that in which every owner has a certificate.
func BenchmarkAllOwnersAsk(b *testing.B) {
	period := max(10, *owners/4000)
	lab := labtest.Start(b, labtest.Options{Scenario: fmt.Sprintf("[consortium]\nperiod = '%ds'\ncores = 3\n", period)})
	c := client.New(lab.Policy, client.Options{HTTP: pooled()})
	reqs := goodRequests(b, lab, c, *owners)
	for i, chunk := range slices.Collect(slices.Chunk(reqs, 10_000)) {
		for _, ack := range c.Submit(b.Context(), 1+i%7, chunk...) {
			check(b, ack.Err)
		}
	}
	waitForAll := func(b *testing.B) {
		for _, outcome := range c.Wait(b.Context(), reqs...) {
			check(b, outcome.Err)
		}
	}
	waitForAll(b)
	rand.Shuffle(len(reqs), func(i, j int) { reqs[i], reqs[j] = reqs[j], reqs[i] })

	b.Run("one call each", func(b *testing.B) {
		for b.Loop() {
			times, err := askOneByOne(b.Context(), lab, reqs)
			check(b, err)
			reportTimes(b, times)
		}
	})
	b.Run("in bulk, verified", func(b *testing.B) {
		for b.Loop() {
			waitForAll(b)
		}
	})
}

func askOneByOne(ctx context.Context, lab *rig.Rig, reqs []*request.Request) ([]time.Duration, error) {
	times, urls, httpClient := make([]time.Duration, len(reqs)), lab.URLs(), pooled()
	var group errgroup.Group
	group.SetLimit(callers)
	for i, r := range reqs {
		group.Go(func() error {
			start := time.Now()
			status, err := client.NewOperator(urls[i%len(urls)], httpClient).Status(ctx, r.ID(lab.Policy), time.Second)
			if times[i] = time.Since(start); err == nil && status.Certificate == nil {
				return fmt.Errorf("no certificate for %s", r.Names[0])
			}
			return err
		})
	}
	return times, group.Wait()
}

package slicehost_test

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
)

// BenchmarkRestart opens a slicer's stores at their fullest: after 3,100 ACME orders a second, just before the fifth snapshot lets the write-ahead
// log be pruned. Keys and proofs have the sizes of scenarios/reissue.toml. A stop writes nothing, so it is as good as a crash. It needs 9 GB of disk.
func BenchmarkRestart(b *testing.B) {
	const slices, rate, up = 156, 3100, 5
	c := newCluster(b, time.Hour)
	c.stop(6)
	c.stop(7)
	var calls errgroup.Group
	for call, began := 0, time.Now(); c.node(1).View().Stored < slices-2; call++ {
		time.Sleep(time.Until(began.Add(time.Duration(call) * time.Second / up)))
		calls.Go(func() error {
			requests := make([]*request.Request, rate/up)
			for i := range requests {
				r := sealtest.Item(c.policy, call*rate+i, 0).Request
				r.Method, r.Salt, r.Account, r.Proof = request.ACME, random(57), random(190), random(1700)
				if i%5 < 2 {
					r.Key = append([]byte("\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"), random(1312)...) // ML-DSA-44
				}
				requests[i] = r
			}
			_, err := c.ask(1+call%up, c.policy.Members(), requests...)
			return err
		})
	}
	logtest.Must(b, calls.Wait())
	for number := range c.up().All() {
		c.stop(number)
	}
	for b.Loop() {
		c.start(1)
		c.stop(1)
	}
}

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

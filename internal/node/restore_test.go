package node

import (
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/internal/policytest"
	"github.com/lantern-trust/lantern/internal/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// BenchmarkOpen restarts on the parcels of two full batches, in the page cache.
func BenchmarkOpen(b *testing.B) {
	const parcels = 2 * 250_000 / lane.MaxParcelRequests
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	p, keys := policytest.New(policy.Policy{}, 7)
	key, err := x509.MarshalPKIXPublicKey(keys[0].Peer.Public())
	must(err)
	disk := wal.Dir(b.TempDir())
	var entries []wal.Entry
	for i := range parcels {
		requests := make([]*request.Request, lane.MaxParcelRequests)
		for j := range requests {
			names := []string{fmt.Sprintf("site-%d-%d.test", i, j)}
			requests[j] = &request.Request{Method: request.HTTP01, Account: key, Key: key, Names: names, Salt: make([]byte, 16), Proof: make([]byte, 80)}
		}
		body, _ := lane.Pack(1, 0, p.Start, requests)
		parcel, _, err := lane.ParseParcel(p, body)
		must(err)
		entries = append(entries, wal.Entry{Key: parcel.Name, Data: message.Join(message.Parcel, body)})
	}
	log, err := wal.Open(disk, nil)
	must(err)
	must(errors.Join(log.Stage(entries), log.Close()))

	c := Config{Policy: p, Self: 1, Keys: message.NewKeyring(p, 1, keys[0]), Boot: 1, Log: slog.New(slog.DiscardHandler)}
	for b.Loop() {
		n, log, err := Open(c, disk, p.Start)
		must(err)
		must(log.Close())
		if len(n.parcels) != parcels {
			b.Fatalf("restored %d parcels of %d", len(n.parcels), parcels)
		}
	}
}

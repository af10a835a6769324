package slicehost

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/policy"
)

// Nearly every look-up is for a key that has not ended, and each request costs each operator one.
func BenchmarkAMillionEndings(b *testing.B) {
	const count, each = 1_000_000, 10_000
	thumbprint := func(n int) string {
		hash := sha256.Sum256(fmt.Append(nil, n))
		return base64.RawURLEncoding.EncodeToString(hash[:])
	}
	p, _ := policytest.New(policy.Policy{}, 7)
	db, err := kv.Open(nil, b.TempDir(), nil)
	logtest.Must(b, err)
	defer db.Close()
	l, err := ending.Open(p, endingStore{db})
	logtest.Must(b, err)
	for page := (ending.Page{}); page.Before.Count < count; page = (ending.Page{Before: page.Before.With(p, page.Records...)}) {
		for n := range each {
			id := thumbprint(int(page.Before.Count) + n)
			page.Records = append(page.Records, ending.Unsigned(id, id).Record(1))
		}
		logtest.Must(b, l.Append(page))
	}
	for name, first := range map[string]int{"ended": 0, "in use": count} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				if e, err := l.At(count).Ended(thumbprint(first + n*7919%count)); err != nil || (e != nil) != (first == 0) {
					b.Fatal(e, err)
				}
			}
		})
	}
}

package accountstore

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

func made(first, count int) (records []account.Record) {
	for n := range count {
		sum := sha256.Sum256(number(uint64(first + n)))
		records = append(records, account.Record{ID: base64.RawURLEncoding.EncodeToString(sum[:]), Key: make([]byte, 91)})
	}
	return records
}

// BenchmarkNewAccount is all that one costs a store of a million: it is looked for and stored,
// and then each of six peers copies it, and shows it in its own feed.
func BenchmarkNewAccount(b *testing.B) {
	const old, together = 1_000_000, 25
	s, err := Open(nil, b.TempDir(), nil)
	for n := 0; n < old && err == nil; n += old / 20 {
		err = s.Commit(made(n, old/20), nil)
	}
	err = errors.Join(err, s.Scrub())
	look := func(records []account.Record, failure error) {
		for _, r := range records {
			_, unread := s.Record(r.ID)
			err = errors.Join(err, failure, unread)
		}
	}
	before := written()
	b.ResetTimer()
	for n := old; n < old+b.N && err == nil; n += together {
		look(made(n, together), nil)
		err = s.Commit(made(n, together), nil)
		for range 6 {
			records, _, err := s.Changes(account.Cursor{Change: uint64(n), Life: s.life})
			look(records, err)
		}
	}
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(written()-before)/float64(b.N), "written-B/op")
	_ = s.Close()
}

// written returns the bytes that this process has given the disk, if Linux tells.
func written() (bytes int) {
	counts, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(counts), "\nwrite_bytes: ")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes
}

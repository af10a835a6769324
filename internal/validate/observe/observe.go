// Package observe keeps what an operator saw at each attempt to validate a name.
//
// Observations are JSON lines, in zstd frames, in files named for the batch in
// which their request was made: BATCH-STAMP.v1.jsonl.zst. They explain verdicts
// and never decide one, so they are not synced, and a failing disk loses them
// without holding up validation.
package observe

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An Observation is one attempt at one name. One with only a request, an order
// and a time says that the order's attempts count for the request.
type Observation struct {
	Request request.ID `json:"request,omitzero"`
	Order   mtc.Hash   `json:"order,omitzero"` // of an ACME challenge, which comes before its request
	Time    time.Time  `json:"time"`
	Name    string     `json:"name,omitempty"`
	Method  string     `json:"method,omitempty"`

	Records   []string        `json:"records,omitempty"` // CAA, CNAME and TXT
	DNSSEC    bool            `json:"dnssec,omitempty"`  // the resolver verified every answer
	Addresses []netip.Addr    `json:"addresses,omitempty"`
	Hops      []challenge.Hop `json:"hops,omitempty"`

	Problem string `json:"problem,omitempty"` // none if the attempt passed
	Detail  string `json:"detail,omitempty"`
}

// size is about the memory that an observation holds.
func (o *Observation) size() int {
	size := 512
	for _, record := range o.Records {
		size += len(record)
	}
	for _, hop := range o.Hops {
		size += 128 + len(hop.URL) + len(hop.Error)
	}
	return size
}

const fileFormat = "%d-%d.v1.jsonl.zst"

// A file holds some of one batch's observations. Each run of the operator, and
// each failed write, begins a new one, so only a file's end can be torn.
type file struct {
	batch uint64
	stamp int64
	size  int64
}

func (f file) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf(fileFormat, f.batch, f.stamp))
}

// listFiles returns the files in dir, oldest first.
func listFiles(dir string) ([]*file, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var files []*file
	for _, entry := range entries {
		f := new(file)
		if _, err := fmt.Sscanf(entry.Name(), fileFormat, &f.batch, &f.stamp); err != nil || filepath.Base(f.path(dir)) != entry.Name() {
			continue
		}
		if info, err := entry.Info(); err == nil { // or it has just been pruned
			f.size = info.Size()
			files = append(files, f)
		}
	}
	slices.SortFunc(files, byAge)
	return files, nil
}

func byAge(a, b *file) int {
	return cmp.Or(cmp.Compare(a.batch, b.batch), cmp.Compare(a.stamp, b.stamp))
}

package decision

import (
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A census follows the sites that a list names through the log, oldest entry first. A site
// is a set of names, and has renewed if its newest entry is neither on the list nor revoked.
type census struct {
	list    *revocation.List
	revoked origins.Revoked
	most    int // entries to spell out

	seed    maphash.Seed
	renewed map[uint64]bool // by site
	entries int
	named   []namedEntry
}

type namedEntry struct {
	index, site uint64
	names       string
}

// Sites says whose certificates a decision covers, and how many of them have renewed, by the
// log in an operator's data directory. With all, it spells out every entry.
func Sites(p *policy.Policy, d *request.Decision, data string, all bool) (report string, _ error) {
	err := readData(p, data, func(h *held) error {
		if size := h.batch(h.open()).End; d.List.End() > size {
			return fmt.Errorf("cannot tell what the decision covers: it names index %d, and the log in %s lacks all from %d on; if that operator is behind, let it catch up", d.List.End()-1, data, size)
		}
		// A request's later entry is no renewal, and a revocation would take it in.
		c := &census{list: h.withRepeats(d.List), revoked: h.revoked, most: shown, seed: maphash.MakeSeed(), renewed: map[uint64]bool{}}
		if all {
			c.most = -1
		}
		from := h.firstWith(c.list)
		if len(d.List.Keys()) > 0 {
			from = h.first
		}
		for n := from; n < h.open(); n++ {
			if err := c.readBatch(h.store, n); err != nil {
				return fmt.Errorf("reading batch %d in %s: %w", n, data, err)
			}
		}
		if err := c.readOpen(h); err != nil {
			return fmt.Errorf("reading the open batch in %s: %w", data, err)
		}
		report = c.report(h.open())
		return nil
	})
	return report, err
}

func (c *census) readOpen(h *held) error {
	for open := h.batch(h.open()); open.Start < open.End; open.Start++ {
		record, err := h.origins.RequestOf(open.Start)
		if err != nil {
			return err
		}
		c.count(open.Start, &mtc.Entry{Names: record.Request.Names, KeyHash: sha256.Sum256(record.Request.Key)})
	}
	return nil
}

func (c *census) readBatch(store *logstore.Store, n uint64) error {
	batch, err := store.OpenBatch(n)
	if err != nil {
		return err
	}
	defer batch.Close()
	var decoder bundle.Decoder
	var data []byte
	for i := range bundle.Count(batch.Head) {
		if data, err = batch.Append(data[:0], i); err != nil {
			return err
		}
		contents, err := decoder.Decode(data)
		if err != nil {
			return err
		}
		for place, raw := range contents.Entries {
			e, err := mtc.ParseEntry(raw)
			if err != nil {
				return err
			}
			if !e.Null {
				c.count(batch.Head.Start+uint64(i*bundle.Width+place), e)
			}
		}
	}
	return nil
}

func (c *census) count(index uint64, e *mtc.Entry) {
	names := strings.Join(e.Names, " ")
	site := maphash.String(c.seed, names)
	_, affected := c.renewed[site]
	switch {
	case c.list.HasIndex(index) || c.list.HasKey(e.KeyHash):
		c.entries++
		c.renewed[site] = false
		if len(c.named) != c.most {
			c.named = append(c.named, namedEntry{index, site, names})
		}
	case affected && !c.revoked.HasIndex(index) && !c.revoked.HasKey(e.KeyHash):
		c.renewed[site] = true
	}
}

func (c *census) report(batch uint64) string {
	var b strings.Builder
	fmt.Fprintf(&b, "Live certificates that it covers: %d\n", c.entries)
	for _, e := range c.named {
		fmt.Fprintf(&b, "  %d %s", e.index, request.Printable(e.names, len(e.names)))
		if c.renewed[e.site] {
			b.WriteString(" (renewed)")
		}
		b.WriteByte('\n')
	}
	if more := c.entries - len(c.named); more > 0 {
		fmt.Fprintf(&b, "  and %d more, which --all lists\n", more)
	}
	renewed := 0
	for _, has := range c.renewed {
		if has {
			renewed++
		}
	}
	fmt.Fprintf(&b, "As of batch %d, %d of their %d sites have a newer certificate for the same names.\n", batch, renewed, len(c.renewed))
	return b.String()
}

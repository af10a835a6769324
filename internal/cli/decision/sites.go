package decision

import (
	"fmt"
	"hash/maphash"
	"io"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A census follows the sites that a list names through the log, oldest entry first. A site
// is a set of names, and has renewed if its newest entry is neither on the list nor revoked.
type census struct {
	list, revoked *revocation.List
	most          int // entries to spell out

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
func Sites(p *policy.Policy, d *request.Decision, data string, all bool) (string, error) {
	store, err := openLog(p, data)
	if err != nil {
		return "", err
	}
	// A request's later entry is no renewal, and a revocation would take it in.
	list, err := Draft{Data: data, Notes: io.Discard}.addReentries(store, store.Latest().Window, d.List)
	if err != nil {
		return "", err
	}
	c := &census{list: list, revoked: store.Revoked(), most: shown, seed: maphash.MakeSeed(), renewed: map[uint64]bool{}}
	if all {
		c.most = -1
	}
	w := store.Latest().Window
	from := firstBatch(w, list)
	if len(d.List.Keys()) > 0 {
		from = w.First()
	}
	for n := from; n <= w.Number; n++ {
		if err := c.readBatch(store, n); err != nil {
			return "", fmt.Errorf("reading batch %d in %s: %w", n, data, err)
		}
	}
	return c.report(w.Number), nil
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

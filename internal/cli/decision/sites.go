package decision

import (
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A census follows the sites that a list names through the log, oldest entry first. A site is one
// account's set of names, since another account's certificate is not the one that its server has.
type census struct {
	list     *revocation.List
	revoked  origins.Revoked
	accounts accounts
	asked    uint64 // the first index since the notice asked for renewals, or 0
	most     int    // entries to spell out

	seed    maphash.Seed
	names   map[uint64]bool     // the sets of names on the list
	sites   map[uint64]standing // by the hash of account and names
	entries int
	named   []namedEntry
}

// A standing says what has followed a site's last entry on the list, and is not revoked.
type standing uint8

const (
	waiting standing = iota
	renewed
	newerBefore // from before the notice, and so perhaps for another server
	untraced    // the operator lacks the request that names the account
)

type namedEntry struct {
	index, site uint64
	names       string
}

// Sites says whose certificates a decision covers, and how many of them have renewed, by the
// log in an operator's data directory. With all, it spells out every entry.
func Sites(p *policy.Policy, d *request.Decision, data string, all bool) (report string, _ error) {
	err := readData(p, data, func(h *storedLog) error {
		if size := h.batch(h.open()).End; d.List.End() > size {
			return fmt.Errorf("cannot tell what the decision covers: it names index %d, and the log in %s lacks all from %d on; if that operator is behind, let it catch up", d.List.End()-1, data, size)
		}
		// A request's later entry is no renewal, and a revocation would take it in.
		c := &census{list: h.withRepeats(d.List), revoked: h.revoked, accounts: accounts{origins: h.origins}, most: shown,
			seed: maphash.MakeSeed(), names: map[uint64]bool{}, sites: map[uint64]standing{}}
		if notice := noticeFor(d, h, data); notice != nil {
			c.asked, _ = h.firstSince(notice.RenewFrom)
		}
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

// noticeFor returns the notice that has asked for the renewal of a decision's entries, or nil.
func noticeFor(d *request.Decision, h *storedLog, data string) *request.Decision {
	if d.IsNotice() {
		return d
	}
	notice := revoke.OpenBoard(nil, filepath.Join(data, revoke.NoticeFile), h.store, slog.New(slog.DiscardHandler)).Notice()
	if notice == nil || revocation.Merge(notice.List, d.List).Count() == notice.List.Count()+d.List.Count() {
		return nil
	}
	return notice
}

// accounts finds the account keys of entries in closed batches, which it is asked for in order.
type accounts struct {
	origins *origins.Origins
	read    uint64 // one more than the number of the tile in records
	records []apply.Record
}

// of returns nil if the entry is from before slices, or its request is still being copied.
func (a *accounts) of(index uint64) (_ []byte, err error) {
	if tile := index / bundle.Width; a.read != tile+1 {
		a.read = tile + 1
		_, a.records, err = a.origins.Tile(tile)
	}
	if i := slices.IndexFunc(a.records, func(r apply.Record) bool { return r.Index == index }); i >= 0 {
		return a.records[i].Request.Account, nil
	}
	return nil, err
}

func (c *census) readOpen(h *storedLog) error {
	for open := h.batch(h.open()); open.Start < open.End; open.Start++ {
		record, err := h.origins.RequestOf(open.Start)
		if err != nil {
			return err
		}
		c.count(open.Start, &mtc.Entry{Names: record.Request.Names, KeyHash: sha256.Sum256(record.Request.Key)}, record.Request.Account)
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
			index := batch.Head.Start + uint64(i*bundle.Width+place)
			if e.Null || !c.concerns(index, e) {
				continue
			}
			account, err := c.accounts.of(index)
			if err != nil {
				return err
			}
			c.count(index, e, account)
		}
	}
	return nil
}

func (c *census) covers(index uint64, e *mtc.Entry) bool {
	return c.list.HasIndex(index) || c.list.HasKey(e.KeyHash)
}

// concerns reports whether an entry's account is worth reading.
func (c *census) concerns(index uint64, e *mtc.Entry) bool {
	return c.covers(index, e) || c.names[maphash.String(c.seed, strings.Join(e.Names, " "))]
}

func (c *census) count(index uint64, e *mtc.Entry, account []byte) {
	names := strings.Join(e.Names, " ")
	site := maphash.Comparable(c.seed, [2]string{names, string(account)})
	was, affected := c.sites[site]
	switch {
	case c.covers(index, e):
		c.entries++
		c.names[maphash.String(c.seed, names)], c.sites[site] = true, waiting
		if account == nil {
			c.sites[site] = untraced
		}
		if len(c.named) != c.most {
			c.named = append(c.named, namedEntry{index, site, names})
		}
	case !affected || was == untraced || c.revoked.HasIndex(index) || c.revoked.HasKey(e.KeyHash):
	case index < c.asked:
		c.sites[site] = newerBefore
	default:
		c.sites[site] = renewed
	}
}

func (c *census) report(batch uint64) string {
	var b strings.Builder
	fmt.Fprintf(&b, "Live certificates that it covers: %d\n", c.entries)
	marks := [...]string{renewed: " (renewed)", newerBefore: " (has a newer one from before the notice)", untraced: " (account unknown)"}
	for _, e := range c.named {
		fmt.Fprintf(&b, "  %d %s%s\n", e.index, request.Printable(e.names, len(e.names)), marks[c.sites[e.site]])
	}
	if more := c.entries - len(c.named); more > 0 {
		fmt.Fprintf(&b, "  and %d more, which --all lists\n", more)
	}
	var sites [len(marks)]int
	for _, s := range c.sites {
		sites[s]++
	}
	fmt.Fprintf(&b, "As of batch %d, %d of their %d sites have a newer certificate for the same names, from the same account.\n", batch, sites[renewed], len(c.sites))
	if sites[newerBefore] > 0 {
		fmt.Fprintf(&b, "Not counted, since their newer certificate is from before the notice: %d\n", sites[newerBefore])
	}
	if sites[untraced] > 0 {
		fmt.Fprintf(&b, "Not counted, since this operator lacks their requests and cannot tell: %d\n", sites[untraced])
	}
	return b.String()
}

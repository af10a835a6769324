package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// checkRevocations tests that the lists have what was granted, in time, and no more.
func (c *checker) checkRevocations() {
	lists := c.readLists()
	var wishes []format.Revocations
	upTo := map[uint64]format.Revocations{} // all the lists up to a batch
	for _, l := range c.observed["revocation"] {
		asked, owed := c.readRevocation(l)
		wishes = append(wishes, asked)
		if l.By == "stranger" {
			continue
		}
		if len(l.Held) == 0 {
			c.Violate("P4/not-revoked", "a revocation by %s (site %d) was never acknowledged", l.By, l.Site)
			continue
		}
		c.Count("acknowledged revocations", 1)
		due := slices.Min(l.Held)
		if l.By == "operators" { // Each part of a decision is acknowledged by itself.
			due = slices.Max(l.Held)
		}
		if c.mayBeOpen(due) {
			continue
		}
		if _, ok := upTo[due]; !ok {
			early := maps.Clone(lists)
			maps.DeleteFunc(early, func(n uint64, _ format.Revocations) bool { return n > due })
			upTo[due] = union(slices.Collect(maps.Values(early))...)
		}
		if !includes(upTo[due], owed) {
			c.Violate("P4/not-revoked", "a revocation by %s (site %d) was due by batch %d, and the lists up to then lack some of it", l.By, l.Site, due)
		}
	}
	granted := union(wishes...)
	for _, n := range slices.Sorted(maps.Keys(lists)) {
		if c.run.Every == 1 && !includes(granted, lists[n]) {
			c.Violate("P1/wrongly-revoked", "the list of batch %d has more than those with a right to it asked for", n)
		}
	}
	c.checkListedKeys(lists)
}

// checkListedKeys tests that no key is entered after the batch that lists it.
func (c *checker) checkListedKeys(lists map[uint64]format.Revocations) {
	listed := map[format.Hash]uint64{}
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(lists))) {
		for _, key := range lists[n].Keys {
			listed[key] = n
		}
	}
	for _, s := range c.bySubject {
		n, ok := listed[s.keyHash]
		if ok && slices.ContainsFunc(s.entries(), func(p placement) bool { return p.batch > n }) {
			c.Violate("P1/listed-key", "%v has an entry after batch %d, which lists its key", s, n)
		}
	}
}

// readLists returns the list of each batch that has one, if it is the one signed.
func (c *checker) readLists() map[uint64]format.Revocations {
	lists := map[uint64]format.Revocations{}
	for _, l := range c.observed["list"] {
		list, err := format.ParseRevocations(l.Raw)
		if b := c.batches[l.Batch]; err != nil || b == nil || b.List(l.Batch) != format.Sum(l.Raw) {
			c.Violate("P5/wrong-bytes", "the revocation list of batch %d, from %s, is malformed or is not the one signed", l.Batch, l.Source)
			continue
		}
		lists[l.Batch] = list
	}
	for n, b := range c.batches {
		if _, ok := lists[n]; !ok && b.whole && b.List(n) != (format.Hash{}) {
			c.Violate("record/incomplete", "batch %d has a revocation list, and the record lacks it", n)
		}
	}
	c.Count("revocation lists", len(lists))
	return lists
}

// readRevocation returns what a revocation lets the operators list, and the part
// of that which its acknowledgement obliges them to.
func (c *checker) readRevocation(l *record.Line) (asked, owed format.Revocations) {
	if l.By == "operators" {
		list, err := format.ParseRevocations(l.Raw)
		if err != nil {
			c.Violate("record/inconsistent", "the operators' decision: %v", err)
		}
		return list, list
	}
	s := c.find(l)
	switch {
	case s == nil || len(s.entries()) == 0:
		c.Violate("record/inconsistent", "a revocation is about site %d, which has no such certificate", l.Site)
		return asked, owed
	case l.By == "stranger":
		return asked, owed
	}
	for _, p := range s.entries() { // A revoked request gains no more.
		asked = union(asked, format.Revocations{Ranges: [][2]uint64{{p.index, p.index + 1}}})
	}
	owed = asked
	if l.By == "compromised" { // A listed key fails in every entry.
		owed = format.Revocations{Keys: format.KeyForms(s.key)}
		asked = union(asked, owed)
	}
	return asked, owed
}

// union returns a list whose ranges are in order, and neither overlap nor touch.
func union(lists ...format.Revocations) (all format.Revocations) {
	var ranges [][2]uint64
	for _, l := range lists {
		all.Keys, ranges = append(all.Keys, l.Keys...), append(ranges, l.Ranges...)
	}
	slices.SortFunc(ranges, func(x, y [2]uint64) int { return cmp.Compare(x[0], y[0]) })
	for _, r := range ranges {
		if last := len(all.Ranges) - 1; last >= 0 && r[0] <= all.Ranges[last][1] {
			all.Ranges[last][1] = max(all.Ranges[last][1], r[1])
		} else {
			all.Ranges = append(all.Ranges, r)
		}
	}
	return all
}

// includes reports whether a union has all of a part.
func includes(whole, part format.Revocations) bool {
	return !slices.ContainsFunc(part.Keys, func(key format.Hash) bool { return !slices.Contains(whole.Keys, key) }) &&
		!slices.ContainsFunc(part.Ranges, func(r [2]uint64) bool {
			i, _ := slices.BinarySearchFunc(whole.Ranges, r[1], func(w [2]uint64, end uint64) int { return cmp.Compare(w[1], end) })
			return i == len(whole.Ranges) || whole.Ranges[i][0] > r[0]
		})
}

package accountstore

import (
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

func TestCacheKeepsARecordForAGenerationUnlessItChanges(t *testing.T) {
	var c shard
	fill := func(from, to int) {
		for i := from; i < to; i++ {
			c.add(account.Record{ID: strconv.Itoa(i)}, c.changes)
		}
	}
	has := func(id string) bool { _, ok, _ := c.get(id); return ok }
	isLocal := func(id string) bool { r, _, _ := c.get(id); return r.Local }
	if fill(0, cachedRecords+1); !has("0") || !has("1") {
		t.Error("a full cache forgets everything")
	}
	if c.endChange(account.Record{ID: "0", Local: true}); !isLocal("0") {
		t.Error("an older record outlives its change")
	}
	if fill(cachedRecords+1, 2*cachedRecords+1); has("1") {
		t.Error("the cache has no bound")
	}
}

func TestASlowReaderShowsNothingUnsyncedAndKeepsNothingStale(t *testing.T) {
	var c shard
	old, changed := account.Record{ID: "a"}, account.Record{ID: "a", Local: true}
	_, _, changes := c.get("a")
	if c.beginChange(old); c.add(changed, changes).Local {
		t.Error("it shows a record before that is synced")
	}
	c.endChange(changed)
	c.add(old, changes)
	if r, _, _ := c.get("a"); !r.Local {
		t.Error("it has put an older record back")
	}
}

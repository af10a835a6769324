package accountstore

import (
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

func TestCacheKeepsARecordForAGenerationUnlessItChanges(t *testing.T) {
	var c cache
	fill := func(from, to int) {
		for i := from; i < to; i++ {
			c.add(account.Record{ID: strconv.Itoa(i)}, c.commits)
		}
	}
	has := func(id string) bool { _, ok, _ := c.get(id); return ok }
	if fill(0, cachedRecords+1); !has("0") || !has("1") {
		t.Error("a full cache forgets everything")
	}
	if c.drop([]account.Record{{ID: "0"}}); has("0") {
		t.Error("an older record outlives its change")
	}
	if fill(cachedRecords+1, 2*cachedRecords+1); has("1") {
		t.Error("the cache has no bound")
	}
}

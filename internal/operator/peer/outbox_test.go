package peer

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
)

func TestTheLargestMessageFitsWhereItMustWait(t *testing.T) {
	for row, class := range map[*limit.Row]Class{limit.Outbox: Control, limit.BulkOutbox: Bulk, limit.SliceInbox: Bulk} {
		if row.Most < 2*class.MaxMessage() {
			t.Errorf("there are only %d %s", row.Most, row.Counts)
		}
	}
	if Bulk.MaxMessage() < apply.MaxChangeSize+1<<20 {
		t.Error("the largest slice, with its signatures, cannot be sent")
	}
}

package peer

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/limit"
)

func TestTheLargestMessageFitsWhereItMustWait(t *testing.T) {
	for _, row := range []*limit.Row{limit.Outbox, limit.BulkOutbox, limit.SliceInbox} {
		if row.Most < 2*MaxMessage {
			t.Errorf("there are only %d %s", row.Most, row.Counts)
		}
	}
}

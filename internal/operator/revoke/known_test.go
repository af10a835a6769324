package revoke

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugAFormerKeyStillRevokes(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		w.records[must(request.Thumbprint(key("owner")))] = account.Record{Ends: []account.End{{Next: key("heir")}}, Ended: w.Open()}
		w.next()
		var failure error
		if (<-w.submit(w.revocation("owner", site, index))).Yes() {
			failure = errors.New("a batch after the key change, the former key revokes the account's certificate")
		}
		w.next()
		w.want(w.revocation("owner", site, index), "another key")
		knownbug.Shows(w.T, failure)
	})
}

package audit_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// The view stands for one whose revocation lists take longer than the timeout on the auditor's link.
func TestKnownBugAnAuditNeedsEveryListFromEverySource(t *testing.T) {
	l := logtest.New(t, 1)
	source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathView {
			<-r.Context().Done()
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	var failure error
	if r := run(t, l, audit.Options{Timeout: 300 * time.Millisecond}, source); r.Verdict != audit.OK {
		failure = errors.New(r.Reason)
	}
	knownbug.Shows(t, failure)
}

package operator

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// An operator that has missed an amendment may have no peer to learn it from: the others
// refuse the key that it shows, or are not those that it knows. After an outage they do
// not serve the log either, and may need this very operator before they do. A record
// proves itself, so it is served and taken with no quorum.

// asksForStoredRecord reports whether a call is for the record of an amendment that the log has.
func (o *Operator) asksForStoredRecord(r *http.Request) bool {
	text, ok := strings.CutPrefix(r.URL.Path, api.PathAmendments+"/")
	k, _ := strconv.Atoi(text) // No record has the number 0.
	return ok && k >= 1 && k <= o.store.View().Chain(o.policy).Len()
}

// recallAmendments asks the others' public interfaces for amendments whenever the
// operator lacks a quorum, until ctx ends.
func (o *Operator) recallAmendments(ctx context.Context) error {
	const patience = 5 * time.Second
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	sources := logclient.Operators(o.Newest(), hc)
	for pace.For(ctx, min(o.policy.Period/2, patience)) {
		if health := o.Health(); !health.Recovering && health.Active().Len() >= o.policy.Quorum {
			continue
		}
		sources.For(o.store.View())          // They need not prove again what the log has.
		_, _ = sources.Newest(ctx, patience) // Whatever was proved counts, and the rest is asked again.
		if chain := sources.Chain(); o.member.recalled.Swap(chain) != chain {
			o.amended.notify()
		}
	}
	return nil
}

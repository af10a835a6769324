package serving

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTheCoreKnowsOfAWorkersExpiredCertificate(t *testing.T) {
	r := newRig(t, 64<<20, http.NotFound)
	w, expiry := r.worker("a"), time.Now().Add(-time.Hour)
	r.background(func(ctx context.Context) { w.ReportExpiry(ctx, func() time.Time { return expiry }) })
	r.await("the core has the expiry", func() bool { return r.sum("lantern_tls_expiry_timestamp_seconds") == int(expiry.Unix()) })
	if err := r.monitor.Err(); err == nil || !strings.Contains(err.Error(), `"worker a" expired`) {
		t.Errorf("the core's fault is %v", err)
	}
	w.unlink()
	r.await("the fault has gone with the worker", func() bool { return r.monitor.Err() == nil })
}

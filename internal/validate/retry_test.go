package validate

import (
	"context"
	"net/http"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestADroppedJobDoesNotWaitForItsRetry(t *testing.T) {
	w := newWorld(t)
	w.policy, _ = policytest.New(policy.Policy{Period: time.Hour}, 7)
	v, _ := w.start()
	w.site("a.test", func(out http.ResponseWriter, _ *http.Request) {
		out.Header().Set("Retry-After", "1800")
		out.WriteHeader(http.StatusTooManyRequests)
	})
	wanted, drop := context.WithCancel(t.Context())
	told, r := make(verdicts, 8), w.request(request.HTTP01, "a.test")
	kept, job := weak.Make(r), w.job(r, told)
	job.Wanted, job.Done = wanted, func(verdict request.Verdict) { told <- verdict; runtime.KeepAlive(r) }
	v.Submit(job)
	w.next(told)
	drop()
	w.await("its memory is free", func() bool { runtime.GC(); return kept.Value() == nil })
}

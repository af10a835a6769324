package acme

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

func TestAFinalizeThatAHaltOvertakesIsSentRoundWithThatReason(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var why atomic.Pointer[api.RetryError]
		w.operator(1).server.Halted = why.Load
		a := w.owner()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		time.AfterFunc(time.Second, func() { why.Store(&api.RetryError{Reason: "issuance is halted", After: time.Minute}) })
		signed := must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test"))))
		r, answer := httptest.NewRequestWithContext(w.ctx, http.MethodPost, o.Finalize, bytes.NewReader(signed)), httptest.NewRecorder()
		r.Header = http.Header{"Content-Type": {"application/jose+json"}, "User-Agent": {"xenolf-acme/4.9.1"}}
		if w.operator(1).server.ServeHTTP(answer, r); answer.Code != http.StatusTemporaryRedirect || !strings.Contains(answer.Body.String(), "issuance is halted") {
			t.Errorf("it gets %d: %s", answer.Code, answer.Body)
		}
	})
}

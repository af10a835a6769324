package revoke

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestABoardThatMayHaveMissedANoticeSaysSo(t *testing.T) {
	log, now := logtest.New(t, 1), time.Now().Truncate(time.Second)
	d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 0, End: 1 << 20}}, nil), RenewFrom: now, RenewBy: now.Add(time.Hour)}
	for number := 1; number <= 5; number++ {
		logtest.Must(t, d.Approve(log.Policy(), number, policytest.Keys(number, 0).Cosign))
	}
	b := OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), log.Store, logtest.Logger(t))
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for _, unsure := range []bool{true, false} {
		call := func(method, path string) (code int, got api.Notice) {
			answer, body := httptest.NewRecorder(), bytes.NewReader(must(json.Marshal(api.Notice{Decision: d.Marshal()})))
			b.ServePublic(func(context.Context) error { return nil })(answer, httptest.NewRequestWithContext(impatient, method, path, body))
			logtest.Must(t, json.Unmarshal(answer.Body.Bytes(), &got))
			return answer.Code, got
		}
		if code, got := call(http.MethodPost, api.PathNotice); code != http.StatusOK || got.Unsure != unsure {
			t.Errorf("unsure: %t; a notice gets %d %+v", unsure, code, got)
		}
		if code, got := call(http.MethodGet, api.PathNotice); code != http.StatusOK || got.Unsure != unsure || !bytes.Equal(got.Decision, d.Marshal()) {
			t.Errorf("unsure: %t; it serves %d, with %d bytes and unsure: %t", unsure, code, len(got.Decision), got.Unsure)
		}
		if code, _ := call(http.MethodGet, api.NoticePath(d)); (code == http.StatusServiceUnavailable) != unsure {
			t.Errorf("unsure: %t; a call for a later one gets %d", unsure, code)
		}
		sure(b)
	}
}

func TestABoardIsUnsureAfterACutUntilItHasPolledAgain(t *testing.T) {
	log := logtest.New(t, 1)
	b := sure(OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), log.Store, logtest.Logger(t)))
	healed := time.Now()
	b.InTouchSince = func() time.Time { return healed }
	for _, polled := range []time.Duration{-5 * time.Second, time.Millisecond} {
		if b.heard.Store(new(healed.Add(polled))); (b.doubt() == nil) != (polled > 0) {
			t.Errorf("with a poll that began %v after the cut, it says %v", polled, b.doubt())
		}
	}
}

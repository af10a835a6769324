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

func TestABoardThatMayHaveMissedANoticeVouchesForNone(t *testing.T) {
	log, now := logtest.New(t, 1), time.Now().Truncate(time.Second)
	d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 0, End: 1 << 20}}, nil), RenewFrom: now, RenewBy: now.Add(time.Hour)}
	for number := 1; number <= 5; number++ {
		logtest.Must(t, d.Approve(log.Policy(), number, policytest.Keys(number, 0).Cosign))
	}
	b := OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), log.Store, logtest.Logger(t))
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		for _, method := range []string{http.MethodPost, http.MethodGet} {
			answer, body := httptest.NewRecorder(), bytes.NewReader(must(json.Marshal(api.Notice{Decision: d.Marshal()})))
			if b.ServePublic(answer, httptest.NewRequestWithContext(impatient, method, api.PathNotice, body)); answer.Code != want || b.Notice() == nil {
				t.Errorf("%s gives %d, want %d; it has %v", method, answer.Code, want, b.Notice() != nil)
			}
		}
		sure(b)
	}
}

package decision

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestALaterNoticeReplacesOneThatStartsAfterIt(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	l := originstest.New(t, p)
	l.Enter(order(l, "a.test"))
	l.Close()
	board := revoke.OpenBoard(nil, filepath.Join(l.Data, revoke.NoticeFile), l.Store, logtest.Logger(t))
	draft := func(startIn time.Duration) *request.Decision {
		d, err := Draft{Data: l.Data, Batches: []string{"0"}, Notice: true, Start: time.Now().Add(startIn), Notes: io.Discard}.Make(p)
		logtest.Must(t, err)
		for number := 1; number <= 5; number++ {
			logtest.Must(t, d.Approve(p, number, policytest.Keys(number, 0).Cosign))
		}
		return d
	}
	takes := func(d *request.Decision) bool {
		body, err := json.Marshal(api.Notice{Decision: d.Marshal()})
		logtest.Must(t, err)
		answer := httptest.NewRecorder()
		board.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, api.PathNotice, bytes.NewReader(body)))
		return answer.Code == http.StatusOK
	}
	planned := draft(72 * time.Hour)
	if !takes(planned) || !planned.Outranks.IsZero() {
		t.Fatal("the first notice is refused, or claims to outrank another")
	}
	urgent := draft(time.Hour)
	if !takes(urgent) || takes(planned) || !takes(draft(0)) || takes(urgent) {
		t.Fatal("a later notice is refused, or an earlier one comes back")
	}
	answer := httptest.NewRecorder()
	if board.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, api.NoticePath(urgent), nil)); answer.Body.String() == "{}" {
		t.Error("a reader that has the second notice is not given the third")
	}
	if planned.Outranks = planned.RenewFrom.Add(time.Hour); takes(planned) {
		t.Error("a rank can be raised without new approvals")
	}
}

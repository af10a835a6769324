package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestANoticeFromUnsureOperatorsIsUsedAndDoubted(t *testing.T) {
	p, now := logtest.New(t, 1).Policy(), time.Now().Truncate(time.Second)
	d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(0)}, nil), RenewFrom: now, RenewBy: now.Add(time.Hour)}
	for number := 1; number <= 5; number++ {
		logtest.Must(t, d.Approve(p, number, policytest.Keys(number, 0).Cosign))
	}
	for sure, want := range map[int]error{2: client.ErrUnsure, 3: nil} {
		urls := map[int]string{}
		for number := range p.Members().All() {
			urls[number] = logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != api.PathNotice {
					http.NotFound(w, r)
					return
				}
				_ = json.NewEncoder(w).Encode(api.Notice{Decision: d.Marshal(), Unsure: number > sure})
			}))
		}
		c := client.New(p, client.Options{URLs: urls})
		if got, err := c.Notice(t.Context()); got == nil || !errors.Is(err, want) {
			t.Errorf("%d are sure: it has the notice: %t; %v", sure, got != nil, err)
		}
		if took, err := c.Announce(t.Context(), d); took != p.Members() || !errors.Is(err, want) {
			t.Errorf("%d are sure: %v took it; %v", sure, took, err)
		}
	}
}

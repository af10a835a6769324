package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An amendedWorld has had operators 1 to 4 replaced by 8 to 11.
type amendedWorld struct {
	*logtest.Log
	founding *policy.Policy
	request  *request.Request
	// answers has each operator's answer to a submission. One with none is dead.
	answers map[int]http.HandlerFunc
	urls    map[int]string
}

func newAmendedWorld(t *testing.T) *amendedWorld {
	w := &amendedWorld{answers: map[int]http.HandlerFunc{}, urls: map[int]string{}}
	w.Log = logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-9 * time.Hour / 2).Truncate(time.Second), Instant: true})
	w.founding = w.Policy()
	for _, first := range []int{1, 3} {
		w.Amend(policytest.Evict(first), policytest.Evict(first+1), policytest.Admit(first+7), policytest.Admit(first+8))
		w.Append(0, logtest.Everyone)
	}
	for number := range w.Policy().Everyone().All() {
		w.urls[number] = logtest.Serve(t, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			switch answer := w.answers[number]; {
			case answer == nil:
				rw.WriteHeader(http.StatusBadGateway)
			case r.Method == http.MethodPost:
				answer(rw, r)
			default:
				w.Handler.ServeHTTP(rw, r)
			}
		}))
	}
	account := issuertest.NewKey()
	r, err := client.New(w.founding, client.Options{}).NewRequest(account.Public(), issuertest.SPKI(issuertest.NewKey()), request.HTTP01, "a.test")
	logtest.Must(t, errors.Join(err, request.Sign(w.founding, account, r)))
	w.request = r
	return w
}

func (w *amendedWorld) submit(t *testing.T, first int) client.Ack {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return client.New(w.founding, client.Options{URLs: w.urls}).Submit(ctx, first, w.request)[0]
}

// acknowledge answers with a receipt that none of operators 1 to 4 has a part in.
func (w *amendedWorld) acknowledge(rw http.ResponseWriter, _ *http.Request) {
	by := issuertest.Set(5, 8, 9, 10, 11)
	w.Author.Sites = func(uint64, int) (history.Site, bool) {
		return history.Site{Key: w.request.Key, Names: w.request.Names, Validators: by}, true
	}
	signed := w.Grow(1, by)
	cert, _ := mtc.ParseCertificate(w.Instant(0))
	in := &api.Inclusion{Entry: api.Entry{Batch: signed.Batch, Index: cert.Index, Validators: by}, Path: cert.Proof, Slice: signed}
	response := api.StatusResponse{Results: []api.StatusResult{{Status: &api.Status{State: api.Included, Inclusion: in}}}}
	_ = json.NewEncoder(rw).Encode(response)
}

func refuse(rw http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(rw).Encode(api.StatusResponse{Results: []api.StatusResult{{Problem: &api.Problem{Type: "rejectedIdentifier"}}}})
}

func TestAReceiptFromNewcomersCounts(t *testing.T) {
	w := newAmendedWorld(t)
	w.answers[5] = w.acknowledge
	if ack := w.submit(t, 5); ack.Err != nil {
		t.Error(ack.Err)
	}
}

func TestTheEvictedCannotRefuse(t *testing.T) {
	w := newAmendedWorld(t)
	for _, number := range []int{1, 2, 5, 6} {
		w.answers[number] = refuse
	}
	w.answers[11] = w.acknowledge
	if ack := w.submit(t, 1); ack.Err != nil || ack.Operator != 11 {
		t.Errorf("operator %d answered: %v", ack.Operator, ack.Err)
	}
}

func TestANoticeIsAskedOfNewcomers(t *testing.T) {
	w := newAmendedWorld(t)
	for _, number := range []int{5, 6, 8, 9, 10} {
		w.urls[number] = logtest.Serve(t, http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathNotice {
				_ = json.NewEncoder(rw).Encode(api.Notice{})
			} else {
				w.Handler.ServeHTTP(rw, r)
			}
		}))
	}
	if _, err := client.New(w.founding, client.Options{URLs: w.urls}).Notice(t.Context()); err != nil {
		t.Error(err)
	}
}

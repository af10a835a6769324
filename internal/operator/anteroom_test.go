package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// unheld takes calls to an operator that has not started, as if each had waited its time.
type unheld struct{ *Operator }

func (u unheld) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if r.URL.Path == "/acme/directory" { // The client has it from before.
		_, _ = answer.WriteString(`{"newNonce":"https://1.ca.test/acme/new-nonce"}`)
		return answer.Result(), nil
	}
	over, cancel := context.WithCancel(r.Context())
	cancel()
	u.public.ServeHTTP(answer, r.WithContext(over))
	return answer.Result(), nil
}

func TestAPollIsAnsweredBeforeSlicesBegin(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Operators: []policy.Operator{{URL: "https://1.ca.test"}, {}, {}, {}}})
	c := configure(t, ca.Policy)
	owner, stranger := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte("another key, of thirty-two bytes"))
	spki, err := acmeclient.SPKI(owner)
	logtest.Must(t, err)
	dir := filepath.Join(datadir.Layout(c.Data).ACME, "orders")
	logtest.Must(t, os.MkdirAll(dir, 0o700))
	log, err := wal.Open(wal.Dir(dir), wal.Skip)
	logtest.Must(t, err)
	urls := map[string]string{}
	for name, o := range map[string]order.Order{
		"finalized": {Terms: order.Terms{Batch: 1}, KeyHash: mtc.Hash{1}}, "open": {Terms: order.Terms{Batch: 1}},
		"abandoned": {Terms: order.Terms{Batch: 1}, KeyHash: mtc.Hash{1}, Abandoned: "why"}, "published": {KeyHash: mtc.Hash{1}},
	} {
		o.Account, o.Salt, o.Names, o.Results = spki, make([]byte, 16), []string{name + ".test"}, make([]order.Result, 1)
		o.ID = o.Hash(ca.Policy)
		logtest.Must(t, log.Commit([]wal.Entry{{Key: o.ID, Data: o.Append(nil, nil)}}))
		urls[name] = "https://1.ca.test/acme/order/" + o.ID.String()
	}
	logtest.Must(t, log.Close())
	files, _ := wal.Dir(dir).List()

	store, err := logstore.Open(datadir.Layout(c.Data).Log, ca.Policy, logstore.Config{}, slog.New(slog.DiscardHandler))
	logtest.Must(t, err)
	ca.Issue()
	logtest.Must(t, store.Stage(ca.Window, nil))
	logtest.Must(t, store.Publish(ca.View()[0]))

	o := open(t, c)
	client, err := acmeclient.Dial(t.Context(), &http.Client{Transport: unheld{o}}, "https://1.ca.test/acme/directory")
	logtest.Must(t, err)
	for name, url := range urls {
		for _, key := range []ed25519.PrivateKey{owner, stranger} {
			polled := &acmeclient.Order{URL: url}
			err := (&acmeclient.Account{Client: client, Key: key, URL: "https://1.ca.test/acme/account/a"}).Poll(t.Context(), polled)
			refusal, _ := errors.AsType[*acmeclient.Problem](err)
			if answers := name == "finalized" && key.Equal(owner); answers && (err != nil || polled.Status != "processing") || !answers && (refusal == nil || refusal.Status != 503) {
				t.Errorf("%s, by its owner: %t: %q, %v", name, key.Equal(owner), polled.Status, err)
			}
		}
	}
	if now, _ := wal.Dir(dir).List(); len(now) != len(files) {
		t.Errorf("the folder had %v, and has %v", files, now)
	}
}

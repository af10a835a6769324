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
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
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

// inPause gives an operator some orders of an earlier release, and the window of batch 0. poll asks for one by its name.
func inPause(t *testing.T) (dir string, poll func(name string, byOwner bool) (status string, _ error)) {
	ca := policytest.NewCA(policy.Policy{Operators: []policy.Operator{{URL: "https://1.ca.test"}, {}, {}, {}}})
	c := configure(t, ca.Policy)
	owner, stranger := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte("another key, of thirty-two bytes"))
	spki, err := acmeclient.SPKI(owner)
	logtest.Must(t, err)
	dir = filepath.Join(datadir.Layout(c.Data).ACME, "orders")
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

	store, err := logstore.Open(datadir.Layout(c.Data).Log, ca.Policy, logstore.Config{}, slog.New(slog.DiscardHandler))
	logtest.Must(t, err)
	ca.Issue()
	logtest.Must(t, store.Stage(ca.Window, nil))
	logtest.Must(t, store.Publish(ca.View()[0]))

	o := open(t, c)
	client, err := acmeclient.Dial(t.Context(), &http.Client{Transport: unheld{o}}, "https://1.ca.test/acme/directory")
	logtest.Must(t, err)
	return dir, func(name string, byOwner bool) (string, error) {
		signer, polled := &acmeclient.Account{Client: client, Key: stranger, URL: "https://1.ca.test/acme/account/a"}, &acmeclient.Order{URL: urls[name]}
		if byOwner {
			signer.Key = owner
		}
		err := signer.Poll(t.Context(), polled)
		return polled.Status, err
	}
}

func TestAPollIsAnsweredBeforeSlicesBegin(t *testing.T) {
	dir, poll := inPause(t)
	files, _ := wal.Dir(dir).List()
	if status, err := poll("finalized", true); err != nil || status != "processing" {
		t.Errorf("it says %q, %v", status, err)
	}
	for name, byOwner := range map[string]bool{"finalized": false, "open": true, "abandoned": true, "published": true} {
		status, err := poll(name, byOwner)
		if refusal, ok := errors.AsType[*acmeclient.Problem](err); !ok || refusal.Status != http.StatusServiceUnavailable {
			t.Errorf("%s, by its owner: %t: %q, %v", name, byOwner, status, err)
		}
	}
	if now, _ := wal.Dir(dir).List(); len(now) != len(files) {
		t.Errorf("the folder had %v, and has %v", files, now)
	}
}

func TestKnownBugAnOrderOfAPublishedBatchIsRefusedUntilSlicesBegin(t *testing.T) {
	_, poll := inPause(t)
	_, err := poll("published", true)
	knownbug.Shows(t, err)
}

func TestAnEndedKeyReadsNoOrderBeforeSlicesBegin(t *testing.T) {
	dir, poll := inPause(t)
	spki, _ := acmeclient.SPKI(ed25519.NewKeyFromSeed(make([]byte, 32)))
	id, _ := request.Thumbprint(spki)
	for _, old := range []*account.Old{nil, {Closed: true}, {Ends: []account.OldEnd{{Signed: []byte("a change")}}}} {
		accounts, err := accountstore.Open(nil, filepath.Dir(dir), nil)
		logtest.Must(t, err)
		logtest.Must(t, errors.Join(accounts.Commit([]account.Record{{ID: id, Key: spki, Old: old}}, nil), accounts.Close()))
		if status, err := poll("finalized", true); (err == nil) != (old == nil) {
			t.Errorf("with the ending %+v it says %q, %v", old, status, err)
		}
	}
}

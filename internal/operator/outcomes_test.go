package operator

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// ACME ends an order at ErrForgotten, and a native client must read it as expired, never as unknown.
func TestWhatAFloodedListCannotTellIsForgotten(t *testing.T) {
	_, err := new(describer).unlisted(request.ID{}, archive.ErrUnsure)
	if !errors.Is(err, acme.ErrForgotten) || !errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) {
		t.Errorf("got %v", err)
	}
	if s, err := new(describer).unlisted(request.ID{}, archive.ErrLapsed); err != nil || s.State != api.Rejected {
		t.Errorf("a request that has lapsed gets %+v, %v", s, err)
	}
}

func TestPruneWaitsForTheArchive(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	idle, err := archive.Open(archive.Options{Policy: p, Dir: t.TempDir(), Log: logtest.NewCopy(t, p, logstore.Config{})})
	if err != nil {
		t.Fatal(err)
	}
	log, err := wal.Open(wal.Dir(t.TempDir()), wal.Skip)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	w, list := world{&session{Operator: &Operator{archive: idle}, wal: log}}, mtc.Hash{1}
	if err := w.Stage([]wal.Entry{{Batch: 1, Key: list, Data: []byte("a list")}}); err != nil {
		t.Fatal(err)
	}
	if err := w.Prune(100); err != nil {
		t.Fatal(err)
	}
	if _, err := w.Read(list); err != nil {
		t.Errorf("a list that is not archived yet: %v", err)
	}
}

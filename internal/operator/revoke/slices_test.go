package revoke

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAnEntryOfTheOpenBatchIsNotDenied(t *testing.T) {
	log := logtest.NewDense(t, mtc.Draft9, 3)
	j := New(Options{Log: log.Store, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
	index := mtc.DenseStart(log.Latest().Size)
	if _, err := j.Origin(index); !errors.As(err, new(*api.RetryError)) {
		t.Errorf("its origin: %v", err)
	}
	list := revocation.New([]revocation.Range{revocation.One(index)}, nil)
	if v := j.Screen(&request.Request{Batch: 1, Method: request.Signature, Revocation: &request.Revocation{List: list}}); v.Yes() || v.Final {
		t.Errorf("its revocation: %+v", v)
	}
	if _, err := j.Origin(index - 1); !errors.As(err, new(*api.Problem)) {
		t.Errorf("the null entry before it: %v", err)
	}
}

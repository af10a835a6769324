package api_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestANoticeThatEndsInPaddingReachesALaterEntry(t *testing.T) {
	l := logtest.New(t, 1, 1, 0, 1, 1)
	w := l.Latest().Window
	named, _ := w.Batch(1)
	later, _ := w.Batch(4)
	list := revocation.New([]revocation.Range{{Start: named.Start, End: named.Start + 256}}, nil)
	notice := &request.Decision{List: list, RenewFrom: time.Unix(1, 0), RenewBy: time.Unix(2, 0)}
	origin := func(uint64) (*api.Origin, error) {
		return &api.Origin{Indexes: []uint64{named.Start, later.Start}}, nil
	}
	if _, asked, err := api.RenewAt(l.Policy(), w, notice, later.Start, origin); !asked || err != nil {
		t.Errorf("its renewal is asked for: %t, %v", asked, err)
	}
}

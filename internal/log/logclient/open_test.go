package logclient_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func TestTheNewestSliceHasAQuorumAndTwoSourcesCannotHideIt(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 3)
	hiding, late, forging := l.Fork(), l.Fork(), l.Fork()
	late.Grow(1, logtest.Everyone)
	forging.Grow(9, 0b11110)
	want := l.Grow(5, logtest.Everyone)
	sources, err := logclient.NewAll([]string{hiding.URL, late.URL, forging.URL, l.URL}, l.Policy(), nil)
	logtest.Must(t, err)
	for range 50 { // It asks in a random order.
		got, _, err := logclient.SliceQuery{Policy: l.Policy(), Batch: 1}.Newest(t.Context(), choose.Order(sources, nil))
		if err != nil || got == nil || got.Hash() != want.Hash() {
			t.Fatalf("it has another slice, or none: %v", err)
		}
	}
}

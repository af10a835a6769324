package operator

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

func TestAShortDiskIsNamedAndTakesNoCertificates(t *testing.T) {
	var free uint64
	var failure error
	o := &Operator{space: &space{log: slog.New(slog.DiscardHandler), measure: func() (uint64, uint64, error) { return free, 110e9, failure }}}
	for _, c := range []struct {
		free uint64
		want shortage
	}{{50e9, roomy}, {7e9, short}, {2e9, nearlyFull}, {9e9, roomy}, {0, nearlyFull}} {
		free = c.free
		got := o.space.look()
		if got != c.want || (o.space.Err() == nil) != (got == roomy) || o.space.Full() != (got == nearlyFull) {
			t.Errorf("with %d bytes free the shortage is %d, and health says %v", free, got, o.space.Err())
		}
	}
	if free, failure = 50e9, errors.New("no answer"); o.space.look() != nearlyFull || o.isSound() {
		t.Error("a disk that cannot be measured is taken to have room")
	}
	if v := (line.Validator{Full: true, Sockets: 1000}); v.Room(0, 1000, v.Floor(time.Hour)) > 0 {
		t.Error("a full disk has room for names")
	}
}

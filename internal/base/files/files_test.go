package files

import (
	"os"
	"testing"
)

func TestListenersStopBeforeChecksAndBothBeforeTheLimit(t *testing.T) {
	const limit Limit = 200
	var tight, refusing, full int // the first descriptor at which each held
	for full == 0 {
		f, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = f.Close() })
		fd := int(f.Fd())
		if tight == 0 && limit.Tight() {
			tight = fd
		}
		if refusing == 0 && !limit.MayAccept() {
			refusing = fd
		}
		if !limit.MayVisit(fd) {
			full = fd
		}
	}
	if tight < limit.ForListener() || refusing <= tight || full <= refusing || full >= int(limit) {
		t.Errorf("of %d files: tight at %d, no connection taken at %d, no check at %d", limit, tight, refusing, full)
	}
}

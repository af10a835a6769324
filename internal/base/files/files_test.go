package files

import (
	"os"
	"testing"
)

func TestListenersStopBeforeChecksAndBothBeforeTheLimit(t *testing.T) {
	const limit Limit = 600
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

func TestWhatChecksLeaveCoversEveryOtherShare(t *testing.T) {
	for _, limit := range []Limit{256, 600, 1024, 20_000, 65_536, 262_144, 1 << 20} {
		left := 0
		for !limit.MayVisit(int(limit) - 1 - left) {
			left++
		}
		if disk := left - limit.ForAdmin() - 2*limit.ForHandshakes(); disk < max(64, int(limit)/40) {
			t.Errorf("of %d files, %d are left when every share is full", limit, disk)
		}
		if limit >= 20_000 && left > int(limit)/20 {
			t.Errorf("of %d files, checks must leave %d", limit, left)
		}
	}
}

func BenchmarkTight(b *testing.B) {
	limit := OfProcess()
	for range min(limit.ForListener(), 12_000) {
		f, err := os.Open(os.DevNull)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = f.Close() })
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			limit.Tight()
		}
	})
}

package watchdog

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"
)

func TestSystemdHearsOnlyFromAProcessThatDoesNotHang(t *testing.T) {
	path := filepath.Join(t.TempDir(), "n")
	systemd, err := net.ListenPacket("unixgram", path)
	if err != nil {
		t.Fatal(err)
	}
	defer systemd.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "4000")
	ctx, cancel := context.WithCancel(t.Context())
	looks := 0
	Run(ctx, func() bool {
		if looks++; looks == 5 {
			cancel()
		}
		return looks > 2
	})
	var heard string
	_ = systemd.SetDeadline(time.Now().Add(time.Second)) // All has been sent.
	for buffer := make([]byte, 100); err == nil; {
		var n int
		n, _, err = systemd.ReadFrom(buffer)
		heard += string(buffer[:n]) + " "
	}
	if heard != "READY=1 WATCHDOG=1 WATCHDOG=1  " {
		t.Errorf("systemd heard %q", heard)
	}
}

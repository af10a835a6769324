// Package watchdog lets systemd kill a process that hangs. Its kernel would go on taking connections, and a client
// that has one tries no other address.
package watchdog

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// Run tells systemd that the process has started, and then that it is alive, unless hangs says
// otherwise. It returns when ctx ends, or at once if the unit has no WatchdogSec.
func Run(ctx context.Context, hangs func() bool) {
	_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // Only systemd can tell that it was lost.
	limit, _ := daemon.SdWatchdogEnabled(false)         // or there is none
	for limit > 0 && pace.For(ctx, min(limit/4, time.Second)) {
		if !hangs() {
			_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // The next may arrive.
		}
	}
}

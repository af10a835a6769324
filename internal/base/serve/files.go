package serve

import (
	"os"
	"time"
)

// A fileGauge watches all the process's files, since validation may take more than the
// quarter that a listener leaves it. The zero value never runs short.
type fileGauge struct {
	limit  int64
	looked time.Time
	open   int64
}

// short reports whether the process is near its limit. Where the system does not
// say how many are open (all but Linux from 6.2), it never is.
func (g *fileGauge) short() bool {
	if g.limit > 0 && time.Since(g.looked) > 100*time.Millisecond {
		if info, err := os.Stat("/proc/self/fd"); err == nil {
			g.open = info.Size()
		}
		g.looked = time.Now()
	}
	return g.open > g.limit/16*13
}

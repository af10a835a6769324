package client

import (
	"context"
	"encoding/binary"
	"slices"
	"time"
)

// Published returns when a closed batch's window had a quorum's signatures, by the signers' own
// timestamps. After an outage that is later than its close. It returns zero if it cannot tell.
func (c *Client) Published(ctx context.Context, batch uint64) time.Time {
	for _, turn := range c.newRota(0).queue {
		call, log, cancel, err := c.readLog(ctx, turn.door)
		if err != nil {
			continue
		}
		w, err := log.Window(call, batch)
		if cancel(); err != nil {
			turn.door.shun()
			continue
		}
		var times []int64
		for _, s := range w.Signatures {
			if at := int64(binary.BigEndian.Uint64(s.Checkpoint)); at != 0 { // One that signs after a later window gives none.
				times = append(times, at)
			}
		}
		if slices.Sort(times); len(times) >= c.policy.Quorum {
			return time.Unix(times[c.policy.Quorum-1], 0)
		}
		break
	}
	return time.Time{}
}

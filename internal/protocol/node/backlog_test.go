package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Under two seconds, room hardly grows. Over half a period, the work promised can outlast its receipt.
func TestHowLongSettledNamesMakeRoom(t *testing.T) {
	for period, span := range map[time.Duration]time.Duration{
		2 * time.Second: time.Second,
		4 * time.Second: 2 * time.Second,
		time.Hour:       15 * time.Minute,
	} {
		s := newStage(t, policy.Policy{Period: period})
		s.setSockets(1000)
		s.Tick(s.clock)
		const door = 2
		b, began := s.checks.backlog, s.clock
		b.settled.Add(s.now, 5)
		for _, then := range []struct {
			after time.Duration
			room  int
		}{{span * 7 / 8, 5}, {span * 9 / 8, 0}} {
			s.Tick(began.Add(then.after))
			b.add(door, work{open: int32(openFloors*b.newFloor()) - b.all.open}) // The floor is used up.
			if b.room(door) != then.room {
				t.Errorf("at a period of %v, five names that settled %v ago make room for %d, want %d", period, then.after, b.room(door), then.room)
			}
		}
	}
}

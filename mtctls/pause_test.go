package mtctls

import (
	"testing"
	"time"
)

func TestOneStalledLookDoesNotBlindAWatch(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{0: time.Second, 50 * time.Millisecond: 5 * time.Second, time.Minute: 30 * time.Second} {
		if got := lookPause(took); got != want {
			t.Errorf("a look of %v is followed by a pause of %v", took, got)
		}
	}
}

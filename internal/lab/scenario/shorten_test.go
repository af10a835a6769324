package scenario

import (
	"slices"
	"testing"
	"time"
)

func TestAShortRunKeepsItsRateAndItsOutage(t *testing.T) {
	for length, want := range map[time.Duration][2]time.Duration{
		time.Hour:       {25 * time.Minute, 35 * time.Minute},
		6 * time.Minute: {150 * time.Second, 210 * time.Second},
		time.Minute:     {25 * time.Second, 25*time.Second + shortestFault},
	} {
		s, err := Read("../../../scenarios/reissue.toml")
		if err == nil {
			err = s.Shorten(length)
		}
		if err != nil {
			t.Fatal(err)
		}
		half := 1550 * int(length.Seconds()) / 2
		if from, to := s.Outage(); [2]time.Duration{from, to} != want || !slices.Equal(s.Load.Sizes, []int{half, half}) {
			t.Errorf("in %v: sizes %v, and an outage from %v to %v", length, s.Load.Sizes, from, to)
		}
		if s.Shorten(2*time.Hour) == nil {
			t.Error("it was made longer")
		}
	}
}

package slicesim

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// realJob returns the links and the doors' shares of scenarios/acme-hour.toml.
func realJob(tb testing.TB) Setting {
	var scenario struct {
		Network struct {
			RoundTrips [7][7]time.Duration `toml:"round_trips_ms"`
		}
		Load struct{ Operators [7]int }
	}
	text, err := os.ReadFile("../../../scenarios/acme-hour.toml")
	if err := errors.Join(err, toml.Unmarshal(text, &scenario)); err != nil {
		tb.Fatal(err)
	}
	s := Setting{Doors: scenario.Load.Operators, Sync: 5 * time.Millisecond, Orders: 2000, Span: 200 * time.Second}
	for i, row := range scenario.Network.RoundTrips {
		for j, ms := range row {
			s.RoundTrips[i][j] = ms * time.Millisecond
		}
	}
	return s
}

// BenchmarkWait reports simulated time, which is the same on any machine.
func BenchmarkWait(b *testing.B) {
	for _, c := range []struct {
		name   string
		change func(*Setting)
	}{
		{"healthy", func(*Setting) {}},
		{"near-two-dead", func(s *Setting) { s.Dead = only(2).With(3) }},
		{"far-two-dead", func(s *Setting) { s.Dead = only(6).With(7) }},
		{"near-two-lying", func(s *Setting) { s.Liars = only(2).With(3) }},
		{"far-two-lying", func(s *Setting) { s.Liars = only(6).With(7) }},
		{"syncs-of-250ms", func(s *Setting) { s.Sync = 250 * time.Millisecond }},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := realJob(b)
			c.change(&s)
			for b.Loop() {
				waits, err := s.Waits(1)
				if err != nil || len(waits) != s.Orders {
					b.Fatalf("%d of %d orders got a certificate: %v", len(waits), s.Orders, err)
				}
				b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
				b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
				b.ReportMetric(waits[len(waits)-1].Seconds(), "max-s")
			}
		})
	}
}

// The liars are nearer than two honest operators, so their yeses are among the first five.
func TestLiarsDoNotLeaveEveryFirstEntryShort(t *testing.T) {
	s := realJob(t)
	s.Liars, s.Orders, s.Span = only(2).With(3), 60, 30*time.Second
	waits, err := s.Waits(1)
	if err != nil || len(waits) != s.Orders {
		t.Fatalf("%d of %d orders got a certificate: %v", len(waits), s.Orders, err)
	}
	if median := waits[len(waits)/2]; median > 3*time.Second {
		t.Errorf("the median wait is %v of simulated time, which is that of a second entry", median)
	}
}

// This is the burst of acme-hour.toml, with one operator dead.
func TestABurstDoesNotPauseTheSlices(t *testing.T) {
	s := realJob(t)
	s.Dead, s.Sync, s.Orders, s.Span = only(7), 50*time.Millisecond, 25_000, 20*time.Second
	waits, err := s.Waits(1)
	if err != nil || len(waits) != s.Orders {
		t.Fatalf("%d of %d orders got a certificate: %v", len(waits), s.Orders, err)
	}
	if longest := waits[len(waits)-1]; longest > 6*time.Second {
		t.Errorf("an order waited for %v of simulated time", longest)
	}
}

// With two operators out, one honest vote that a timeout spoils costs the round.
func TestShortBatchesLoseNoOrderToSlowSyncs(t *testing.T) {
	if err := lostToSyncs(t, 200*time.Millisecond); err != nil {
		t.Error(err)
	}
}

// lostToSyncs makes orders at a period of seconds, with two operators dead.
func lostToSyncs(t *testing.T, sync time.Duration) error {
	s := realJob(t)
	s.Period, s.Sync, s.Dead, s.Orders, s.Span = 6*time.Second, sync, only(6).With(7), 200, time.Minute
	waits, err := s.Waits(1)
	if err != nil {
		t.Fatal(err)
	}
	if len(waits) != s.Orders {
		return fmt.Errorf("%d of %d orders got a certificate", len(waits), s.Orders)
	}
	return nil
}

func TestACloseEndsNoOrderThatIsSealed(t *testing.T) {
	if err := lostToSyncs(t, 250*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestKnownBugOrdersExpireWhenASliceTakesMostOfAPeriod(t *testing.T) {
	knownbug.Shows(t, lostToSyncs(t, 350*time.Millisecond))
}

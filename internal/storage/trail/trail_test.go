package trail

import (
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestALineThatIsCutShortHidesNoOther(t *testing.T) {
	trail := In(t.TempDir())
	logtest.Must(t, trail.AddHalt("first"))
	whole, err := os.ReadFile(string(trail))
	logtest.Must(t, err)
	for cut := range len(whole) - 1 {
		logtest.Must(t, os.WriteFile(string(trail), append(whole, whole[:cut]...), 0o600))
		logtest.Must(t, trail.AddHalt("two\n\"lines\""))
		logtest.Must(t, trail.AddHalt("two\n\"lines\""))
		var reasons []string
		logtest.Must(t, trail.Each(func(l Line) { reasons = append(reasons, l.Reason) }, Halt))
		if got := strings.Join(reasons, ","); got != "first,two\n\"lines\"" {
			t.Fatalf("after a line of %d bytes, the reasons are %q", cut, got)
		}
	}
}

func TestWritersDoNotMixTheirLines(t *testing.T) {
	trail, entries := In(t.TempDir()), strings.Repeat("1234567 ", 1<<16)
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			if err := trail.Add(Notice, "entries", entries); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	whole := 0
	logtest.Must(t, trail.Each(func(l Line) { whole += len(l.Entries) / len(entries) }, Notice))
	if whole != 16 {
		t.Errorf("%d of 16 lines are whole", whole)
	}
}

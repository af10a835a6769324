package daemon

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestHealthNamesTheProblem(t *testing.T) {
	l := logtest.New(t, 1, 1, 1, 1, 1)
	expect := func(at time.Time, problem string) {
		t.Helper()
		if h := health(l.Store, at); !strings.Contains(h.Problem, problem) || problem == "" && h.Problem != "" {
			t.Errorf("problem %q, want %q", h.Problem, problem)
		}
	}
	lose := func(n uint64) {
		l.Damage(n, 20)
		logtest.Must(t, l.Scrub(n, func(int) error { return nil }))
	}
	now := time.Now()
	expect(now, "")
	expect(now.Add(71*time.Minute), "batch 5 closed")
	lose(0)
	expect(now, "")
	lose(1)
	expect(now, "live batch 1")

	fork := l.Fork()
	l.Append(1, l.Policy().Members())
	fork.Append(1, l.Policy().Members())
	if l.Publish(fork.Latest()) == nil {
		t.Fatal("took a fork")
	}
	expect(now, "conflict")
}

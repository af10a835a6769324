package operator

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// afterLeaving returns operator 1 with a log that has gone on without the leaver, who has signed none of it.
func afterLeaving(t *testing.T, l *logtest.Log, leaver int) *Operator {
	o, others := open(t, configure(t, l.Policy())), logtest.Everyone&^policy.Set(0).With(leaver)
	l.Append(0, others)
	l.Enact(policytest.Amendment(l.Author.Policy, policytest.Evict(leaver)), others)
	l.Append(0, others)
	l.Append(0, others)
	for n := range l.Count() {
		w, err := l.Window(n)
		logtest.Must(t, err)
		logtest.Must(t, o.store.Publish(w))
	}
	return o
}

func TestALeaverSignsNothingAgainstItsDecision(t *testing.T) {
	for _, forked := range []bool{false, true} {
		l := logtest.New(t)
		founding, size := l.Policy(), map[bool]int{true: 1}[forked]
		decided := l.Fork().Append(size, logtest.Everyone)
		o := afterLeaving(t, l, 1)
		o.standing.Store(&slicehost.View{Summary: slicer.Summary{Recovering: true, Policy: founding, Window: decided}, At: time.Now()})
		err := o.signMissedNow(t.Context())
		want := map[bool]int{true: 3}[forked]
		if unsigned := o.store.Unsigned(1, o.store.Latest().Window); len(unsigned) != want || errors.Is(err, slicer.ErrDiverged) != forked {
			t.Errorf("forked is %t: windows %v are unsigned: %v", forked, unsigned, err)
		}
	}
}

func TestOnlyASignatureOnTheHeldWindowIsTakenFromALeaver(t *testing.T) {
	l := logtest.New(t)
	rival := l.Fork()
	rival.Append(1, logtest.Everyone)
	o := afterLeaving(t, l, 7)
	held, err := l.Window(0)
	logtest.Must(t, err)
	collect := func(from *logtest.Log, want bool) {
		t.Helper()
		hc := &http.Client{Transport: answeredBy{http.StripPrefix("/op7", from.Handler)}}
		took := o.collect(t.Context(), hc, o.Newest(), 7, 0)
		if w, err := o.store.Window(0); err != nil || took != want || w.Signers().Has(7) != want || o.store.Progress().Forks > 0 {
			t.Fatalf("took it: %t, want %t: %v", took, want, err)
		}
	}
	collect(l, false)
	collect(rival, false)
	l.Sign(held.Window, logtest.Everyone)
	collect(l, true)
}

type answeredBy struct{ http.Handler }

func (h answeredBy) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// Its slicer never opens, since peers do not tell a leaver where slices begin.
func TestALeaverSignsWithoutItsSlicerOnlyIfItHasNoDecisions(t *testing.T) {
	o := afterLeaving(t, logtest.New(t), 1)
	unsigned := func() int {
		logtest.Must(t, o.signMissedNow(t.Context()))
		return len(o.store.Unsigned(1, o.store.Latest().Window))
	}
	decisions := filepath.Join(o.dir.WAL, "segment")
	if logtest.Must(t, os.WriteFile(decisions, nil, 0o600)); unsigned() != 3 {
		t.Error("it signs before it has read its decisions")
	}
	if logtest.Must(t, os.Remove(decisions)); unsigned() != 0 {
		t.Error("it does not sign on an empty disk")
	}
}

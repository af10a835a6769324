package survey

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestADenseLogIsReported(t *testing.T) {
	logtest.EachDense(t, []int{3, 0}, func(t *testing.T, l *logtest.Log) {
		fork := l.Fork()
		fork.Append(300, logtest.Everyone)
		l.Slice(7, l.Append(300, 0b1111110).Size-1)
		forged := l.View().Marshal()
		forged[strings.Index(string(forged), string(l.Latest().Cosignatures()[0].Signature))] ^= 1
		r, err := Take(t.Context(), l.Policy().Founding(), []string{l.URL, serveBytes(t, forged), fork.URL})
		logtest.Must(t, err)
		want := Window{l.Latest().Number, l.Latest().Hash(), l.Policy().Close(l.Latest().Number), 300, 0b1111110}
		if r.Window == nil || *r.Window != want || r.Mirrors[0].State != OK || r.Mirrors[1].State != Wrong {
			t.Errorf("the window is %+v, want %+v; the mirrors are %+v", r.Window, want, r.Mirrors)
		}
		if !strings.Contains(strings.Join(r.Problems, "; "), "the log has forked") {
			t.Errorf("the problems are %q", r.Problems)
		}
	})
}

func serveBytes(t *testing.T, body []byte) string {
	return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }))
}

func TestConflictingSlicesAreAForkOnlyIfTooManySignedBoth(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	fork := *ca
	for name, side := range map[string]*policytest.CA{"a.test": ca, "b.test": &fork} {
		side.Slice(policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{name}, Validators: 0b111110})
	}
	for liars, forked := range map[int]bool{2: false, 3: true} {
		signed := func(side *policytest.CA) []byte {
			return message.Join(message.SliceSigned, side.SignSlice([]int{1, 2, 3}[:liars]...).Marshal())
		}
		finding, err := evidence.Check(ca.Policy, message.NewVerifier(), evidence.New(signed(ca), signed(&fork)))
		logtest.Must(t, err)
		r := &Report{Operators: []Operator{{Number: 4, Proves: []evidence.Finding{finding}}}}
		if r.noteProvenFork(ca.Policy); (len(r.Problems) > 0) != forked {
			t.Errorf("with %d liars, the problems are %q", liars, r.Problems)
		}
	}
}

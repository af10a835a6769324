package audit_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

func TestUpdatesAndLandmarksAreChecked(t *testing.T) {
	l := logtest.New(t, 1, 0, 300, 1, 1, 1)
	old := l.Fork()
	l.Append(1, l.Policy().Members())
	options := audit.Options{Sample: 1}
	for _, path := range []string{api.PathUpdate, api.PathLandmarks} {
		expect(t, l, run(t, l, options, altering(t, l.Handler, path, flip)), audit.Wrong, path)
		mux := http.NewServeMux()
		mux.Handle("/", l.Handler)
		mux.Handle(path, old.Handler)
		expect(t, l, run(t, l, options, logtest.Serve(t, mux)), audit.Stale, "its ")
	}
	onlyDeltas := altering(t, l.Handler, api.PathUpdate, func(b []byte) []byte {
		if !bytes.HasPrefix(b, []byte{0x42, 1, 0}) {
			return flip(b)
		}
		return b
	})
	expect(t, l, run(t, l, options, onlyDeltas), audit.Wrong, "?have=")
}

func TestThePolicyFileIsChecked(t *testing.T) {
	l := logtest.New(t, 1)
	founding := l.Policy()
	l.Amend(policytest.Rotate(3))
	serving := func(p *policy.Policy) audit.Result {
		mux := http.NewServeMux()
		mux.Handle("/", l.Handler)
		mux.HandleFunc(api.PathPolicy, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(p.Marshal()) })
		return run(t, l, audit.Options{}, logtest.Serve(t, mux))
	}
	expect(t, l, serving(founding), audit.OK, "")
	expect(t, l, serving(l.Policy()), audit.OK, "")
	other, _ := policytest.New(policy.Policy{Capacity: 9}, 7)
	expect(t, l, serving(other), audit.Wrong, "another log")
}

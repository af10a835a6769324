package audit_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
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

package survey

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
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

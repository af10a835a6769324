package mirror_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

func awaitDropped(t *testing.T, f *mirror.Follower, why string) {
	t.Helper()
	logtest.Eventually(t, "the source is dropped", func() bool { return f.Sources()[0].State == "dropped" })
	if got := f.Sources()[0].Error; !strings.Contains(got, why) {
		t.Errorf("it is dropped for %q, want %q", got, why)
	}
}

func TestCopiesADenseLogFromAnExport(t *testing.T) {
	logtest.EachDense(t, []int{0, 256, 700, 0, 3}, func(t *testing.T, l *logtest.Log) {
		l.Slice(7, l.Append(300, firstFive).Size-1)
		dir, c := t.TempDir(), logtest.NewCopy(t, l.Policy().Founding(), logstore.Config{})
		_, err := export.Run(t.Context(), l.Store, export.Options{Dir: dir})
		logtest.Must(t, err)
		follow(t, c, mirror.Options{}, logtest.Serve(t, http.FileServer(http.Dir(dir))))
		logtest.Eventually(t, "the cosignature has come", func() bool { return slices.Equal(c.Tip().Cosigned, l.Tip().Cosigned) })
		awaitWhole(t, c, l)
	})
}

func TestAWrongEdgeOrCosignatureIsNotCopied(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		w := l.Append(300, firstFive)
		l.Slice(7, w.Size-1)
		for path, part := range map[string][]byte{api.EdgePath(w.Number): l.Author.Before.Hashes[0][:], api.PathView: l.Latest().Cosignatures()[0].Signature} {
			liar := logtest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if r.URL.Path != path && r.URL.Path != api.PathUpdate {
					l.Handler.ServeHTTP(out, r)
					return
				}
				answer := httptest.NewRecorder()
				l.Handler.ServeHTTP(answer, r)
				_, _ = out.Write(bytes.Replace(answer.Body.Bytes(), part, make([]byte, len(part)), 1))
			}))
			c := emptyCopy(t, l)
			f, stop := follow(t, c, mirror.Options{}, liar)
			awaitDropped(t, f, path)
			if stop(); c.SignersOf(w.Number, w.Size-2).Has(7) {
				t.Errorf("with %s wrong, the copy counts the cosignature", path)
			}
			follow(t, c, mirror.Options{}, l.URL)
			awaitWhole(t, c, l)
		}
	})
}

func TestAWindowThatRewritesTheLogIsNotServed(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		hidden, c := l.Fork(), emptyCopy(t, l)
		hidden.Append(5, logtest.Everyone)
		last := l.Append(5, logtest.Everyone)
		f, _ := follow(t, c, mirror.Options{}, l.URL)
		awaitWhole(t, c, l)
		l.AppendOver(hidden, 5)
		logtest.Eventually(t, "it has judged the window", func() bool { return f.Sources()[0].State == "dropped" || c.Latest().Number > last.Number })
		if c.Latest().Number > last.Number {
			t.Fatal("it serves the window")
		}
		awaitDropped(t, f, "does not extend")
	})
}

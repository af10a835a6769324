package logclient_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/window"
)

// recorder is a transport to a handler, which notes the status of each answer.
type recorder struct {
	http.Handler
	statuses []int
}

func (r *recorder) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	r.ServeHTTP(w, req)
	r.statuses = append(r.statuses, w.Code)
	return w.Result(), nil
}

func TestUpdateFetchesNothingTwice(t *testing.T) {
	for _, export := range []bool{false, true} {
		l := logtest.New(t, 1)
		mux, want := http.NewServeMux(), []int{200, 304, 200}
		mux.Handle("/", l.Handler)
		if export {
			mux.Handle(api.PathUpdate, http.NotFoundHandler())
			want = []int{404, 200, 304, 200}
		}
		calls := &recorder{Handler: mux}
		c, err := logclient.New("http://source.test", l.Policy(), &http.Client{Transport: calls})
		logtest.Must(t, err)
		var held window.View
		for i := range 3 {
			if i == 2 {
				l.Append(1, l.Policy().Members())
			}
			held, err = c.Update(t.Context(), held)
			if logtest.Must(t, err); held.Tag() != l.View().Tag() {
				t.Fatalf("export %t, call %d: got %v", export, i, held.Summary())
			}
		}
		if !slices.Equal(calls.statuses, want) {
			t.Errorf("export %t: statuses %v, want %v", export, calls.statuses, want)
		}
	}
}

func TestUpdateFromASourceThatIsBehind(t *testing.T) {
	l := logtest.New(t, 1)
	c, err := logclient.New(l.Fork().URL, l.Policy(), nil)
	logtest.Must(t, err)
	l.Append(1, l.Policy().Members())
	if _, err := c.Update(t.Context(), l.View()); !errors.Is(err, window.ErrBehind) {
		t.Errorf("got %v", err)
	}
}

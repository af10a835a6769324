package serve

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
)

func TestARelayedAnswerHasItsFieldsAndNoValueAddsOne(t *testing.T) {
	got := httptest.NewRecorder()
	w := &recorder{to: func(r Reply) { r.Write(got) }}
	w.Header().Set("Allow", "a\r\nInjected: b")
	w.Header()["Injected: c\r\nBad"] = []string{"d"}
	Reply{Status: http.StatusCreated, Fields: Fields{}.Add("Link", "e", ": f").Add("Location", "g\nInjected: h").Add("Link", "i"), Body: []byte("j")}.Write(w)
	w.end(false)
	want := http.Header{"Allow": {"a  Injected: b"}, "Link": {"e: f", "i"}, "Location": {"g Injected: h"}, "Content-Length": {"1"}}
	if got.Code != http.StatusCreated || got.Body.String() != "j" || !reflect.DeepEqual(got.Header(), want) {
		t.Errorf("got %d, %q and %q", got.Code, got.Header(), got.Body)
	}
}

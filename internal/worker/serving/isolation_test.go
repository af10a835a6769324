package serving

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/serve"
)

func TestACallGetsNothingOfAnother(t *testing.T) {
	until, wake := context.WithCancel(t.Context())
	defer wake()
	parked := make(chan bool)
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		body := string(must(io.ReadAll(r.Body)))
		w.Header().Set("For-"+body, "yes")
		switch body {
		case "Parked":
			parked <- serve.Park(until, w, r, func(http.ResponseWriter, error) context.Context { return nil })
		case "Refused":
			http.Error(w, "a secret", http.StatusForbidden)
		}
	})
	w := r.worker("a")
	waiting := w.begin(bothWays[0], "Parked")
	<-parked
	for range 20 {
		w.post(bothWays[0], "Refused")
		if got := w.post(bothWays[0], "Plain"); got.status != http.StatusOK || got.body != "" || got.header.Get("For-Refused")+got.header.Get("For-Parked") != "" {
			t.Fatalf("got %+v", got)
		}
	}
	wake()
	if got := <-waiting; got.header.Get("For-Parked") == "" || got.header.Get("For-Plain") != "" {
		t.Errorf("the parked call got %+v", got)
	}
}

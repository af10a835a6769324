package balance

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestCallsAreSpreadOverTheWorkersThatAnswer(t *testing.T) {
	b := New(map[string][]string{"door:1": {"a:1", "b:1", "dead:1", "hung:1"}}, nil)
	served, hung := map[string]int{}, 0
	client := http.Client{Transport: b.Before(roundTripper(func(r *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(r.Body)
		switch r.URL.Host {
		case "dead:1":
			return nil, errors.New("refused")
		case "hung:1":
			hung++
			b.doors["door:1"][3].down()
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		if r.Host != "door:1" || string(body) != "order" {
			t.Errorf("a worker got %q for %s", body, r.Host)
		}
		served[r.URL.Host]++
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}))}
	for range 200 {
		resp, err := client.Post("http://door:1/", "text/plain", strings.NewReader("order"))
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
	}
	if served["a:1"] == 0 || served["b:1"] == 0 || hung != 1 {
		t.Errorf("the workers served %v, and the one that hung was called %d times", served, hung)
	}
}

package balance

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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

func TestATLSConnectionStaysWithItsWorker(t *testing.T) {
	served := map[string]int{}
	b := New(map[string][]string{"door:1": {"a:1", "b:1", "c:1"}}, nil).Before(roundTripper(func(r *http.Request) (*http.Response, error) {
		served[r.URL.Host]++
		return &http.Response{Body: http.NoBody}, nil
	}))
	ctx := Connected(t.Context(), func(address string) bool { return served[address] > 0 })
	for range 50 {
		resp, err := b.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, "https://door:1/", nil))
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
	}
	if len(served) != 1 {
		t.Errorf("one client shook hands with %v", served)
	}
}

// A reverse proxy's calls have a body that can be read only once.
func TestACallThatCameThroughAProxyGoesToAnotherWorker(t *testing.T) {
	b := New(map[string][]string{"door:1": {"dead:1", "dead:2", "dead:3", "a:1"}}, nil)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "door:1"})
	proxy.Transport = b.Before(roundTripper(func(r *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(r.Body)
		if r.URL.Host != "a:1" {
			return nil, errors.New("reset")
		}
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
	}))
	for range 50 {
		w := httptest.NewRecorder()
		if proxy.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/acme/new-order", strings.NewReader("order"))); w.Body.String() != "order" {
			t.Fatalf("got %d %q", w.Code, w.Body)
		}
	}
}

func TestACallIsReadWholeBeforeItGoesToADoorWithNoWorkers(t *testing.T) {
	body := strings.NewReader("order")
	resp, err := New(nil, nil).Before(roundTripper(func(*http.Request) (*http.Response, error) {
		return &http.Response{Body: http.NoBody}, nil
	})).RoundTrip(httptest.NewRequest(http.MethodPost, "/", io.NopCloser(body)))
	if err != nil || body.Len() > 0 {
		t.Fatalf("%d bytes are unread: %v", body.Len(), err)
	}
	resp.Body.Close()
}

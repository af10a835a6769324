package logclient

import (
	"errors"
	"net/http"
	"testing"
	"time"
)

func TestARefusalSaysWhenToComeBack(t *testing.T) {
	for _, c := range []struct {
		status int
		header string
		want   time.Duration
		is     error
	}{
		{429, "30", 30 * time.Second, ErrBusy},
		{429, "1", time.Second, ErrBusy},
		{429, "", 0, ErrBusy},
		{429, "-5", 0, ErrBusy},
		{429, "99999999999999999999999", maxRetryAfter, ErrBusy},
		{429, "Fri, 31 Dec 2100 23:59:59 GMT", maxRetryAfter, ErrBusy},
		{429, "Fri, 31 Dec 1999 23:59:59 GMT", 0, ErrBusy},
		{503, "30", 30 * time.Second, ErrNotYet},
		{503, "1", 0, ErrNotYet},
	} {
		err := statusError(&http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.header}}}, nil)
		if got := RetryAfter(err); got != c.want || !errors.Is(err, c.is) {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestARefusalKeepsItsDetail(t *testing.T) {
	err := statusError(&http.Response{StatusCode: http.StatusBadRequest}, []byte(`{"type":"malformed","detail":"no such\nentry"}`))
	if want := `HTTP status 400: "no such\nentry"`; err.Error() != want {
		t.Errorf("got %s, want %s", err, want)
	}
}

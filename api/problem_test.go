package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

func TestErrorsSurviveTheWire(t *testing.T) {
	for code, want := range map[int]error{
		404: ErrUnknown,
		410: ErrExpired,
		503: &RetryError{Reason: "busy", After: 1500 * time.Millisecond},
		400: &Problem{Type: "caa", Name: "a.test", Detail: "forbidden"},
	} {
		var got Problem
		data, err := json.Marshal(NewProblem(fmt.Errorf("wrapped: %w", want)))
		if err := errors.Join(err, json.Unmarshal(data, &got)); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(got.Err(), want) || got.StatusCode() != code {
			t.Errorf("%v came back as %v, status %d", want, got.Err(), got.StatusCode())
		}
	}
}

func TestRetryAfterCannotOverflow(t *testing.T) {
	for _, seconds := range []float64{-1e300, 1e300} {
		retry, ok := errors.AsType[*RetryError]((&Problem{Type: TypeTryLater, RetryAfter: seconds}).Err())
		if !ok || retry.After < 0 {
			t.Errorf("%g seconds became %+v", seconds, retry)
		}
	}
}

func TestVerdictOnNoSuchName(t *testing.T) {
	v := NewVerdict(3, request.Verdict{Problem: request.DNS, Name: 200, Detail: "SERVFAIL"}, []string{"a.test"})
	if got := v.String(); got != "no: dns: SERVFAIL" {
		t.Errorf("got %q", got)
	}
}

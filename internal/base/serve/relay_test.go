package serve

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

type courierFunc func(*Answer)

func (courierFunc) Parked()            {}
func (f courierFunc) Answer(a *Answer) { f(a) }

func TestAnswerThatServesAgainIsNotLateForAnEarlierCall(t *testing.T) {
	r := &Relay{emptyBudget(1<<20, relayedCost, restingCost), func(h http.Handler) http.Handler { return h }}
	delay := time.Hour
	l, _ := r.Accept(t.Context(), "192.0.2.1:1", 0, Ample, courierFunc(func(a *Answer) { delay = a.Delay }))
	defer l.Close()
	if l.Serve(http.NotFoundHandler(), httptest.NewRequest(http.MethodGet, "/", nil), &Answer{Delay: time.Minute}); delay != 0 {
		t.Errorf("it is %v late", delay)
	}
}

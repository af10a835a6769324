package amend

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

func TestAnAmendmentThatMayHaveBeenKeptIsNotCalledRefused(t *testing.T) {
	url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.NewProblem(&api.RetryError{Reason: "there is no quorum"}))
	}))
	var template policy.Policy
	for number := range 4 {
		template.Operators = append(template.Operators, policy.Operator{URL: fmt.Sprint(url, "/", number)})
	}
	template.Start = time.Now().Truncate(time.Second)
	p, _ := policytest.New(template, 4)
	c := &Consortium{http: http.DefaultClient}
	_, refusals := c.post(t.Context(), &Proposal{Before: p, Amendment: policytest.Amendment(p, policytest.Evict(4))})
	if err := report(io.Discard, 0, refusals); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("it says %v", err)
	}
	if err := report(io.Discard, 0, errors.New("it is a rival")); err == nil || errors.Is(err, ErrUnconfirmed) {
		t.Error("a refusal passes")
	}
}

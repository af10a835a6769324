package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

// In an upgraded log its slicer starts only after the copy, and the others may need its pulse to recover.
func TestAnEmptyOperatorCopiesTheLogOfPeersThatHaveNotRecovered(t *testing.T) {
	var others http.Handler
	var template policy.Policy
	for range 7 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { others.ServeHTTP(w, r) }))
		defer server.Close()
		template.Operators = append(template.Operators, policy.Operator{URL: server.URL})
	}
	ca := policytest.NewCA(template)
	empty, recovering := open(t, configure(t, ca.Policy)), open(t, configure(t, ca.Policy))
	ca.Issue()
	logtest.Must(t, recovering.store.Stage(ca.Window, nil))
	logtest.Must(t, recovering.store.Publish(ca.View()[0]))
	others = recovering.public

	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- empty.followLog(ctx) }()
	defer func() { stop(); <-done }()
	logtest.Eventually(t, "it has the window", func() bool { return empty.store.Latest() != nil })

	answer := httptest.NewRecorder()
	if others.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, api.PathTip, nil)); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("the public gets a tip that may be stale: status %d", answer.Code)
	}
}

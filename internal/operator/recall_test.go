package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

// openAmended returns a recovering operator whose policy file is the founding one,
// and whose log has the admission of operator 8.
func openAmended(t *testing.T) (*Operator, *config.Config) {
	ca := policytest.NewCA(policy.Policy{})
	c := configure(t, ca.Policy)
	o := open(t, c)
	ca.Amend([]policytest.Change{policytest.Evict(7), policytest.Admit(8)})
	logtest.Must(t, o.store.Stage(ca.Window, nil))
	logtest.Must(t, o.store.Publish(ca.View()[0]))
	return o, c
}

func TestARecoveringOperatorServesItsAmendmentsAndDeniesNone(t *testing.T) {
	o, _ := openAmended(t)
	for path, want := range map[string]int{
		api.AmendmentPath(1): http.StatusOK, api.AmendmentPath(2): http.StatusServiceUnavailable, api.PathView: http.StatusServiceUnavailable,
	} {
		answer := httptest.NewRecorder()
		if o.parts.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil)); answer.Code != want {
			t.Errorf("%s: status %d, want %d", path, answer.Code, want)
		}
	}
}

func TestAPeerTableMayNameANewcomerThatOnlyTheLogHas(t *testing.T) {
	o, c := openAmended(t)
	logtest.Must(t, o.dir.Close())
	c.Peers = []config.Peer{{Number: 9, Address: "127.0.0.1:1"}}
	if _, err := Open(c, o.log, Parts{}); err == nil {
		t.Fatal("it starts with the address of a stranger")
	}
	c.Peers[0].Number = 8
	open(t, c)
}

// No peer speaks to it, and the others serve nothing but the record.
func TestAnOperatorWithNoQuorumAsksForAmendments(t *testing.T) {
	var others http.Handler
	template := policy.Policy{Period: time.Second}
	for range 7 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { others.ServeHTTP(w, r) }))
		defer server.Close()
		template.Operators = append(template.Operators, policy.Operator{URL: server.URL})
	}
	ca := policytest.NewCA(template)
	missed, informed := open(t, configure(t, ca.Policy)), open(t, configure(t, ca.Policy))
	ca.Amend([]policytest.Change{policytest.Rotate(1)})
	logtest.Must(t, informed.store.Stage(ca.Window, nil))
	logtest.Must(t, informed.store.Publish(ca.View()[0]))
	others = informed.parts.public

	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- missed.runNode(ctx) }()
	go func() { done <- missed.recallAmendments(ctx) }()
	defer func() { stop(); <-done; <-done }()
	logtest.Eventually(t, "the node knows the amendment", func() bool {
		s := missed.session.Load()
		return s != nil && s.view.Load().Policy.Revision() == 1
	})
}

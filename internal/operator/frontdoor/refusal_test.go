package frontdoor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

// A closingIssuer is open for the first few times that it is asked.
type closingIssuer struct {
	*issuertest.Issuer
	open, refused int
}

func (i *closingIssuer) Refusal(requests int) error {
	if i.open--; i.open >= 0 {
		return nil
	}
	i.refused += requests
	return &api.RetryError{Reason: "busy", After: 3 * time.Second}
}

func TestClosedIssuerCostsNoScreening(t *testing.T) {
	issuer := &closingIssuer{Issuer: issuertest.New(t, policy.Policy{})}
	door := issuer.Serve(issuer)
	problem := decode[api.Problem](t, call(door, api.PathRequests, strings.NewReader("not even, JSON")), 503)
	if problem.RetryAfter != 3 || issuer.refused != 2 {
		t.Errorf("got %+v, and %d were counted", problem, issuer.refused)
	}

	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprintf("site%d.test", i))
	}
	issuer.open, issuer.refused = 2, 0 // it closes in the middle of the call
	decode[api.Problem](t, call(door, api.PathRequests, submission(issuer.Requests(names...)...)), 503)
	if len(issuer.Pending()) > 0 || issuer.refused != len(names) {
		t.Errorf("%d reached the issuer, and %d were counted", len(issuer.Pending()), issuer.refused)
	}
}

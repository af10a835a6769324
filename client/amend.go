package client

import (
	"context"
	"net/http"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
)

// Amend hands the operator a fully signed amendment. That it takes it is no promise:
// the amendment is made only when a signed window records it.
func (o *Operator) Amend(ctx context.Context, amendment *policy.Amendment) error {
	a, err := o.do(ctx, api.PathAmendments, amendment.Marshal(), 0)
	if err != nil {
		return err
	}
	if a.code < http.StatusOK || a.code >= http.StatusMultipleChoices {
		return a.failure()
	}
	return nil
}

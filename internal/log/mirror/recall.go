package mirror

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/policy"
)

// recallPatience is how long the operators have to serve each amendment.
const recallPatience = 10 * time.Second

// Recall returns the policy to open the store in dir with, for an operator whose policy
// file has p, and whose keys insist on amendments that the store may have lost.
//
// That is p, unless insist refuses all that p and the store know. It is then the newest
// that p's operators can prove, as `lantern amend fetch` would get it, provided that insist
// takes that. So the keys judge the answer, and no source is trusted. Recall writes
// nothing: a follower brings the records back.
func Recall(ctx context.Context, dir string, p *policy.Policy, insist func(*policy.Policy) error) *policy.Policy {
	held := logstore.ReadPolicy(dir, p)
	if insist(held) == nil {
		return p
	}
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	sources := logclient.Operators(held, hc)
	newest, _ := sources.Newest(ctx, recallPatience) // What was proved before a failure may be enough.
	if insist(newest) != nil {
		return p
	}
	return newest
}

package operator

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) newJudge(with Parts) *revoke.Judge {
	return revoke.New(revoke.Options{
		Log: o.store, Names: o.names, Archive: o.archive, Accounts: o.acme.Accounts, Orders: o.acme.Orders.Store, Validate: o.acme.Submit,
		Board: revoke.OpenBoard(with.Disk, filepath.Join(o.config.Data, revoke.NoticeFile), o.store, o.log),
		Now:   func() time.Time { return o.parts.now() }, Logger: o.log,
	})
}

// recallRevocations tells the judge, once, of those that were on their way before this start. No
// verdict is asked for twice, and renewal information must know of them. It returns nil.
func (o *Operator) recallRevocations(ctx context.Context) error {
	for pace.For(ctx, 200*time.Millisecond) {
		var found map[uint64][]tally.Outcome
		s, err := o.ready()
		if err != nil || s.ask(func(n *node.Node) { found = n.Revocations() }) != nil {
			continue
		}
		for batch, places := range found {
			for _, place := range places {
				if r, err := s.stored.request(s.wal, o.Newest(), place); err == nil { // or it is new, and is still to be judged
					o.judge.Expect(r.Revocation.List, batch)
				}
			}
		}
		break
	}
	return nil
}

// acmeRules are the validator's, and also refuse listed keys.
type acmeRules struct {
	*validate.Validator
	judge *revoke.Judge
}

func (r acmeRules) Screen(req *request.Request) request.Verdict {
	return cmp.Or(r.judge.ScreenSubject(req.Key), r.Rules.Screen(req))
}

// Origin implements frontdoor.Issuer.
func (o *Operator) Origin(ctx context.Context, index uint64) (origin *api.Origin, _ error) {
	s, err := o.ready()
	if err != nil || !o.servesLog() {
		return nil, errCatchingUp()
	}
	if s.inPublicTurn(ctx, func() { origin, err = o.judge.Origin(index) }) != nil {
		return nil, errCancelled()
	}
	return origin, err
}

// revoked describes a revocation that has been carried out.
func revoked(s *api.Status, r *request.Request, o archive.Result) *api.Status {
	s.State, s.Detail = api.Revoked, fmt.Sprintf("The list of batch %d has the revocation.", o.Batch)
	if len(r.Revocation.List.Keys()) > 0 {
		s.Detail += " No key that it lists will be certified again."
	}
	return s
}

// barred says why a request was rejected although a quorum said yes.
func barred(r *request.Request) string {
	if r.Revocation != nil {
		return "The operators approved the revocation, but the lists of both its batches were full. Send it again."
	}
	return "The key was revoked as compromised while the request waited. Make a new key."
}

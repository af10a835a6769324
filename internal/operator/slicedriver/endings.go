package slicedriver

import (
	"cmp"
	"errors"

	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// judge returns what the log's first endings have against another, or else the failure of the table.
func (with Tools) judge(count uint64, e *ending.Ending) (obstacle, _ error) {
	err := ending.Judge(with.Endings.At(count), e)
	if ending.IsSettled(err) || errors.Is(err, ending.ErrEarly) || errors.Is(err, ending.ErrNotCopied) {
		return err, nil
	}
	return nil, err
}

// endingFacts asks no desk. The parcel, which is synced before a yes leaves, is all the evidence there is.
func (with Tools) endingFacts(t *slicer.Examine, it seal.Item) (f verdict.Facts, err error) {
	if with.TakeCore != nil { // A door can make up any number, and each costs two signatures and its account's history.
		defer with.TakeCore()()
	}
	e := ending.Of(it.Request)
	if forged := e.Check(); forged != nil {
		return verdict.Facts{Proof: verdict.Of(request.Refusal(request.Unauthorized, 0, forged.Error()))}, nil
	}
	f.Proof = verdict.Of(request.Verdict{})
	f.Obstacle, err = with.judge(t.Endings, e)
	switch f.Indexed = !errors.Is(f.Obstacle, ending.ErrNotCopied); {
	case f.Obstacle != nil:
	case with.Vouch != nil:
		f.Account = with.Vouch(e)
	case len(e.Signed) > 0:
		f.Account = verdict.Of(request.Verdict{})
	default:
		f.Account = verdict.Of(request.Refusal(request.Unauthorized, 0, "the deactivation is not signed"))
	}
	return f, err
}

// laterSigner returns the [seal.Item.Signer] of a request.
func laterSigner(p *policy.Policy, r *request.Request) (thumbprint string) {
	if keys := order.AccountKeys(p, r); len(keys) > 1 {
		thumbprint, _ = request.Thumbprint(keys[len(keys)-1]) // The change to it has passed.
	}
	return thumbprint
}

// signersEnding returns the [verdict.Facts.SignersEnding] of an item whose proof holds. The
// signer of a request that an earlier release held may have been settled then, so its desk decides.
func (with Tools) signersEnding(t *slicer.Examine, it seal.Item, later string) (*ending.Ending, error) {
	if t.Endings == 0 || it.Held || it.Request.Method == request.Approval || revoke.NeedsNoAccount(it.Request) {
		return nil, nil
	}
	first, _ := request.Thumbprint(it.Request.Account) // A key that has none is no account's.
	e, err := with.Endings.At(t.Endings).Ended(cmp.Or(later, first))
	if errors.Is(err, ending.ErrNotCopied) {
		err = ErrNotIndexed
	}
	return e, err
}

func (with Tools) appendEndings(steps []slicer.Step) error {
	page := ending.Page{Before: steps[0].Before.Endings()}
	for _, step := range steps {
		page.Records = append(page.Records, step.Change.Endings...)
	}
	if len(page.Records) == 0 {
		return nil
	}
	return with.Endings.Append(page)
}

package audit

import (
	"context"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// checkLiveLists checks every list that the source's newest window names. Without any
// one of them, no reader can use that window.
func (e *exam) checkLiveLists(ctx context.Context) error {
	for n := e.top.First(); n <= e.top.Number; n++ {
		if err := e.note(e.checkList(ctx, e.top, n)); err != nil {
			return err
		}
	}
	return nil
}

// checkList checks the revocation list of batch n, if w names one.
func (e *exam) checkList(ctx context.Context, w *window.Signed, n uint64) error {
	hash := w.RevocationsOf(n)
	if hash == (mtc.Hash{}) {
		return nil
	}
	_, err := obtain(ctx, e, func(ctx context.Context) (*revocation.List, error) { return e.client.Revocations(ctx, n, hash) })
	return e.accuse(err, nil, w)
}

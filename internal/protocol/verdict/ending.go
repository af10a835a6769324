package verdict

import (
	"cmp"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

// newEnding is the verdict on an ending. What the log has against it is never final: a door that is
// behind would call it refused, and its own log will tell it soon enough.
func newEnding(f Facts) request.Verdict {
	switch {
	case !f.Proof.Holds():
		return f.Proof.or("the owner's signature has yet to be checked")
	case !f.Indexed:
		return notYet(ending.ErrNotCopied.Error())
	case f.Obstacle != nil:
		return notYet(f.Obstacle.Error())
	}
	return f.Account.or("this operator cannot vouch for the key change or deactivation yet")
}

// signer refuses what a key has signed once the log has ended that key. Package apply does the same for the
// slices after the endorsement, and goes by the signer that the item names.
func signer(it seal.Item, f Facts) request.Verdict {
	var misnamed, ended request.Verdict
	if it.Signer != f.Signer {
		misnamed = notYet("the front door has named another signer than the proof has")
	}
	switch {
	case f.SignersEnding == nil || it.Request.Revocation == nil && len(f.Entries) > 0: // An entry has been acknowledged, and may be mended.
	case f.SignersEnding.IsChange():
		ended = request.Refusal(request.Unauthorized, 0, "the account has changed to another key")
	default:
		ended = request.Refusal(request.Unauthorized, 0, "the account is deactivated")
	}
	return cmp.Or(ended, misnamed)
}

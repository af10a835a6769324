package revoke

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/request"
)

// succession checks that a signer acts for the account that has, or had, a key. It returns that key and each one since.
func (q *inquiry) succession(key, signer []byte, otherwise string) ([][]byte, error) {
	theirs, _ := request.Thumbprint(key) // It has been validated.
	signers, bad := request.Thumbprint(signer)
	owner, err := account.ForSigner(q.Accounts, theirs, signers)
	if err != nil {
		return nil, err
	}
	if bad != nil || !owner.Had(signers) {
		return nil, refuse(request.Unauthorized, "%s", otherwise)
	}
	if err := owner.Allows(signers); err != nil {
		return nil, refuse(request.Unauthorized, "%v", err)
	}
	keys := [][]byte{key}
	for _, change := range owner.ChangesSince(theirs) {
		keys = append(keys, change.Next)
	}
	return keys, nil
}

// checkKeyNotListed checks that a signer may count on the control that a key has shown. A listed key passes none on.
func (q *inquiry) checkKeyNotListed(key, signer []byte, otherwise string) error {
	keys, err := q.succession(key, signer, otherwise)
	if err != nil {
		return err
	}
	return q.checkUnlisted(keys...)
}

func (q *inquiry) checkUnlisted(accountKeys ...[]byte) error {
	listed, err := rules.AnyListed(q.isListed, accountKeys...)
	if listed {
		return refusal{verdict.ListedAccount()}
	}
	return err
}

func waitsForAccount(err error) bool {
	return errors.Is(err, account.ErrBehind) || errors.Is(err, account.ErrImporting) || errors.Is(err, ending.ErrNotCopied)
}

package account

import "errors"

// A Keeper has an operator's own copy of the records, and can bring one up to date.
type Keeper interface {
	Records
	// Asked reports whether a quorum has lately been asked about a key because of this very
	// signer. If not, it sees to that. It does not wait.
	Asked(thumbprint, signer string) bool
}

// ErrAsking means that an answer has to wait for the other operators.
var ErrAsking = errors.New("this operator is asking the others about the account")

// ForSigner is [ByKey] for one who is to judge a signer. Only five operators need have heard of a
// key change, so a copy that lacks the signer is no reason for a final no until a quorum has been
// asked. Its error may be [ErrAsking].
func ForSigner(k Keeper, thumbprint, signer string) (Account, error) {
	for asked := []string(nil); ; {
		a, err := ByKey(k, thumbprint)
		doubt := a.Doubt(asked)
		if err != nil || doubt == "" || !a.Closed && a.Had(signer) {
			return a, err
		}
		if asked = append(asked, doubt); !k.Asked(doubt, signer) {
			return Account{}, ErrAsking
		}
	}
}

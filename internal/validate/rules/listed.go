package rules

import (
	"crypto/sha256"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// AnyListed reports whether one of some keys has been revoked as compromised, itself or as its [revocation.Twin].
// listed answers for a hash. Its error is returned only if no key is known to be listed.
func AnyListed(listed func(mtc.Hash) (bool, error), spkis ...[]byte) (_ bool, doubt error) {
	for _, spki := range spkis {
		for _, form := range [][]byte{spki, revocation.Twin(spki)} {
			if form == nil {
				continue
			}
			if yes, err := listed(sha256.Sum256(form)); yes {
				return true, nil
			} else if err != nil {
				doubt = err
			}
		}
	}
	return false, doubt
}

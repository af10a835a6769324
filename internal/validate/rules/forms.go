package rules

import (
	"fmt"

	"github.com/lantern-trust/lantern/revocation"
)

// A list of compromised keys has the hash of one SubjectPublicKeyInfo, and a private key
// opens several. [revocation.Twin] finds the other that is usual, and [OneForm] rules out the rest.

// OneForm refuses, for a certificate, an RSA key with an unusual exponent. If it were
// listed, no hash would show that another key has its modulus.
func OneForm(spki []byte) error {
	if IsRSA(spki) && revocation.Twin(spki) != nil {
		return fmt.Errorf("the RSA exponent of a certificate's key must be %d; make a new key", usualE)
	}
	return nil
}

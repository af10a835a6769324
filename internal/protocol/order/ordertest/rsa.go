package ordertest

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

// RSAKeyChange returns the record of an RSA key that has been replaced, and that key with a
// NULL after its bit string, which leaves its thumbprint the same. Unlike all else here, it is random.
func RSAKeyChange() (_ account.Record, odd []byte) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		panic(err)
	}
	der, _ := x509.MarshalPKIXPublicKey(key.Public()) // none of these fails for such a key
	id, _ := request.Thumbprint(der)
	next := NewKey("after", id)
	header := encode(fmt.Appendf(nil, `{"alg":"RS256","kid":"any","url":%q}`, door+account.PathKeyChange))
	body := encode(next.agreeToSucceed(id, fmt.Sprintf(`{"kty":"RSA","e":"AQAB","n":%q}`, encode(key.N.Bytes()))))
	digest := sha256.Sum256([]byte(header + "." + body))
	signature, _ := key.Sign(nil, digest[:], crypto.SHA256)
	signed := fmt.Appendf(nil, `{"protected":%q,"payload":%q,"signature":%q}`, header, body, encode(signature))

	odd = append(slices.Clone(der), 5, 0)
	odd[3] += 2
	return account.Record{ID: id, Key: der, Ends: []account.End{{Signed: signed, Next: next.SPKI}}}, odd
}

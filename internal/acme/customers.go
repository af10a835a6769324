package acme

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// customerIn returns the override that a registration's external account binding earns (RFC 8555, section 7.3.4).
func (s *Server) customerIn(c *call, binding json.RawMessage) (*Override, error) {
	if len(binding) == 0 || string(binding) == "null" {
		return nil, nil
	}
	signed, err := jose.ParseSignedJSON(string(binding), []jose.SignatureAlgorithm{jose.HS256, jose.HS384, jose.HS512})
	if err != nil {
		return nil, malformed("the external account binding (EAB) must be a JWS with HS256, HS384 or HS512")
	}
	header := signed.Signatures[0].Protected
	customer, known := s.limits.rates.Load().customers[header.KeyID]
	payload, err := signed.Verify(customer.macKey())
	if !known || err != nil {
		if c.shared { // It may be another operator's, who may even have the same name for its customer.
			return nil, nil
		}
		return nil, unauthorized("this operator has no external account %.64q with that key; check both, or leave out the binding (EAB), which only raises limits", header.KeyID)
	}
	if key, _ := jws.ParseKey(payload); !bytes.Equal(key, c.message.Key) || header.ExtraHeaders["url"] != c.message.URL || header.Nonce != "" {
		return nil, malformed(`the external account binding (EAB) must have the account's key as its payload, this call's "url", and no "nonce"`)
	}
	return &customer, nil
}

// A binding holds while its customer has the key that made it.
type binding struct{ customer, key string }

func (o Override) binding() binding {
	sum := sha256.Sum256(append([]byte("lantern customer\x00"), o.macKey()...))
	return binding{o.Customer, hex.EncodeToString(sum[:16])}
}

package acme

import "net/http"

type directory struct {
	NewNonce    string `json:"newNonce"`
	NewAccount  string `json:"newAccount"`
	NewOrder    string `json:"newOrder"`
	RevokeCert  string `json:"revokeCert"`
	KeyChange   string `json:"keyChange"`
	RenewalInfo string `json:"renewalInfo"`
	Meta        meta   `json:"meta"`
}

type meta struct {
	TermsOfService string   `json:"termsOfService,omitempty"`
	Website        string   `json:"website"`
	CAAIdentities  []string `json:"caaIdentities,omitempty"`
}

func (s *Service) directory(r *http.Request) (response, error) {
	return response{body: directory{
		NewNonce:    s.base + pathNewNonce,
		NewAccount:  s.base + pathNewAccount,
		NewOrder:    s.base + pathNewOrder,
		RevokeCert:  s.base + pathRevoke,
		KeyChange:   s.base + pathKeyChange,
		RenewalInfo: s.base + pathRenewalInfo,
		Meta:        meta{TermsOfService: s.Config.TermsOfService, Website: s.base + "/", CAAIdentities: s.CAAIdentities},
	}}, s.checkPostAsGet(r)
}

// newNonce has nothing to add to the nonce that comes with every response.
func (s *Service) newNonce(r *http.Request) (response, error) {
	if r.Method == http.MethodHead {
		return response{}, nil
	}
	return response{status: http.StatusNoContent}, s.checkPostAsGet(r)
}

// checkPostAsGet authenticates a POST for a resource that anyone may GET.
func (s *Service) checkPostAsGet(r *http.Request) error {
	if r.Method != http.MethodPost {
		return nil
	}
	c, err := s.byAccount(r)
	if err != nil {
		return err
	}
	return c.onlyRead()
}

// refuseKeyChange refuses because an account's URL is its key's thumbprint:
// that is what lets a CAA record name an account that no operator can usurp.
func refuseKeyChange(*http.Request) (response, error) {
	return response{}, unauthorized("this CA does not change account keys, since an account is known by its key: " +
		"register a new account, update any CAA accounturi, and deactivate the old one")
}

func refuseRevocation(*http.Request) (response, error) {
	return response{}, unauthorized("this CA does not revoke certificates through ACME: the certificate stays valid until it expires")
}

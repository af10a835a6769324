package acme

import "net/http"

// profile is the name of the one kind of certificate (draft-ietf-acme-profiles).
const profile = "default"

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
	TermsOfService string            `json:"termsOfService,omitempty"`
	Website        string            `json:"website"`
	CAAIdentities  []string          `json:"caaIdentities,omitempty"`
	Profiles       map[string]string `json:"profiles"`
}

func (s *Server) directory(r *http.Request) (response, error) {
	identities := s.newest().At(s.published()).CAAIdentities
	if len(identities) == 0 {
		identities = s.CAAIdentities
	}
	return response{body: directory{
		NewNonce:    s.base + pathNewNonce,
		NewAccount:  s.base + pathNewAccount,
		NewOrder:    s.base + pathNewOrder,
		RevokeCert:  s.base + pathRevoke,
		KeyChange:   s.base + pathKeyChange,
		RenewalInfo: s.base + pathRenewalInfo,
		Meta: meta{
			TermsOfService: s.Config.TermsOfService, Website: s.base + "/", CAAIdentities: identities,
			Profiles: map[string]string{profile: "A Merkle Tree Certificate for TLS servers, issued when its batch closes"},
		},
	}}, s.checkPostAsGet(r)
}

// newNonce has nothing to add to the nonce that comes with every response.
func (s *Server) newNonce(r *http.Request) (response, error) {
	if r.Method == http.MethodHead {
		return response{}, nil
	}
	return response{status: http.StatusNoContent}, s.checkPostAsGet(r)
}

// checkPostAsGet authenticates a POST for a resource that anyone may GET.
func (s *Server) checkPostAsGet(r *http.Request) error {
	if r.Method != http.MethodPost {
		return nil
	}
	c, err := s.byAccount(r)
	if err != nil {
		return err
	}
	return c.onlyRead()
}

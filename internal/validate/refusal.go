package validate

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/request"
)

// maxReason leaves room in a verdict's detail for the words before it.
const maxReason = 120

// A Refusal is one [[refuse]] table of an operator's configuration: whom it will not validate, and why.
type Refusal struct {
	Domains  []string `toml:"domains,omitempty"`  // each with all the names under it
	Accounts []string `toml:"accounts,omitempty"` // thumbprints, or URLs that end in them
	Reason   string   `toml:"reason"`             // which their owners are told
}

// Refusals are an operator's own, and bind no other. The zero value refuses nobody.
type Refusals struct {
	// These have the reasons. A wildcard is listed if it would cover a listed domain.
	names, accounts map[string]string
}

// NewRefusals checks a list. Its errors begin with the number of the table to correct.
func NewRefusals(list []Refusal) (*Refusals, error) {
	all := &Refusals{names: map[string]string{}, accounts: map[string]string{}}
	for i, r := range list {
		if err := all.add(r); err != nil {
			return nil, fmt.Errorf("refuse %d: %w", i+1, err)
		}
	}
	return all, nil
}

func (all *Refusals) add(r Refusal) error {
	switch {
	case len(r.Domains)+len(r.Accounts) == 0:
		return errors.New("set domains, accounts or both")
	case strings.TrimSpace(r.Reason) == "" || r.Reason != request.Printable(r.Reason, maxReason):
		return fmt.Errorf("reason: tell the owners why, in 1 to %d characters of printable ASCII", maxReason)
	}
	for _, written := range r.Domains {
		domain, err := userfile.Name(written)
		if err != nil {
			domain = strings.TrimSuffix(written, ".") // The rules say what is wrong.
		}
		if strings.HasPrefix(domain, "*.") {
			return fmt.Errorf("domains: %.260q: leave out the \"*.\", since a domain covers all the names under it", written)
		}
		if err := rules.Syntax(domain); err != nil {
			return fmt.Errorf("domains: %.260q: %w", written, err)
		}
		_, parent, _ := strings.Cut(domain, ".")
		all.names[domain], all.names["*."+parent] = r.Reason, r.Reason
	}
	for _, written := range r.Accounts {
		thumbprint := written[strings.LastIndexByte(written, '/')+1:]
		if hash, _ := base64.RawURLEncoding.DecodeString(thumbprint); len(hash) != sha256.Size || base64.RawURLEncoding.EncodeToString(hash) != thumbprint {
			return fmt.Errorf("accounts: %.260q is neither an account's URL nor the 43 characters that end one", written)
		}
		all.accounts[thumbprint] = r.Reason
	}
	return nil
}

// Refuse replaces the operator's refusals. They hold from the next verdict or endorsement on.
func (r *Rules) Refuse(all *Refusals) { r.refusals.Store(all) }

// Refusal returns a final no if the operator refuses one of the names, or an account by any of its thumbprints.
// It is for certificates alone, since anyone may revoke. Its problem is not one that a client takes for its site's fault.
func (r *Rules) Refusal(names []string, thumbprints ...string) request.Verdict {
	all := r.refusals.Load()
	for _, thumbprint := range thumbprints {
		if reason, refused := all.accounts[thumbprint]; refused {
			return request.Refusal(request.RejectedIdentifier, 0, "this operator refuses the account, by its own policy: "+reason)
		}
	}
	for i, name := range names {
		for ; name != "" && len(all.names) > 0; _, name, _ = strings.Cut(name, ".") {
			if reason, refused := all.names[name]; refused {
				return request.Refusal(request.RejectedIdentifier, i, "this operator refuses the name, by its own policy: "+reason)
			}
		}
	}
	return request.Verdict{}
}

// RefusesAccounts reports whether the operator refuses any account.
func (r *Rules) RefusesAccounts() bool { return len(r.refusals.Load().accounts) > 0 }

// refusalOf is Refusal for a request.
func (r *Rules) refusalOf(req *request.Request) request.Verdict {
	if req.Revocation != nil {
		return request.Verdict{}
	}
	var thumbprint string
	if r.RefusesAccounts() {
		thumbprint, _ = request.Thumbprint(req.Account) // A key that has none fails the rules for keys.
	}
	return r.Refusal(req.Names, thumbprint)
}

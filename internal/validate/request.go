package validate

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// CheckName reports why the CA cannot certify a name.
func CheckName(p *policy.Policy, name string) error { return rules.Name(name, p.TestSuffixes) }

// CheckKey reports why this operator will not take a DER SubjectPublicKeyInfo.
func (v *Validator) CheckKey(spki []byte) error {
	return cmp.Or(rules.Key(spki), v.blocked.Check(spki))
}

// CheckRequest is the function of that name, with this operator's blocked keys.
func (v *Validator) CheckRequest(r *request.Request) request.Verdict {
	if err := v.blocked.Check(r.Key); err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	if err := v.blocked.Check(r.Account); err != nil {
		return request.Refusal(request.BadPublicKey, 0, "the account: "+err.Error())
	}
	return CheckRequest(v.policy, r)
}

// CheckRequest applies the rules that need no network. It returns a yes or a final no.
func CheckRequest(p *policy.Policy, r *request.Request) request.Verdict {
	if len(r.Names) == 0 || len(r.Names) > request.MaxNames {
		return request.Refusal(request.Malformed, 0, fmt.Sprintf("a request must have 1 to %d names", request.MaxNames))
	}
	for i, name := range r.Names {
		if verdict := checkNameAndMethod(p, name, i, r.Method); !verdict.Yes() {
			return verdict
		}
	}
	if err := rules.Key(r.Key); err != nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	if bytes.Equal(r.Key, r.Account) {
		return request.Refusal(request.BadPublicKey, 0, "the certificate's key is the account key; make a separate one")
	}
	return request.Verdict{}
}

func checkNameAndMethod(p *policy.Policy, name string, index int, method request.Method) request.Verdict {
	if err := CheckName(p, name); err != nil {
		return request.Refusal(request.RejectedIdentifier, index, err.Error())
	}
	if strings.HasPrefix(name, "*.") && (method == request.HTTP01 || method == request.TLSALPN01) {
		return request.Refusal(request.RejectedIdentifier, index, "a wildcard can be validated only by dns-01")
	}
	return request.Verdict{}
}

// checkMethod refuses what is not a challenge. An ACME request is judged from its earlier challenges.
func checkMethod(method request.Method) request.Verdict {
	if method != request.HTTP01 && method != request.DNS01 && method != request.TLSALPN01 {
		return request.Refusal(request.Malformed, 0, "the method is not http-01, dns-01 or tls-alpn-01")
	}
	return request.Verdict{}
}

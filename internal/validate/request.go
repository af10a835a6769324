package validate

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// CheckName reports why the CA cannot certify a name.
func CheckName(p *policy.Policy, name string) error { return rules.Name(name, p.TestSuffixes) }

// CheckKey reports why the CA cannot certify a DER SubjectPublicKeyInfo.
func CheckKey(spki []byte) error { return rules.Key(spki) }

// CheckRequest applies the rules that need no network. It returns a yes or a final no.
func CheckRequest(p *policy.Policy, r *request.Request) request.Verdict {
	if len(r.Names) == 0 || len(r.Names) > request.MaxNames {
		return refusal(request.Malformed, 0, fmt.Sprintf("a request must have 1 to %d names", request.MaxNames))
	}
	for i, name := range r.Names {
		if verdict := checkNameAndMethod(p, name, i, r.Method); !verdict.Yes() {
			return verdict
		}
	}
	if err := CheckKey(r.Key); err != nil {
		return refusal(request.BadPublicKey, 0, err.Error())
	}
	if bytes.Equal(r.Key, r.Account) {
		return refusal(request.BadPublicKey, 0, "the certificate's key is the account key; make a separate one")
	}
	return request.Verdict{}
}

func checkNameAndMethod(p *policy.Policy, name string, index int, method request.Method) request.Verdict {
	if err := CheckName(p, name); err != nil {
		return refusal(request.RejectedIdentifier, index, err.Error())
	}
	if strings.HasPrefix(name, "*.") && (method == request.HTTP01 || method == request.TLSALPN01) {
		return refusal(request.RejectedIdentifier, index, "a wildcard can be validated only by dns-01")
	}
	return request.Verdict{}
}

// checkMethod refuses what is not a challenge. An ACME request is judged from its earlier challenges.
func checkMethod(method request.Method) request.Verdict {
	if method != request.HTTP01 && method != request.DNS01 && method != request.TLSALPN01 {
		return refusal(request.Malformed, 0, "the method is not http-01, dns-01 or tls-alpn-01")
	}
	return request.Verdict{}
}

// refusal returns a final no, with its detail made fit for a verdict.
func refusal(problem request.Problem, name int, detail string) request.Verdict {
	detail = strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, detail)
	return request.Verdict{Problem: problem, Final: true, Name: uint8(name), Detail: detail[:min(len(detail), request.MaxDetailSize)]}
}

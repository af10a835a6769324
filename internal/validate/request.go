package validate

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/request"
)

// ofAccount begins a refusal that is about the account's key.
const ofAccount = "the account: "

// CheckName reports why the CA cannot certify a name.
func (r *Rules) CheckName(name string) error { return r.suffixes().Name(name) }

// Domain returns the part of a name that one owner or tenant has, for rate limits.
func (r *Rules) Domain(name string) string {
	return r.suffixes().Domain(strings.TrimPrefix(name, "*."))
}

// RegisteredDomain returns the part of a name that was bought from a registry.
func (r *Rules) RegisteredDomain(name string) string {
	return r.suffixes().RegisteredDomain(strings.TrimPrefix(name, "*."))
}

func (r *Rules) checkHost(host string) error { return r.suffixes().Host(host) }

// CheckKey reports why a DER SubjectPublicKeyInfo may be neither certified nor an
// account's. An RSA key that is new to it takes milliseconds.
func (r *Rules) CheckKey(spki []byte) error {
	if err := r.checkKeyQuickly(spki); err != nil {
		return err
	}
	return r.primes.Check(spki)
}

func (r *Rules) checkKeyQuickly(spki []byte) error {
	return cmp.Or(r.keys.Check(spki), r.lists.Load().blocked.Check(spki))
}

// Screen applies the rules that need no network, and returns a yes or a final no.
// It leaves out the slow test of RSA keys, which comes last before an operator's yes.
func (r *Rules) Screen(req *request.Request) request.Verdict {
	if len(req.Names) == 0 || len(req.Names) > request.MaxNames {
		return request.Refusal(request.Malformed, 0, fmt.Sprintf("a request must have 1 to %d names", request.MaxNames))
	}
	for i, name := range req.Names {
		if verdict := r.checkNameAndMethod(name, i, req.Method); !verdict.Yes() {
			return verdict
		}
	}
	if err := r.checkKeyQuickly(req.Key); err != nil && req.Revocation == nil {
		return request.Refusal(request.BadPublicKey, 0, err.Error())
	}
	if err := r.checkKeyQuickly(req.Account); err != nil {
		return request.Refusal(request.BadPublicKey, 0, ofAccount+err.Error())
	}
	if rules.SameKey(req.Key, req.Account) && req.Revocation == nil {
		return request.Refusal(request.BadPublicKey, 0, "the certificate's key is the account key; make a separate one")
	}
	return r.refusalOf(req)
}

func (r *Rules) checkNameAndMethod(name string, index int, method request.Method) request.Verdict {
	if err := r.CheckName(name); err != nil {
		return request.Refusal(request.RejectedIdentifier, index, err.Error())
	}
	if strings.HasPrefix(name, "*.") && (method == request.HTTP01 || method == request.TLSALPN01) {
		return request.Refusal(request.RejectedIdentifier, index, "a wildcard can be validated only by dns-01 or dns-persist-01")
	}
	if method == request.DNS01 && len(challenge.TXTLabel)+len(strings.TrimPrefix(name, "*.")) > request.MaxNameSize {
		return request.Refusal(request.RejectedIdentifier, index, "the name is too long for dns-01: with _acme-challenge before it, it would be over 253 bytes")
	}
	return request.Verdict{}
}

// checkMethod refuses what is not a challenge. An ACME request is judged from its earlier challenges.
func checkMethod(method request.Method) request.Verdict {
	if !method.IsChallenge() {
		return request.Refusal(request.Malformed, 0, "the method is not http-01, dns-01, dns-persist-01 or tls-alpn-01")
	}
	return request.Verdict{}
}

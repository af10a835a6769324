package statuspage

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

func TestAdviceNamesWhatToChange(t *testing.T) {
	const alias = "at b.test, a CNAME's target: "
	for _, c := range []struct {
		problem      request.Problem
		detail, want string
	}{
		{request.CAA, "CAA records do not allow this CA", "CAA records of a.test to"},
		{request.CAA, "at test: CAA records do not allow this CA", "CAA records of test to"},
		{request.CAA, alias + "CAA records do not allow this CA", "CAA records of b.test to"},
		{request.CAA, "the response is right, but: " + alias + "CAA records do not allow this CA", "CAA records of b.test to"},
		{request.CAA, "CAA issue records restrict issuance, and this operator has no CAA identity", "nothing on your side"},
		{request.DNS, "CAA lookup failed: SERVFAIL", "answer queries for CAA"},
		{request.DNS, "there is no TXT record at _acme-challenge; has it reached every name server?", "TXT record at _acme-challenge.a.test"},
		{request.DNS, alias + "there is no TXT record; has it reached every name server?", "TXT record at b.test"},
		{request.IncorrectResponse, alias + "no TXT record has the right value; found 1", "TXT record at b.test"},
		{request.DNS, "the name has no A or AAAA record", "give a.test an A or AAAA record"},
		{request.DNS, alias + "the name has no A or AAAA record", "give b.test an A or AAAA record"},
		{request.Connection, "the name has only private or reserved addresses, such as 10.0.0.1", "give a.test only public"},
		{request.Connection, "after a redirect to http://c.test: " + alias + "the name has only private or reserved addresses", "give b.test only public"},
		{request.Unauthorized, "_validation-persist lacks the TXT record with this CA's identity", "--dns-persist"},
		{request.Unauthorized, "the TXT record at _validation-persist.a.test does not count: it repeats a parameter", "--dns-persist"},
		{request.Unauthorized, "the account is deactivated", "account"},
		{request.Unauthorized, "the certificate has no acmeIdentifier extension", "reach your ACME client"},
		{request.TLS, "the server did not choose the protocol acme-tls/1", "reach your ACME client"},
		{request.IncorrectResponse, "the body is the key authorization of another account", "same account"},
		{request.IncorrectResponse, "the body begins with a byte order mark", "nothing else"},
		{request.RejectedIdentifier, "this operator refuses the account, by its own policy: no", "ask the operators"},
		{request.BadPublicKey, "the account: the RSA key has 1024 bits", "account key"},
		{request.AlreadyRevoked, "the request's certificate has been revoked", "revoked"},
	} {
		if got := fixes([]api.Verdict{{Problem: c.problem.String(), Name: "*.a.test", Detail: c.detail}}); !strings.Contains(got[0], c.want) {
			t.Errorf("for %q: %s", c.detail, got)
		}
	}
}

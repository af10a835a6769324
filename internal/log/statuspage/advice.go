package statuspage

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// fixes says what to put right, for each kind of no.
func fixes(verdicts []api.Verdict) (advice []string) {
	for _, v := range verdicts {
		if fix := "To fix: " + fixFor(v); !v.Yes && !slices.Contains(advice, fix) {
			advice = append(advice, fix)
		}
	}
	return advice
}

// mayBeTakenDown reports whether a request might have passed, had its challenge responses stayed up.
func mayBeTakenDown(p *policy.Policy, verdicts []api.Verdict) bool {
	var gone, others int
	for _, v := range verdicts {
		switch {
		case v.Yes || v.Problem == request.ServerInternal.String():
		case remedyFor(v.Problem, preamble.ReplaceAllString(v.Detail, "")).takenDown:
			gone++
		default:
			others++
		}
	}
	return gone > 0 && others <= p.Faults()
}

// preamble matches the start of a reason, which may say that it is about another host than the name's own: that of a redirect,
// a domain above it, or the target of an alias. An address may follow.
var preamble = regexp.MustCompile(`^(?:the response is right, but: )?(?:after a redirect to \w+://([\w.-]+): )?(?:at (\S+?)(, a CNAME's target)?: )?(?:\S+:\d+: )?`)

// A remedy is the advice for the reasons that begin with a pattern, since the rest can quote the site. In it, HOST is
// the host that the reason is about, and OWNER the name of its dns-01 record.
type remedy struct {
	problem request.Problem // or zero for any
	reason  *regexp.Regexp
	fix     string
	// takenDown marks what operators also find once a client has given up, and taken its challenge response down.
	takenDown bool
}

func begins(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(?:` + pattern + `)`) }

const (
	putUp    = "put up the challenge response for HOST on every server, before you send the request."
	notYours = "nothing on your side. An operator had a fault of its own."
)

// The first remedy that matches counts.
var remedies = []remedy{
	{0, begins(`a redirect to "`), "mend the redirect of HOST: it must lead, with no loop, to a public name on port 80 or 443.", false},
	{0, begins(`the site answered with status 3`), "mend the redirect of HOST: its status must be 301, 302, 307 or 308.", false},
	{0, begins(`the site answered with status (408|429|5\d\d),`), "stop the server of HOST from failing, or throttling the operators, at the challenge's path.", false},
	{0, begins(`the site answered with status 40[137],`), "let anyone read the challenge's path at HOST, without a login, and past any filter.", false},
	{0, begins(`the site answered with status`), putUp, true},
	{0, begins(`the body is the key authorization of another`), "put up the challenge response for HOST with the same account that sends the request.", false},
	{0, begins(`the body (begins with|is compressed|is said)|the response's `), "have HOST serve the challenge response and nothing else, uncompressed, with few headers.", false},
	{0, begins(`connected, then timed out|timed out, after slow`), "make the server of HOST answer sooner. Its port is open.", false},
	{0, begins(`the connection closed before|the answer is not HTTP|the site sent more than`), "make the server of HOST send a whole HTTP answer. Its port is open.", false},
	{0, begins(`(the name has only )?private or reserved address`), "give HOST only public addresses.", false},
	{0, begins(`the name has no A or AAAA`), "give HOST an A or AAAA record.", false},
	{0, begins(`(there is )?no TXT record`), "put the challenge's TXT record at OWNER on every name server, before you send the request.", true},
	{0, begins(`_validation-persist lacks|the TXT record at`), "publish the TXT record that `lantern request --dns-persist` prints, where the reason says.", false},
	{0, begins(`the server did not choose|the certificate( must have|'s acmeIdentifier| has no acmeIdentifier)`), "let port 443 of HOST reach your ACME client, with no proxy or CDN that ends TLS.", true},

	{request.CAA, begins(`CAA \w+ records restrict issuance`), notYours, false},
	{request.CAA, begins(`a CAA record has the unknown`), "remove the CAA record of HOST that has an unknown tag, or clear its critical flag.", false},
	{request.CAA, nil, "change the CAA records of HOST to allow this CA, your account and your challenge's method.", false},
	{request.DNS, begins(`CAA lookup failed`), "make the name servers of HOST, and of each domain above it, answer queries for CAA, with valid DNSSEC if it is signed.", false},
	{request.DNS, nil, "make HOST and its challenge record resolve from everywhere, through any alias, with valid DNSSEC if it is signed.", false},
	{request.Connection, nil, "open the challenge's port (80 or 443) on every address of HOST, to all countries.", true},
	{request.TLS, begins(`"the TLS handshake failed: remote error`), "make the server of HOST complete a TLS handshake.", true},
	{request.TLS, nil, "make the server of HOST complete a TLS handshake.", false},
	{request.IncorrectResponse, nil, putUp, true},
	{request.Unauthorized, nil, "see the operators' reason. The account or key that signed this request may not make it as it stands.", false},
	{request.RejectedIdentifier, begins(`this operator refuses`), "ask the operators that refuse it. That is their own policy, and no fault of the site's.", false},
	{request.RejectedIdentifier, nil, "correct the name as the reason says, or leave it out.", false},
	{request.BadPublicKey, begins(`the account`), "make a new account key: this one is weak, blocked, or of a kind that is not accepted.", false},
	{request.BadPublicKey, nil, "make a new key: this one is weak, blocked, or of a kind that is not accepted.", false},
	{request.RateLimited, nil, "wait before you ask for HOST again, and do not let its server throttle the operators.", false},
	{request.Malformed, nil, "update the client, which sent a request that is not well formed.", false},
	{request.AlreadyRevoked, nil, "nothing. The certificate has been revoked already.", false},
}

func remedyFor(problem, reason string) remedy {
	for _, r := range remedies {
		if (r.problem == 0 || r.problem.String() == problem) && (r.reason == nil || r.reason.MatchString(reason)) {
			return r
		}
	}
	return remedy{fix: notYours}
}

func fixFor(v api.Verdict) string {
	m := preamble.FindStringSubmatch(v.Detail)
	name, redirect, at, aliased := cmp.Or(strings.TrimPrefix(v.Name, "*."), "the name"), m[1], m[2], m[3] != ""
	if redirect != "" && v.Problem == request.DNS.String() {
		return "make " + redirect + " resolve from everywhere, or mend the redirect of " + name + " that leads there."
	}
	advice := remedyFor(v.Problem, v.Detail[len(m[0]):]).fix
	fix := strings.NewReplacer("HOST", cmp.Or(at, redirect, name), "OWNER", cmp.Or(at, "_acme-challenge."+name)).Replace(advice)
	if redirect != "" && redirect != name {
		fix += " " + name + " redirects there."
	}
	if aliased && advice != notYours {
		fix += " A CNAME record leads there. If " + at + " is not yours, ask who runs it, or replace the CNAME record."
	}
	return fix
}

package statuspage

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// fixes says what to put right, for each kind of no.
func fixes(verdicts []api.Verdict) (advice []string) {
	for _, v := range verdicts {
		if v.Yes {
			continue
		}
		fix := "To fix: " + strings.ReplaceAll(fixFor(v), "NAME", cmp.Or(v.Name, "the name"))
		if !slices.Contains(advice, fix) {
			advice = append(advice, fix)
		}
	}
	return advice
}

// afterRedirect matches the start of a reason that is about another host than the name's own.
var afterRedirect = regexp.MustCompile(`^after a redirect to \w+://([\w.-]+): `)

// byReason is advice that the kind of problem does not tell. Each pattern holds to the start,
// less any address, since the rest can quote the site.
var byReason = []struct {
	reason *regexp.Regexp
	fix    string
}{
	{reason(`a redirect to "`), "mend the redirect of NAME: it must lead, with no loop, to a public name on port 80 or 443."},
	{reason(`the site answered with status 3`), "mend the redirect of NAME: its status must be 301, 302, 307 or 308."},
	{reason(`the site answered with status (408|429|5\d\d),`), "stop the server of NAME from failing, or throttling the operators, at the challenge's path."},
	{reason(`the site answered with status 40[137],`), "let anyone read the challenge's path at NAME, without a login, and past any filter."},
	{reason(`connected, then timed out|timed out, after slow`), "make the server of NAME answer sooner. Its port is open."},
	{reason(`the connection closed before|the answer is not HTTP|the site sent more than`), "make the server of NAME send a whole HTTP answer. Its port is open."},
	{reason(`private or reserved address`), "give NAME only public addresses."},
}

func reason(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`^(\S+:\d+: )?(` + pattern + `)`)
}

// fixFor leaves NAME for the verdict's own name, and names any host that it redirects to.
func fixFor(v api.Verdict) string {
	m := afterRedirect.FindStringSubmatch(v.Detail)
	if m == nil {
		return fixAtHost(v)
	}
	if v.Problem == request.DNS.String() {
		return "make " + m[1] + " resolve from everywhere, or mend the redirect of NAME that leads there."
	}
	v.Detail = v.Detail[len(m[0]):]
	fix := strings.ReplaceAll(fixAtHost(v), "NAME", m[1])
	if m[1] != v.Name {
		fix += " NAME redirects there."
	}
	return fix
}

func fixAtHost(v api.Verdict) string {
	for _, known := range byReason {
		if known.reason.MatchString(v.Detail) {
			return known.fix
		}
	}
	switch v.Problem {
	case request.CAA.String():
		return "change the CAA records of NAME, or of a domain above it, to allow this CA and your account."
	case request.DNS.String():
		return "make NAME and its challenge record resolve from everywhere, with valid DNSSEC if it is signed."
	case request.Connection.String():
		return "open the challenge's port (80 or 443) on every address of NAME, to all countries."
	case request.TLS.String():
		return "make the server of NAME, and any that it redirects to, complete a TLS handshake."
	case request.Unauthorized.String(), request.IncorrectResponse.String():
		return "put up the challenge response for NAME on every server, before you send the request."
	case request.RejectedIdentifier.String():
		return "leave out NAME, which this CA does not certify."
	case request.BadPublicKey.String():
		return "make a new key: this one is weak, blocked, or of a kind that is not accepted."
	case request.RateLimited.String():
		return "wait before you ask for NAME again, and do not let its server throttle the operators."
	case request.Malformed.String():
		return "update the client, which sent a request that is not well formed."
	}
	return "nothing on your side. An operator had a fault of its own."
}

package survey

import (
	"cmp"
	"net/http"
	"time"
)

// RenewWithin is how close to its expiry an HTTPS certificate gets a warning. deploy/alerts.yml has the same limit.
const RenewWithin = 48 * time.Hour

// notingExpiry returns a client like hc that notes when the certificate of s expires. That may be a proxy's, of which
// the server knows nothing. Its calls must not overlap.
func (s *Source) notingExpiry(hc *http.Client) *http.Client {
	noting := *hc
	noting.Transport = expiryNoter{cmp.Or(hc.Transport, http.DefaultTransport), s}
	return &noting
}

type expiryNoter struct {
	next   http.RoundTripper
	source *Source
}

func (n expiryNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := n.next.RoundTrip(r)
	if err == nil && answer.TLS != nil {
		n.source.Expiry = answer.TLS.PeerCertificates[0].NotAfter
	}
	return answer, err
}

func (r *Report) warnOfExpiry(who string, s Source) {
	if !s.Expiry.IsZero() && s.Expiry.Sub(r.Time) < RenewWithin {
		r.warn("%s has an HTTPS certificate that expires at %s", who, s.Expiry.UTC().Format(time.RFC3339))
	}
}

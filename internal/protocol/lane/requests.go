package lane

import "github.com/lantern-trust/lantern/policy"

// Requests returns the requests of an encoded parcel, still encoded. They alias body.
func Requests(p *policy.Policy, body []byte) ([][]byte, error) {
	_, encoded, err := splitParcel(p, body, make([][]byte, 0, MaxParcelRequests))
	return encoded, err
}

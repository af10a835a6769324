package population

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
)

type nonceGiver struct{}

func (nonceGiver) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Replay-Nonce": {"bm9uY2U"}}, Body: http.NoBody}, nil
}

// BenchmarkSign times one signed call of a P-256 account, with the fetching of its nonce from memory.
func BenchmarkSign(b *testing.B) {
	client, _ := acmeclient.Dial(b.Context(), &http.Client{Transport: nonceGiver{}}, "http://door.test") // It has no directory.
	client.Directory.NewNonce = "http://door.test"
	for name, key := range map[string]crypto.Signer{"lab": new(Population).account(provider(0)).Key, "real": must(ecdsa.GenerateKey(elliptic.P256(), nil))} {
		b.Run(name, func(b *testing.B) {
			account := acmeclient.Account{Client: client, Key: key, URL: "http://door.test/account"}
			for b.Loop() {
				must(account.Sign(b.Context(), "http://door.test/order", nil))
			}
		})
	}
}

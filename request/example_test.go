package request_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Other implementations are written from the manual, so its example is pinned.
func TestManualsExample(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	subject, err := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		t.Fatal(err)
	}
	r := &request.Request{Batch: 5, Method: request.HTTP01, Key: subject, Names: []string{"example.test"}, Salt: bytes.Repeat([]byte{0xaa}, 16)}
	if err := request.Sign(p, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), r); err != nil {
		t.Fatal(err)
	}
	thumbprint, err := request.Thumbprint(r.Account)
	if err != nil {
		t.Fatal(err)
	}
	token := request.Token(r.OrderID(p), r.Names[0])
	manual, err := os.ReadFile("../docs/reference/api.md")
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(string(manual)), "")
	for _, line := range [][2]string{
		{"policy hash", p.Hash().String()},
		{"order ID", r.OrderID(p).String()},
		{"request ID", r.ID(p).String()},
		{"token", token},
		{"thumbprint", thumbprint},
		{"TXT value", request.TXTValue(request.KeyAuthorization(token, thumbprint))},
		{"request", hex.EncodeToString(r.Append(nil))},
	} {
		if !strings.Contains(text, strings.ReplaceAll(line[0], " ", "")+line[1]) {
			t.Errorf("the manual lacks: %s %s", line[0], line[1])
		}
	}
}

package order_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// largestCertificate has the longest names, key and proof that there can be, and so many signatures.
func largestCertificate(draft mtc.Draft, signatures int) (*policy.Policy, *mtc.Certificate, []byte) {
	const longestPath, algorithm = 48, "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x13"
	key := append([]byte("\x30\x82\x0f\xfc"+algorithm+"\x03\x82\x0f\xeb\x00"), make([]byte, request.MaxKeySize-22)...)
	var names []string
	for i := range request.MaxNames {
		names = append(names, fmt.Sprintf("%s%056d.test", strings.Repeat(strings.Repeat("a", 63)+".", 3), i))
	}
	ca := policytest.NewCA(policy.Policy{Instant: true, MTCDraft: draft})
	ca.Format = window.Format3
	c := sure(mtc.ParseCertificate(ca.Slice(policytest.Subject{Key: key, Names: names, Validators: ca.Policy.Members()})[0]))
	c.Proof = make([]mtc.Hash, longestPath)
	var all []mtc.SubtreeSignature
	for i := range signatures {
		all = append(all, mtc.SubtreeSignature{Cosigner: append(slices.Clone(c.Signatures[0].Cosigner), byte(i)), Signature: c.Signatures[0].Signature})
	}
	return ca.Policy, c, sure(c.WithSignatures(all))
}

func TestACallToRevokeTheLargestCertificateFitsInARequest(t *testing.T) {
	account := sure(rsa.GenerateKey(rand.Reader, 4096))
	options := (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", "https://"+strings.Repeat("a", 253)+order.PathRevoke)
	signer := sure(jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: account}, options))
	for _, c := range []struct {
		draft              mtc.Draft
		signatures, orders int
		want               error
	}{
		{mtc.Draft5, 7, request.MaxNames, nil}, {mtc.Draft9, 7, request.MaxNames, nil}, {mtc.Draft9, 11, 1, nil}, {mtc.Draft9, 13, 1, order.ErrTooLarge},
	} {
		p, cert, der := largestCertificate(c.draft, c.signatures)
		call := sure(signer.Sign(fmt.Appendf(nil, "{\n \"certificate\": %q,\n \"reason\": 4\n}", base64.RawURLEncoding.EncodeToString(der)))).FullSerialize()
		r := &request.Request{
			Method: request.ACME, Account: sure(x509.MarshalPKIXPublicKey(account.Public())), Key: cert.PublicKey, Names: cert.Names, Proof: []byte(call),
			Revocation: &request.Revocation{List: revocation.New([]revocation.Range{revocation.One(cert.Index)}, nil)},
		}
		err := errors.Join(order.FitRevocation(r), order.CiteOrders(r, make([]mtc.Hash, c.orders)))
		if !errors.Is(err, c.want) || err == nil && len(call) > order.MaxRevocationCall {
			t.Fatalf("%+v: a certificate of %d bytes, a call of %d, a proof of %d: %v", c, len(der), len(call), len(r.Proof), err)
		} else if err != nil {
			continue
		}
		r = sure(request.Parse(r.Append(nil)))
		if err := order.VerifyProof(p, r); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
		if r.Names = r.Names[1:]; order.VerifyProof(p, r) == nil {
			t.Errorf("%+v: the proof serves for other names", c)
		}
	}
}

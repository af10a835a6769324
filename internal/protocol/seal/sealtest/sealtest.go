// Package sealtest makes requests and signers for the tests of parcels and slices.
package sealtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Signer signs with the peer key that an operator has in p.
func Signer(p *policy.Policy, operator int) seal.Signer {
	key := policytest.KeysIn(p, operator).Peer.(ed25519.PrivateKey)
	return func(message []byte) []byte { return ed25519.Sign(key, message) }
}

// Unsigned is a signer for tests that check no signature.
func Unsigned([]byte) []byte { return make([]byte, ed25519.SignatureSize) }

// Key returns the SubjectPublicKeyInfo of site n.
func Key(n int) []byte {
	public := sha256.Sum256(fmt.Append(nil, n))
	spki, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(public[:]))
	if err != nil {
		panic(err)
	}
	return spki
}

// Item returns a request for a certificate of site n, which is made and stamped in that batch.
func Item(p *policy.Policy, n int, batch uint64) seal.Item {
	return Wrap(p, &request.Request{
		Batch: batch, Method: request.HTTP01, Account: Key(-1), Key: Key(n),
		Names: []string{fmt.Sprintf("site%d.test", n)}, Proof: []byte("proof"),
	})
}

// Revocation returns site n's request, signed by its key, to revoke an entry, and perhaps the key.
func Revocation(p *policy.Policy, n int, batch, index uint64, key bool) seal.Item {
	r := Item(p, n, batch).Request
	var keys []mtc.Hash
	if key {
		keys = append(keys, sha256.Sum256(r.Key))
	}
	r.Method, r.Account = request.Signature, r.Key
	r.Revocation = &request.Revocation{List: revocation.New([]revocation.Range{revocation.One(index)}, keys)}
	return Wrap(p, r)
}

// Decision returns the operators' request to revoke a list.
func Decision(p *policy.Policy, batch uint64, list *revocation.List) seal.Item {
	return Wrap(p, &request.Request{Batch: batch, Method: request.Approval, Revocation: &request.Revocation{List: list}})
}

// Wrap returns the item of a request, stamped in the request's own batch.
func Wrap(p *policy.Policy, r *request.Request) seal.Item {
	return seal.Item{Request: r, ID: r.ID(p), Stamp: r.Batch}
}

// Entries returns the list of some indexes.
func Entries(indexes ...uint64) *revocation.List {
	var ranges []revocation.Range
	for _, index := range indexes {
		ranges = append(ranges, revocation.One(index))
	}
	return revocation.New(ranges, nil)
}

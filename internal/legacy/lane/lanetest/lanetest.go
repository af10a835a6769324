// Package lanetest makes requests and parcels for tests.
package lanetest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Request returns a well-formed request of a batch, without a valid proof.
func Request(batch uint64, serial int) *request.Request {
	key, _ := x509.MarshalPKIXPublicKey(ed25519.PublicKey(make([]byte, ed25519.PublicKeySize))) // It knows Ed25519.
	return &request.Request{
		Batch: batch, Method: request.HTTP01, Account: key, Key: key, Names: []string{fmt.Sprintf("site%d.test", serial)}, Proof: []byte{1},
	}
}

// Parcel returns the encoding of a parcel from operator 1, and a name to store it by.
func Parcel(batch uint64, requests ...*request.Request) (name mtc.Hash, body []byte) {
	w := wire.Writer{1}
	w.U64(batch)
	w.U64(0)
	w.U32(len(requests))
	for _, r := range requests {
		w.Bytes(r.Append(nil))
	}
	return sha256.Sum256(w), w
}

// Unsigned stands in for a signer where no signature is checked.
func Unsigned([]byte) []byte { return make([]byte, ed25519.SignatureSize) }

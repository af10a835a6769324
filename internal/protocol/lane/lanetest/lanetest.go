// Package lanetest makes parcels, records and reports for tests.
package lanetest

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// Request returns a well-formed request of a batch, without a valid proof.
func Request(batch uint64, serial int) *request.Request {
	key, _ := x509.MarshalPKIXPublicKey(ed25519.PublicKey(make([]byte, ed25519.PublicKeySize))) // It knows Ed25519.
	return &request.Request{
		Batch: batch, Method: request.HTTP01, Account: key, Key: key, Names: []string{fmt.Sprintf("site%d.test", serial)}, Proof: []byte{1},
	}
}

// Parcel returns the encoding of a parcel from operator 1.
func Parcel(batch uint64, stamp int, requests ...*request.Request) []byte {
	body, _ := lane.Pack(1, batch, time.UnixMicro(int64(stamp)), requests)
	return body
}

// Parse decodes a parcel that is known to be well formed.
func Parse(p *policy.Policy, body []byte) *lane.Parcel {
	parcel, _, err := lane.ParseParcel(p, body)
	if err != nil {
		panic(err)
	}
	return parcel
}

// Unsigned stands in for a signer where no signature is checked.
func Unsigned([]byte) []byte { return make([]byte, ed25519.SignatureSize) }

// Record signs c as the record after parent, or as a lane's first if that is nil.
func Record(p *policy.Policy, parent *lane.Record, c lane.Record) *lane.Record {
	if parent != nil {
		c.Operator, c.Batch, c.Seq, c.Parent = parent.Operator, parent.Batch, parent.Seq+1, parent.Name
	}
	c.Sign(p, Unsigned)
	return &c
}

// Cut returns one report for each operator given, each with no tips.
func Cut(batch uint64, operators ...int) (cut lane.Cut) {
	for _, operator := range operators {
		cut = append(cut, &lane.Report{Operator: operator, Batch: batch, Signature: Unsigned(nil)})
	}
	return cut
}
